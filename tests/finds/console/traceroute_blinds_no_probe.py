#!/usr/bin/python3 -B
# bug: screens-9, slow
"""A probe is taken for blind only if it may have missed packets.

No tap has a fault, and no path loses anything. A host at north runs one traceroute to ops, of 12 packets. One at
south keeps tracing, at 2 packets a second, as mtr does. A heartbeat from north is another flow. --control gives all
packets a TTL of 64. """
import csv
import urllib.request

from rig.browser_demo import CONTROL, length, main, need

TTL = "" if CONTROL else ", least_ttl = 1, most_ttl = 12"
SCENARIO = f"""
seconds = 10000
one_in = 1
network = "[[sla]]\\nmax_loss_percent = 1\\n"
sites = {{count = 3, edges = 0, handoffs = 1, most_delay_ms = 40, most_report_round_trip_ms = 20}}
traffic = {{packets_per_second = 3000, flows = 60, loss_share = 0}}
stream = [{{per_second = 0.33, dst_port = 7100}}, {{per_second = 3, dst_port = 33434, from_s = 8, until_s = 12{TTL}}},
          {{src = "south", per_second = 2, dst_port = 33434{TTL}}}]
"""


def play(rig):
    rig.start(SCENARIO)
    rig.final_through(17)
    start, end = rig.zero + 1, rig.zero + 16
    rows = rig.rows(dst_site="ops", segment="wan", start=start, end=end, step="all")
    reasons = {one["reason"] for row in rows for one in row["unknown_because"]}
    need(len(rows) == 2 and reasons <= {"ttl_expired"}, f"a tap had a fault: {reasons}")
    need(all(row["delivered"] > 0.998 * row["sent"] and not row["lost"] for row in rows), "too much is undecided")
    path = dict(src_site="north", dst_site="ops")
    (beat,) = rig.rows("flows", **path, segment="wan", start=start, end=end, step="all", dst_port=7100)
    need(beat["delivered"] == beat["sent"] and not beat["unknown_because"], "the heartbeat was not all delivered")
    flow = {name: value for name, value in beat["flow"].items() if name != "dscp"}

    for seconds in (10, 60, 3600, 2592000):
        time = dict(range=seconds, end=end)
        tile = rig.open("overview", **time)["tiles"]["loss"]
        rig.judge(("Overview", "Loss tile", length(seconds)), tile["value"].startswith("0%"), tile["text"])
        for src in ("north", "south"):
            tip = rig.point(src, "ops")
            rig.judge(
                ("Overview", "matrix", length(seconds)),
                tip["loss"] and tip["loss"]["figure"].startswith("0%"),
                tip["text"][:80],
            )
        for about, where in (("on the path", path), ("anywhere", {})):
            said = rig.open("flows", **where, **time, port=9)["text"].rpartition("packets lost ")[2]
            rig.judge(("Flows", f"an unused port {about}", length(seconds)), "No sampled packet" in said, said)
        screen = rig.open("flow", **path, **flow, **time)
        unknown = sum(
            count for strip in need(screen["strips"], "no strip") for state, count in strip if state == "unknown"
        )
        notices = [one[:39] for one in screen["notices"] if "unknown" in one]
        rig.judge(
            ("flow's page", "the heartbeat", length(seconds)),
            not unknown and not notices,
            f"{unknown} points are unknown, with the notices {notices}",
        )

    with urllib.request.urlopen(
        f"{rig.api}/api/v1/report?dst_site=ops&start={start}&end={end}&format=csv", timeout=60
    ) as reply:
        lines = [line for line in csv.DictReader(reply.read().decode().splitlines()) if line["src_site"]]
    for line in need(lines, "the report has no lines"):
        said = (
            "{src_site} → ops delivered {delivered} of {sent}, with {blind_seconds} of {active_seconds} s "
            "blind, coverage {coverage_percent:.4}%, {outcome}"
        ).format(**line)
        rig.judge(("SLA report",), float(line["coverage_percent"]) > 99 and line["outcome"] == "met", said)
    return said


main(play, "a healthy probe taken for blind")
