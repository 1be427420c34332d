#!/usr/bin/python3 -B
# bug: screens-10, slow
"""A flow's page says "no samples" only of a segment in which none of its packets was sampled.

north has a NAT between its edge and its hand-off, and its carrier loses 20% towards ops. --control has no NAT.
"""

from rig.browser_demo import CONTROL, length, main, need

NAT = "" if CONTROL else ', {src = "north", hop = "egress", rewrite = "nat"}'
SCENARIO = f"""
seconds = 10000
one_in = 1
sites = {{count = 2, edges = 1, handoffs = 1, most_delay_ms = 40, most_report_round_trip_ms = 20}}
traffic = {{packets_per_second = 300, flows = 20, loss_share = 0, replaced_share = 0, ipv6_share = 0}}
path = [{{src = "north", dst = "ops", from_s = 6, until_s = 12, loss_share = 0.2}}{NAT}]
"""


def play(rig):
    rig.start(SCENARIO)
    rig.final_through(16)
    path, end = dict(src_site="north", dst_site="ops"), rig.zero + 15

    def worst(segment):
        return rig.get("flows", **path, segment=segment, start=end - 10, end=end, step="all", order="loss")["rows"][0]

    whole, wan = worst("end_to_end"), worst("wan")
    is_alike = all(whole["flow"][name] == wan["flow"][name] for name in ("dst", "dst_port", "proto"))
    need(is_alike and whole["lost"] == wan["lost"] > 0, "the worst flow's loss is not all in the WAN")
    for seconds in (10, 60, 3600, 2592000):
        for about, row in (("by its own address", whole), ("by its address in the WAN", wan)):
            flow = {name: value for name, value in row["flow"].items() if name != "dscp"}
            screen = rig.open("flow", **path, **flow, segment=row["segment"], range=seconds, end=end)
            boxes = [
                f"{box['stage']} {box['loss']['text']}" for box in need(screen["entries"], "the flow's page is empty")
            ]
            idle = [one["stage"] for one in screen["empty"] if one["text"] == "no samples"]
            rig.judge(("flow's page", about, length(seconds)), not idle, f'{", ".join(boxes)}; "no samples" in {idle}')
    return f"the WAN sampled {wan['sent']} of the flow's packets, and lost {wan['lost']}"


main(play, '"no samples" for a segment that sampled the flow')
