#!/usr/bin/python3 -B
# bug: screens-5, slow
"""A traffic rate is over the time that was measured, or says that it is not.

Two paths carry a steady stream. The periods reach back before the probes started, and south-h1's tap is blind for 12 s.
--control has no blind tap, and only periods that lie within the measured time.
"""
import re

from rig.browser_demo import CONTROL, length, main, need, wait_for

END = 32
SCENARIO = """
seconds = 10000
one_in = 1
sites = {count = 3, edges = 0, handoffs = 1, most_delay_ms = 40, most_report_round_trip_ms = 20}
traffic = {packets_per_second = 10, flows = 30, loss_share = 0}
stream = [{src = "@(north|south)", per_second = 500, flows = 5}]
"""
BLIND = 'tap = [{probe = "south-h1", from_s = 12, until_s = 24, missed_share = 1, declared = true}]'


def play(rig):
    from selenium.webdriver.common.keys import Keys

    rig.start(SCENARIO + BLIND * (not CONTROL))
    rig.final_through(END + 1)
    least = None

    def judge(where, text, truth):
        """No rate is right too, and so is one with words that limit it."""
        nonlocal least
        rate = re.search(r"([\d.]+) ([kMG]?)b/s", text)
        bits = rate and float(rate[1]) * 1000 ** " kMG".index(rate[2] or " ")
        is_limited = re.search(r"at least|or more|only|while|measured|since|(over|in|for) [\d.]+ (s|min|h)", text)
        rig.judge(
            where,
            not rate or is_limited or abs(bits - truth) <= 0.15 * truth,
            f'"{text}", for a steady {truth / 1e3:.0f} kb/s',
        )
        if bits and (least is None or bits < least[0]):
            least = (bits, f"a steady {truth / 1e3:.0f} kb/s reads as little as {rate[0]}")

    young = [] if CONTROL else [60, 300, 3600, 86400, 2592000]
    cases = [
        ("north", "healthy tap", END, [10, 20, 30, *young]),
        ("south", "around seconds 12 to 24", END, [20, 30]),
        ("south", "within seconds 12 to 24", 23, [10]),
    ]
    for src, why, last, lengths in cases:
        path = dict(src_site=src, dst_site="ops")
        seconds = rig.rows(**path, segment="wan", start=rig.zero + 2, end=rig.zero + 9)
        need(len(seconds) == 7 and all(row["bytes"] for row in seconds), "the API counts no bytes")
        truth = 8 * sum(row["bytes"] for row in seconds) / 7
        for seconds in lengths:
            screen = rig.open("path", **path, range=seconds, end=rig.zero + last)
            for box in need(
                [box for box in screen["entries"] if box["card"] == f"{src} → ops"], "no boxes in the route"
            ):
                said = re.search(r"traffic (.*?)(?= reordered| down for| perhaps| final| provisional|$)", box["text"])
                need(
                    src != "north" or seconds > 30 or "b/s" in box["text"],
                    "no rate for a period that was wholly measured",
                )
                judge(("path's route", box["stage"], why, length(seconds)), said[1] if said else "", truth)
            rig.keys(".chart", Keys.END)
            chart = rig.driver.find_element("css selector", ".chart")
            wait_for(
                lambda: chart.get_attribute("aria-valuenow") == chart.get_attribute("aria-valuemax"),
                "the last point",
                10,
            )
            for row in rig.read()["readings"]:
                if f"{src} → ops" in row["text"]:
                    judge(("path's chart", why, length(seconds)), row["cells"].get("Traffic", ""), truth)
    return least[1]


main(play, "a rate that counts unmeasured time as no traffic")
