#!/usr/bin/python3 -B
# bug: readers-7, slow
"""Two maintenance windows end 5 s after a whole minute. The first one's seconds have expired, and the second one's are
kept. A real outage of 45 s begins 5 s after the second window. --control has no first window. """
import time

from rig.replayed_cluster import CONTROL, T0, Traffic, main, network, utc, wait_for

SITES = {"a": {"a-h1": "Blue"}, "b": {"b-h1": "Blue"}}
DAY = 86400


def text(days):
    windows = [DAY + 600] if CONTROL else [600, DAY + 600]
    listed = ", ".join(f"{{start = {utc(T0 + at)}, end = {utc(T0 + at + 305)}}}" for at in windows)
    return network(
        SITES,
        f"""sla = [{{min_availability_percent = 99.9}}]
maintenance = [{listed}]
retention.flow_seconds_days = {days}""",
    )


def test(rig):
    rig.start(text(0.0001))
    traffic = Traffic()
    for tick in [*range(2 * 72000), *range(2 * DAY, 2 * (DAY + 1800))]:
        at = tick / 2 + 0.005
        traffic.send(at, "a-h1", "b-h1", "10.1.0.7", "10.2.0.9", lost=DAY + 910 <= at < DAY + 955)
    rig.play(traffic, 0, 72000)
    wait_for(lambda: rig.get("paths", start=T0 + 900, end=T0 + 910)["unavailable"], 120)
    rig.apply(text(1))
    time.sleep(2)
    rig.play(traffic, DAY, DAY + 1800)
    rows, gaps = rig.pages(start=T0 + DAY, end=T0 + DAY + 1800, segment="wan")
    assert len(rows) == 1800 and not gaps, "the second day's seconds are not all kept"
    seen = []
    for start in (T0 + DAY, T0):
        report = rig.final_report(3, start=start, end=T0 + DAY + 1800)
        (line,) = (line for line in report["lines"] if line["sent"])
        print([(one["start"] - T0, one["end"] - T0) for one in report["maintenance"]], report["unavailable"])
        seen.append(f"{line['outcome']}, {line['unavailable_seconds']} s unavailable")
    return line["unavailable_seconds"] < 45, f"the second day alone: {seen[0]}; both days: {seen[1]}"


main(test)
