#!/usr/bin/python3 -B
# bug: thatcher-9
"""Every packet takes Red, in 10 ms, and Blue, in 40 ms, and the far router passes on the first copy. While Red's far
probe is off, that looks like a wrong clock, so the path may have no delay. But the warning must name that probe, and no
perfect clock. --control: Blue's far probe is off instead."""
from rig.flapping_taps import CONTROL, copied_feed, later_rows, main, stop, two_circuits


def body():
    n = two_circuits("a-e1 b-e1", seconds=16)
    copied_feed(n, first_only=True)
    stop(n, "b-h1" if CONTROL else "b-h2")
    delays = [row["delay_us"] for row in later_rows(n, n.analyze(), "end_to_end")]
    said = n.warnings
    is_explained = not CONTROL and "b-h2, which is off" in said and "max_error_us" not in said
    return any(one["degraded"] for one in delays) and not is_explained, f"end_to_end says {delays[-1]}, since: {said}"


main(body)
