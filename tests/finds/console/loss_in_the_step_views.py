#!/usr/bin/python3 -B
# bug: screens-4, slow
"""A figure of loss in the Overview's Leg or Transit view is true of one step, or of the path.

north -> ops and west -> polar each pass the hubs south and east. The first has a total outage of one leg, and later
of one transit. The second loses 2% on one leg all the time. --control sends them direct, so that each has one leg.
"""
import re

from rig.browser_demo import CONTROL, length, main, need, share_of

BASE = """
seconds = 10000
one_in = 1
sites = {count = 6, edges = 0, handoffs = 1, most_delay_ms = 40, most_report_round_trip_ms = 20}
traffic = {packets_per_second = 100, flows = 120, loss_share = 0}
stream = [{per_second = 300, flows = 10}, {src = "west", dst = "polar", per_second = 600, flows = 10}]
"""
HUBS = """
via = [{src = "north", dst = "ops", hubs = ["south", "east"]}, {src = "west", dst = "polar", hubs = ["south", "east"]}]
path = [{src = "north", dst = "ops", from_s = 6, until_s = 18, loss_share = 1}, {src = "west", dst = "polar", loss_share = 0.02},
        {src = "north", dst = "ops", hop = "transit", leg = 2, from_s = 24, until_s = 36, loss_share = 1}]
"""  # noqa: E501
DIRECT = """
via = [{src = "north", dst = "ops", hubs = ["south"], from_s = 9000}, {src = "west", dst = "polar", hubs = ["south"], from_s = 9000}]
path = [{src = "north", dst = "ops", from_s = 6, until_s = 18, loss_share = 1}, {src = "west", dst = "polar", loss_share = 0.02}]
"""  # noqa: E501


def play(rig):
    rig.start(BASE + (DIRECT if CONTROL else HUBS))
    rig.final_through(37)
    example = ""
    for segment, end in [("leg", 17)] + [("transit", 35)] * (not CONTROL):
        for seconds in (10, 60, 3600, 2592000):
            window = dict(start=max(rig.zero - 5, rig.zero + end - seconds), end=rig.zero + end, step="all")
            screen = rig.open("overview", segment=segment, range=seconds, end=rig.zero + end)
            losing = 0
            for src, dst in [("north", "ops")] + [("west", "polar")] * (segment == "leg"):
                steps = rig.rows(src_site=src, dst_site=dst, segment=segment, **window)
                lost = need(sum(row["lost"] for row in steps), f"the API has no loss in {segment} from {src}")
                worst = max(row["lost"] / row["sent"] for row in steps if row["sent"])
                whole = lost / max(row["sent"] for row in steps)
                losing += min(worst, whole) > 0.014
                listed = [row for row in screen["worst"] if f"{src} → {dst}" in row["text"]]
                for name, item in (
                    ("matrix", rig.point(src, dst)),
                    ("Worst paths", need(listed, f"Worst paths lacks {src}")[0]),
                ):
                    share = share_of(item["loss"] and item["loss"]["figure"]) or 0
                    holds = any(abs(share - truth) <= 0.05 * truth for truth in (worst, whole))
                    said = (
                        f"\"{item['text'][:75]}\"; the steps lost "
                        f"{', '.join(f'''{row['lost']} of {row['sent']}''' for row in steps)}"
                    )
                    rig.judge((name, segment, length(seconds)), holds, said)
                    example = example or f"a leg that lost {worst:.0%} reads {share:.1%}"
            tile = screen["tiles"]["lossy"]
            rig.judge(
                ("tile", segment, length(seconds)),
                int(re.sub(r"\D", "", tile["value"]) or 0) >= losing,
                f'"{tile["text"]}", and {losing} do',
            )
    return example


main(play, "a loss that is true of no step and not of the path")
