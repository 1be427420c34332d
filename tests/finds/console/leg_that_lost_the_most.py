#!/usr/bin/python3 -B
# bug: screens-7, slow
"""The leg that is marked "lost the most" is the one that did.

north -> ops passes the hub south, on two carriers. The first leg loses 10% on both, and the second 15% on one.
--control has the second leg lose 5% on that one.
"""

from rig.browser_demo import CONTROL, length, main, need

SCENARIO = f"""
seconds = 10000
one_in = 1
sites = {{count = 3, edges = 0, most_delay_ms = 40, most_report_round_trip_ms = 20}}
traffic = {{packets_per_second = 20, flows = 30, loss_share = 0}}
via = [{{src = "north", dst = "ops", hubs = ["south"]}}]
stream = [{{per_second = 1000, flows = 200}}]
path = [{{src = "north", dst = "ops", leg = 1, loss_share = 0.1}},
        {{src = "north", dst = "ops", leg = 2, carrier = 1, loss_share = {0.05 if CONTROL else 0.15}}}]
"""


def play(rig):
    rig.start(SCENARIO)
    rig.final_through(17)
    path, end = dict(src_site="north", dst_site="ops"), rig.zero + 16
    for seconds in (10, 60, 3600, 86400, 2592000):
        legs = rig.rows(**path, segment="leg", start=max(rig.zero - 5, end - seconds), end=end, step="all")

        def total(site, field):
            return sum(row[field] for row in legs if row["from"].startswith(site))

        first, second = [(total(site, "lost"), total(site, "sent")) for site in ("north", "south")]
        need(
            first[0] > 1.15 * second[0] and first[0] / first[1] > second[0] / second[1] > 0,
            f"the first leg is not the worse: {first}, {second}",
        )
        facts = "north → south lost {} of {}, and south → ops {} of {}".format(*first, *second)
        boxes = need(
            [box for box in rig.open("path", **path, range=seconds, end=end)["entries"] if box["step"]],
            "no legs are drawn",
        )
        marked = {box["stage"] for box in boxes if "lost the most" in box["stage"]}
        # A mark on one carrier's box, and not on its leg, is right if that carrier's row lost the most.
        is_on_a_box = [
            max(legs, key=lambda row: row["lost"])["from"] in box["name"]
            for box in boxes
            if "lost the most" in box["text"]
        ]
        holds = (
            all(title.startswith("north → south") for title in marked) and all(is_on_a_box) and (marked or is_on_a_box)
        )
        rig.judge(("path's legs", length(seconds)), holds, f"{marked or 'no mark'}; {facts}")
    return facts


main(play, 'the wrong leg marked "lost the most"')
