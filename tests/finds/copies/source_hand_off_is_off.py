#!/usr/bin/python3 -B
# bug: thatcher-8, slow
"""Every packet takes Red and Blue, and Blue's copies wait 4 ms in the source's router. While Red's near probe is off,
`end_to_end` times Red's arrival from Blue's departure: 6 ms, where no packet takes under 10. --egress: with an edge,
`egress` says 4.1 ms for 0.1. --control: no probe is off. --live: a cluster."""
import sys

from rig.flapping_taps import CONTROL, copied_feed, later_rows, main, misses, stop, two_circuits


def body():
    edge, segment, truth = ("a-e1", "egress", (100, 100)) if "--egress" in sys.argv else ("", "end_to_end", (1e4, 45e3))
    n = two_circuits(edge, seconds=16)
    copied_feed(n, queue=0.004)
    if not CONTROL:
        stop(n, "a-h2")
    rows = later_rows(n, n.rows(), segment)
    return any(misses(row, *truth) for row in rows), f"the truth is within {truth} µs; it says {rows[-1]['delay_us']}"


main(body)
