#!/usr/bin/python3 -B
# bug: screens-1, slow
"""A figure is shown as healthy only if it covers the period shown.

From second 14 north-h1 is dead, south-h1 is paused and east-h1's tap is blind. Their carrier then loses 30% for 5 s.
north is also the hub of west -> polar. --control keeps the loss, and leaves the probes and taps alone.
"""
import re
import signal
import time

from rig.browser_demo import CONTROL, length, main, need, share_of, wait_for

FAULT, END = 14, 30
SCENARIO = """
seconds = 10000
one_in = 1
sites = {count = 6, edges = 0, most_delay_ms = 40, most_report_round_trip_ms = 20}
traffic = {packets_per_second = 150, flows = 240, loss_share = 0, replaced_share = 0}
via = [{src = "west", dst = "polar", hubs = ["north"]}]
stream = [{src = "@(north|south|east)", per_second = 200, flows = 8}, {src = "west", dst = "polar", per_second = 200, flows = 8}]
path = [{dst = "@(ops|polar)", carrier = 1, from_s = 22, until_s = 27, loss_share = 0.3}]
"""  # noqa: E501
BLIND = f'tap = [{{probe = "east-h1", from_s = {FAULT}, missed_share = 1, declared = true}}]'
CASES = [
    ("killed", "north-h1", "north", "ops", "wan"),
    ("paused", "south-h1", "south", "ops", "wan"),
    ("blind", "east-h1", "east", "ops", "wan"),
    ("killed at a hub", "north-h1", "west", "polar", "leg"),
]


def play(rig):
    from selenium.webdriver.common.keys import Keys

    rig.start(SCENARIO + BLIND * (not CONTROL))
    rig.until(FAULT)
    need(time.time() < rig.zero + FAULT + 4, "too late for the fault")
    if not CONTROL:
        rig.signal("north-h1", signal.SIGKILL)
        rig.signal("south-h1", signal.SIGSTOP)
    rig.until(END + 8)

    def judge(where, item):
        """Green is allowed if the probe measured all the time, or if the figure says which time it is of."""
        share = share_of(item["loss"]["figure"]) if item["loss"] else None
        is_green = share is not None and share <= 0.003 and item["loss"]["colour"] in ("heat-0", "heat-1")
        says_its_time = re.search(r"(only|until|up to)\b.*\d\d:\d\d:\d\d", item["text"])
        rig.judge(where, CONTROL or not is_green or says_its_time, item["text"][:210])

    def last_point():
        """The charts' last point, which always has some of the fault's time."""
        rig.keys(".chart", Keys.END)
        chart = rig.driver.find_element("css selector", ".chart")
        wait_for(
            lambda: chart.get_attribute("aria-valuenow") == chart.get_attribute("aria-valuemax"), "the last point", 10
        )
        return rig.read()["readings"]

    for seconds, end in [(60, None), *[(seconds, rig.zero + END) for seconds in (10, 60, 3600, 2592000)]]:
        for how, probe, src, dst, segment in CASES:
            about = f"{probe} {how}, {length(seconds)}{'' if end else ', live'}"
            view = dict(src_site=src, dst_site=dst, segment=segment, range=seconds, end=end)

            def mine(items):
                return [
                    one
                    for one in items
                    if probe in one["text"].partition("waiting")[0] and f"{dst} → {src}" not in one["text"]
                ]

            rig.open("overview", segment=segment, range=seconds, end=end)
            judge(("Overview", about), rig.point(src, dst))

            screen = rig.open("path", **view)
            boxes = [box for box in screen["entries"] if box["card"] == f"{src} → {dst}"]
            need(
                any(box["loss"] and re.search(r"\d of \d", box["loss"]["text"]) for box in boxes),
                f"no counts on the path's page: {about}",
            )
            for box in boxes:
                if probe in box["name"]:
                    judge(("path's route", box["stage"], about), box)
            if CONTROL and end:
                shares = [share_of(box["loss"]["figure"]) or 0 for box in boxes if probe in box["name"]]
                rig.judge(("path's route", about), max(shares) > 0.003, f"shows a loss of {max(shares):.2%}")
            for row in mine(screen["classes"])[:2]:
                judge(("By class", about), row)
            if not mine(screen["classes"]):
                beside_the_rows = re.sub(
                    "|".join(re.escape(row["text"]) for row in screen["classes"]), "", screen["classes_text"]
                )
                has_a_word = re.search(f"{probe}|not yet|not known|unknown|waiting", beside_the_rows)
                rig.judge(
                    ("By class", about),
                    has_a_word,
                    f"{len(screen['classes'])} rows of other probes, and no word of this one",
                )
            for row in mine(last_point()):
                judge(("path's chart", about), row)

            flows = rig.open("flows", **view, **{"from": probe})["flows"]
            for row in flows[:1]:
                judge(("Flows", about), row)
                screen = rig.follow(re.sub(r"range=\d+", f"range={seconds}", row["links"][0]["href"]))
                for box in [box for box in screen["entries"] if probe in box["name"]][:1]:
                    judge(("flow's page", about), box)
                for point in mine(last_point()) if screen["readings"] else []:
                    judge(("flow's chart", about), point)
    return "the carrier lost 30% for 5 s" + (
        ", which was measured" if CONTROL else f", in {END - FAULT} s that its probe did not measure"
    )


main(play, "a green figure for time that was not measured")
