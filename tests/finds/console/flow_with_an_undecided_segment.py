#!/usr/bin/python3 -B
# bug: flows-1, slow
"""A flow's line reads as healthy and final only if all its segments are decided for the period shown.

Six sites talk to north. From second 12 each has one probe dead, paused, retired or blind, and the hop beside that probe
then loses 30% for 5 s. --control keeps the loss, and leaves the probes and taps alone.
"""
import re
import signal
import subprocess
import time

from rig.flow_lists import CONTROL, SOJOURN, flow_of_line, main, need, rows_by_flow, share_of

FAULT, END = 12, 28
SCENARIO = """
seconds = 10000
one_in = 1
sites = {count = 7, edges = 1, handoffs = 1, most_delay_ms = 40, most_report_round_trip_ms = 20}
traffic = {packets_per_second = 50, flows = 60, loss_share = 0, replaced_share = 0}
stream = [{dst = "!(north|island)", per_second = 200, flows = 8}, {src = "island", dst = "north", per_second = 200, flows = 8}]
path = [{src = "island", dst = "north", hop = "egress", from_s = 20, until_s = 25, loss_share = 0.3},
        {src = "north", dst = "@(ops|polar)", from_s = 20, until_s = 25, loss_share = 0.3},
        {src = "north", dst = "@(south|east|west)", hop = "ingress", from_s = 20, until_s = 25, loss_share = 0.3}]
"""  # noqa: E501
BLIND = f'tap = [{{probe = "west-e1", from_s = {FAULT}, missed_share = 1, declared = true}}]'
CASES = {
    "ops": "hand-off killed",
    "polar": "hand-off paused",
    "south": "edge killed",
    "east": "edge retired",
    "west": "edge blind",
    "island": "source's edge killed",
}
# By the second look, a collector under strain has dropped its provisional flow rows.
LOOKS = {
    END + 10: [(10, END, "loss"), (300, None, "loss")],
    END + 35: [(10, END, "loss"), (60, END, "loss"), (300, None, "loss"), (10, END, "delay"), (10, END, "variation")],
}


def is_calm(line, zero):
    """A low figure with no mark of doubt. It may also say that it is only of a time before the loss."""
    share = share_of(line["loss"] and line["loss"]["figure"])
    before = "|".join(time.strftime("%H:%M:%S", time.gmtime(zero + second)) for second in range(21))
    mark = re.search(
        rf"provisional|pending|unknown|not (yet|known)|waiting|blind|retired|(only \S+ to|until) ({before})",
        line["text"],
    )
    return share is not None and share <= 0.003 and not mark


def play(rig):
    rig.start(SCENARIO + BLIND * (not CONTROL))
    rig.until(FAULT)
    if not CONTROL:
        need(time.time() < rig.zero + FAULT + 4, "too late for the fault")
        rig.signal("polar-h1", signal.SIGSTOP)
        for probe in ("ops-h1", "south-e1", "east-e1", "island-e1"):
            rig.signal(probe, signal.SIGKILL)
        rig.until(END)
        retire = subprocess.run(
            [SOJOURN, "retire", "--dir", rig.folder / "demo", "east-e1"], capture_output=True, text=True, timeout=30
        )
        need(retire.returncode == 0, f"retire: {retire.stderr}")

    healthy, listed = set(), set()
    for second, views in LOOKS.items():
        rig.until(second)
        for site, fault in CASES.items():
            src, dst = (site, "north") if site == "island" else ("north", site)
            path = dict(src_site=src, dst_site=dst, port=7001)
            flows = rows_by_flow(rig, **path, start=rig.zero + END - 10, end=rig.zero + END)
            decided = {flow for flow, rows in flows.items() if sum(row["lost"] for row in rows) > 10}
            need(
                len(flows) == 8 and len(decided) == 8 * CONTROL,
                f"{fault}: the API has the loss of {len(decided)} of {len(flows)} flows",
            )
            listed |= set(flows)
            for seconds, end, order in views:
                screen = rig.open("flows", **path, range=seconds, end=end and rig.zero + end, order=order)
                lines, where = screen["flows"], (
                    fault,
                    f"at {second} s, by {order}, {seconds} s{'' if end else ', live'}",
                )
                rig.judge(
                    where, set(map(flow_of_line, lines)) == set(flows), f"lists {len(lines)} of {len(flows)} flows"
                )
                if order == "loss" or not CONTROL:
                    calm = [line for line in lines if is_calm(line, rig.zero)]
                    example = [line["text"] for line in (calm or lines)[:1]]
                    rig.judge(
                        where,
                        not calm,
                        f"{len(calm)} of {len(lines)} lines are calm, under {len(screen['notices'])} banners: "
                        f"{example}",
                    )
                    healthy |= set(map(flow_of_line, calm))
    return f"{len(healthy)} of {len(listed)} flows that lost 30% for 5 s read 0% and final, with no mark"


main(play, "an undecided flow as healthy")
