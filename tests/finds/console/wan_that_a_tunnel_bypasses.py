#!/usr/bin/python3 -B
# bug: screens-8, slow
"""Where a tunnel hides a part of a path from the WAN's rows, no screen gives the WAN as healthy or idle without
saying so.

Half of north's hosts reach ops through IPsec that starts between edge and hand-off. --control has no tunnel. """
import re

from rig.browser_demo import CONTROL, length, main, need, share_of

SCENARIO = """
seconds = 10000
one_in = 1
sites = {count = 2, edges = 1, handoffs = 1, most_delay_ms = 40, most_report_round_trip_ms = 20}
traffic = {packets_per_second = 400, flows = 60, loss_share = 0, replaced_share = 0}
"""
TUNNEL = 'path = [{src = "north", dst = "ops", hop = "egress", rewrite = "public_ipsec", host_share = 0.5}]'
SAYS_SO = "no hand-off|tunnel|unseen"


def play(rig):
    rig.start(SCENARIO + TUNNEL * (not CONTROL))
    rig.final_through(25)
    path, end = dict(src_site="north", dst_site="ops"), rig.zero + 24
    window = dict(start=end - 10, end=end)
    unseen = sum(
        one["share"] for one in rig.get("flows", **path, segment="wan", step="all", **window).get("unseen") or []
    )
    need(CONTROL or unseen > 0.05, "the API names no unseen share")
    high = rig.get("matrix", **window)["total"]["loss_high"]
    flow = max(
        rig.rows("flows", **path, segment="egress", step="all", **window), key=lambda row: (row["unknown"], row["sent"])
    )["flow"]
    flow.pop("dscp")

    for seconds in (10, 60, 3600, 2592000):
        time = dict(range=seconds, end=end)

        def judge(name, is_calm, said, around):
            rig.judge((name, length(seconds)), is_calm if CONTROL else not is_calm or re.search(SAYS_SO, around), said)

        def is_green(item):
            return item["loss"] and share_of(item["loss"]["figure"]) == 0

        tile = rig.open("overview", **time)["tiles"]["loss"]
        judge("Overview's Loss tile", share_of(tile["value"]) == 0, tile["text"], tile["text"])
        tip = rig.point("north", "ops")
        judge("matrix", is_green(tip), tip["text"][:70], tip["text"])
        for segment in ("wan", "end_to_end"):
            screen = rig.open("path", **path, **time, segment=segment)
            box = need(
                [box for box in screen["entries"] if box["stage"] == "WAN" and "north-h1" in box["name"]],
                "no box for the WAN",
            )[0]
            judge(f"path's route under {segment}", is_green(box), box["text"][:75], screen["text"])
        screen = rig.open("flows", **path, **time, segment="wan")
        rows = need(screen["flows"], "no flows are listed")
        judge(
            "Flows in WAN",
            all(map(is_green, rows)),
            f"{len(rows)} flows at 0%, with the notices {screen['notices']}",
            screen["text"],
        )
        screen = rig.open("flow", **path, **flow, **time)
        need(screen["entries"], "the flow's page is empty")
        said = [one["text"] for one in screen["empty"] if one["stage"] == "WAN"]
        rig.judge(
            ("flow's page", length(seconds)),
            said != ["no samples"],
            f"the WAN of the busiest such flow: {said or 'has figures'}",
        )
    return f"the API gives {unseen:.0%} of north -> ops as unseen, and the network's loss as 0% to {high:.1%}"


main(play, "a healthy or idle WAN with no word of the tunnel")
