#!/usr/bin/python3 -B
# bug: screens-12, slow
"""Flows lists every flow that matches, or says that it does not.

north -> ops has about 90 flows, and passes two hubs. --control sends it direct.
"""
import re

from rig.browser_demo import CONTROL, length, main, need

SCENARIO = """
seconds = 10000
one_in = 1
sites = {count = 4, edges = 1, handoffs = 1, least_delay_ms = 20, most_delay_ms = 40, most_report_round_trip_ms = 20}
traffic = {packets_per_second = 20, flows = 24, loss_share = 0, replaced_share = 0}
stream = [{per_second = 900, flows = 90}]
"""
HUBS = 'via = [{src = "north", dst = "ops", hubs = ["south", "east"]}]'


def play(rig):
    rig.start(SCENARIO + HUBS * (not CONTROL))
    rig.final_through(14)
    path, end = dict(src_site="north", dst_site="ops"), rig.zero + 13
    flows = len(rig.rows("flows", **path, segment="end_to_end", start=end - 10, end=end, step="all"))
    need(80 <= flows < 100, f"the path has {flows} flows")
    fewest = flows
    for seconds in (10, 60, 3600, 2592000):
        for order in ("loss", "delay", "variation"):
            screen = rig.open("flows", **path, order=order, range=seconds, end=end)
            listed = len(need(screen["flows"], "no flows are listed"))
            note = screen["text"].rpartition(screen["flows"][-1]["text"])[2] + "".join(screen["notices"])
            rig.judge(
                ("Flows", f"by {order}", length(seconds)),
                listed >= flows or re.search("worst|more|only", note),
                f'{listed} of {flows} flows, with the note "{note}"',
            )
            fewest = min(fewest, listed)
    return f"as few as {fewest} of {flows} flows are listed"


main(play, "a list that is cut short without a word")
