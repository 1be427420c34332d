#!/usr/bin/python3 -B
"""b's pcap file has stamps that move in ticks of 15.625 ms, as from the coarse system clock of Windows. No clock is declared.

The path's delay varies by 0.3 ms. Options: --control (exact stamps), --tick-ms N (1, or 1000 for whole seconds), --seed N.
"""
from pair import *


def main(control):
    tick = option("--tick-ms", 15.625) / 1000
    pair = Pair().ordinary(500)
    totals = pair.analyze(b=sound if control else lambda t, frame, arriving: [(t // tick * tick, frame)], clocks=None)
    wrong = sum(c["wrong variations"] + c["wrong delays"] for c in totals.values())
    return wrong == 0, f"the delay varies by 300 us; {wrong} of 30 rows are outside their bound" + (
        f", as {pair.variation or pair.example}" if wrong else ""
    )


script(main)
