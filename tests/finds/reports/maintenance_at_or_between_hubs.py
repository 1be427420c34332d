#!/usr/bin/python3 -B
# bug: hubs-6
"""Blue announces work at the hub: [[maintenance]] with carrier = "Blue" and site = "hub". Through traffic on that
circuit still breaches.
--control: the window names no site."""
import json
import time

from rig.routed_wan import CONTROL, T0, Wan, contracts, cut_between, main, show_report


def body():
    start, end = (time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(T0 + t)) for t in (15, 45))
    window = f'[[maintenance]]\nstart = {start}\nend = {end}\ncarrier = "Blue"\n' + (
        "" if CONTROL else 'site = "hub"\n'
    )
    w = Wan(
        {"north": ["hub"], "hub": [], "ops": []},
        "north-edge north-red:r hub-red:r hub-edge hub-blue:b ops-blue:b ops-edge",
        contracts("Red", "Blue") + window,
    )
    cut = cut_between("hub-blue", "ops-blue", 20, 40)
    w.both_ways("10.1.0.10", "10.3.0.10", 100, "north-edge north-red hub-red hub-blue ops-blue ops-edge", cut)
    w.both_ways("10.2.0.10", "10.3.0.10", 100, "hub-edge hub-blue ops-blue ops-edge", cut)
    w.replay()
    show_report(report := w.report("--carrier", "Blue"))
    blue, minutes = (
        report[-1],
        json.loads(w.sj("report", *w.period(), "--carrier", "Blue", "--format", "json"))["outage_minutes"],
    )
    return (
        int(blue["lost"]) > 0 or blue["outcome"] == "breached" or int(blue["sent"]) < 10000,
        f"Blue was down only inside its window; its report is {blue['outcome']}, with {blue['lost']} of "
        f"{blue['sent']} lost and {minutes} outage minutes",
    )


main(body)
