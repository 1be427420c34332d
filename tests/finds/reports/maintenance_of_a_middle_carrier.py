#!/usr/bin/python3 -B
# bug: hubs-17
"""Blue joins two hubs, and has a [[maintenance]] window. The `wan` lines of the paths across it still breach.
--control: the window names no carrier."""
import time

from rig.routed_wan import CONTROL, T0, Wan, cut_between, main, show_report


def body():
    start, end = (time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(T0 + t)) for t in (15, 45))
    window = f"[[maintenance]]\nstart = {start}\nend = {end}\n" + ("" if CONTROL else 'carrier = "Blue"\n')
    w = Wan(
        {"north": ["huba"], "ops": ["hubb"], "huba": [], "hubb": []},
        "north-edge north-red:a huba-red:a huba-blue:b hubb-blue:b hubb-red:c ops-red:c ops-edge",
        "[[sla]]\nmax_loss_percent = 1\n" + window,
    )
    w.both_ways(
        "10.1.0.10",
        "10.2.0.10",
        100,
        "north-edge north-red huba-red huba-blue hubb-blue hubb-red ops-red ops-edge",
        cut_between("huba-blue", "hubb-blue", 20, 40),
    )
    w.replay()
    show_report(report := w.report())
    lost, breached = sum(int(line["lost"]) for line in report), sum(line["outcome"] == "breached" for line in report)
    return (
        lost > 0 or breached > 0 or len(report) < 2,
        f"Blue was down only inside its window; {breached} of {len(report)} lines are breached, with {lost} lost",
    )


main(body)
