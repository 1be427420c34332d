"""Makes results expire within a minute, by `[retention]` alone."""

import time

from rig.replayed_cluster import T0, Traffic, wait_for

SECONDS = "retention.flow_seconds_days = 0.0001\n"
MINUTES = SECONDS + "retention.flow_minutes_days = 0.0001\n"


def cap(size):
    return f"retention.disk_cap_gib = {size / 2**30:.9f}\n"


def has_expired(rig, start, step):
    page = rig.get("paths", start=T0 + start, end=T0 + start + 60, step=step, state="final")
    return any(one["kind"] == "expired" for one in page["omissions"])


def size_of(rig, pattern="*"):
    """Of the first collector's files of results."""
    for _ in range(10):
        try:
            return sum(file.stat().st_size for file in rig.dir.glob(f"data/collector-c1/results/*/{pattern}"))
        except FileNotFoundError:
            pass


def fill_the_page(rig, near, far, until, begin):
    """Only full pages of 256 blocks expire, so this replays quiet time from `begin` until second `until` has gone."""
    for begin in range(begin, begin + 40 * 1300, 1300):
        traffic = Traffic()
        for at in range(begin, begin + 1200):
            traffic.send(at, near, far, "10.1.0.1", "10.2.0.1")
        rig.play(traffic, begin, begin + 1200)
        if has_expired(rig, until, 1):
            time.sleep(2)
            wait_for(lambda: size_of(rig, "seconds_*") == 0 and size_of(rig, "[0-9]*") == 0)
            return begin + 1300
    raise TimeoutError("the seconds never expired")
