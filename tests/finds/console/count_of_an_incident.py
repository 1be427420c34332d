#!/usr/bin/python3 -B
# bug: screens-11, slow
"""The count of lost samples in an incident's line is that of the times in the line.

A burst of 30% begins and ends a little across a second's border, four times over. --control has bursts of whole
seconds. """
import calendar
import re
import time

from rig.browser_demo import CONTROL, length, main, need, wait_for

BURSTS = [
    ("north", "ops", 6, 0.01),
    ("south", "east", 14, 0.02),
    ("ops", "north", 22, 0.03),
    ("east", "south", 30, 0.015),
]
RULES = ", ".join(
    f'{{src = "{src}", dst = "{dst}", from_s = {at - over}, until_s = {at + 4 + over}, loss_share = 0.3}}'
    for src, dst, at, more in BURSTS
    for over in [-0.01 if CONTROL else more]
)
SCENARIO = f"""
seconds = 10000
one_in = 1
sites = {{count = 4, edges = 0, handoffs = 1, most_delay_ms = 40, most_report_round_trip_ms = 20}}
traffic = {{packets_per_second = 1200, flows = 60, loss_share = 0}}
path = [{RULES}]
"""


def play(rig):
    rig.start(SCENARIO)
    rig.final_through(41)
    wait_for(
        lambda: len(rig.get("incidents", kind="loss", flows=0)["incidents"]) == len(BURSTS),
        "the API to list the bursts",
        30,
    )
    facts = {}
    for name, view, lengths in (
        ("Overview", "overview", (10, 86400)),
        ("Incidents", "incidents", (60, 86400, 2592000)),
    ):
        for seconds in lengths:
            rows = rig.open(view, range=seconds, end=rig.zero + 40)["incidents"]
            for src, dst, *_ in BURSTS:
                row = need(
                    [row for row in rows if re.search(f"{src}.*{dst}", row["cells"]["Incident"])],
                    f"{name} lacks {src} → {dst}",
                )[0]
                lost = int(
                    need(re.search(r"([\d,]+) samples? lost", row["text"]), "the line has no count")[1].replace(",", "")
                )
                day = re.search(r"\d{4}-\d\d-\d\d", row["text"])[0]

                def unix(clock):
                    return calendar.timegm(time.strptime(f"{day} {clock}", "%Y-%m-%d %H:%M:%S"))

                spans = need(re.findall(r"(\d\d:\d\d:\d\d) to (\d\d:\d\d:\d\d)", row["text"]), "the line has no times")
                truths = [
                    sum(
                        one["lost"]
                        for one in rig.rows(src_site=src, dst_site=dst, segment="wan", start=unix(a), end=unix(b))
                    )
                    for a, b in spans
                ]
                rig.judge(
                    (name, length(seconds)),
                    lost in truths,
                    f'"{row["cells"]["Size"]}, {row["cells"]["When"]}"; the rows of that time lost {truths[0]}',
                )
                facts[src] = f"{lost} for {truths[0]}"
    return "the lines say " + ", ".join(facts.values())


main(play, "a count that is not that of the stated times")
