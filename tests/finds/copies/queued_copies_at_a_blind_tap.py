#!/usr/bin/python3 -B
# bug: thatcher-7, slow
"""Every packet takes Red and Blue, on named circuits, and Blue's copies wait 30 ms in the source's router. While Red's
far probe is off, Red's `wan` delivers Blue's copies, in 70 ms where it takes 10. --control: they wait 4 ms. --live: a
cluster."""
from rig.flapping_taps import CONTROL, copied_feed, later_rows, main, misses, stop, two_circuits


def body():
    n = two_circuits(seconds=16)
    copied_feed(n, queue=0.004 if CONTROL else 0.03)
    stop(n, "b-h2")
    rows = later_rows(n, n.rows(), "wan")
    red = [row for row in rows if row["carrier"] == "Red"]
    medians = [row["delay_us"]["p50"] for row in red if row["delay_us"]]
    shows = any(misses(row, 10_000, 11_000) for row in red) or len(rows) == len(red)
    return shows, f"Blue has {len(rows) - len(red)} of 4 rows; Red takes 10 to 11 ms, and says {medians} µs"


main(body)
