#!/usr/bin/python3 -B
"""Every packet takes Red, in 10 ms, and Blue, in 40 ms, and the far router passes on the first copy. While Red's far
probe is off, perfect clocks are put in dispute, and the path has no delay. --control: Blue's far probe is off instead.
--live: a cluster."""
from roofs import CONTROL, copied_feed, later_rows, main, stop, two_circuits


def body():
    n = two_circuits("a-e1 b-e1", seconds=16)
    copied_feed(n, first_only=True)
    stop(n, "b-h1" if CONTROL else "b-h2")
    delays = [row["delay_us"] for row in later_rows(n, n.rows(), "end_to_end")]
    return any(one["degraded"] for one in delays), f"both edges are healthy and exact; end_to_end says {delays[-1]}"


main(body)
