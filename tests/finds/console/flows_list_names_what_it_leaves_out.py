#!/usr/bin/python3 -B
# bug: flows-3, slow
"""The Flows list has every flow that matches, or says that it was cut short.

Three paths have 90 flows each. One passes a hub, one passes two hubs and loses 10% at each step, and one is direct
and fails over to its other carrier. --control keeps each direct and on one carrier. """
import re

from rig.flow_lists import CONTROL, flow_of_line, main, need, rows_by_flow

END = 14
BASE = """
seconds = 10000
one_in = 1
sites = {count = 5, edges = 1, most_delay_ms = 40, most_report_round_trip_ms = 20}
traffic = {packets_per_second = 50, flows = 60, loss_share = 0, replaced_share = 0}
stream = [{src = "@(north|west|south)", per_second = 840, flows = 70}, {src = "@(north|west|south)", per_second = 12, flows = 20}]
"""  # noqa: E501
ROUTES = """
via = [{src = "north", hubs = ["east"]}, {src = "west", hubs = ["north", "east"]}]
path = [{src = "west", dst = "ops", leg = 1, loss_share = 0.1}, {src = "west", dst = "ops", leg = 2, loss_share = 0.1},
        {src = "west", dst = "ops", leg = 3, loss_share = 0.1}, {src = "west", dst = "ops", hop = "transit", loss_share = 0.1},
        {src = "south", dst = "ops", from_s = 9, fail_over = true}]
"""  # noqa: E501
DIRECT = 'path = [{src = "west", dst = "ops", loss_share = 0.4}]'
CASES = {"north": "one hub", "west": "two hubs and loss", "south": "failover"}


def play(rig):
    rig.start(BASE + (DIRECT if CONTROL else ROUTES))
    rig.final_through(END + 1)
    facts = {}
    for src, case in CASES.items():
        path = dict(src_site=src, dst_site="ops", port=7001)
        flows = rows_by_flow(rig, **path, start=rig.zero + END - 10, end=rig.zero + END, step="all")
        need(len(flows) == 90, f"the API has {len(flows)} flows from {src}")
        for seconds, order in [(10, "loss"), (3600, "loss"), (10, "delay"), (10, "variation")]:
            screen = rig.open("flows", **path, range=seconds, end=rig.zero + END, order=order)
            missing = set(flows) - set(map(flow_of_line, screen["flows"]))
            lossy = sum(any(row["lost"] for row in flows[flow]) for flow in missing)
            words = screen["text"]
            for line in screen["flows"]:
                words = words.replace(line["text"], "")
            note = re.search(
                r"(?i)(worst|first|only) \d|\d of [\d,]+ flows|more flows|for more|(show|load) more|cut short", words
            )
            said = f"{len(flows) - len(missing)} of {len(flows)} flows" + f", {lossy} lossy ones left out" * bool(lossy)
            rig.judge(
                (case, f"by {order}, {seconds} s"),
                not missing or (note and screen["flows"]),
                f"{said}, with {'a' if note else 'no'} note",
            )
            facts.setdefault(src if CONTROL else case, said)
    return "; ".join(f"{case}: {said}" for case, said in facts.items())


main(play, "a list cut short with no note")
