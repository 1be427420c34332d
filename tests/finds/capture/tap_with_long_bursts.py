#!/usr/bin/python3 -B
# bug: sieve-3
"""Healthy taps see traffic that runs for 4 s and rests for 1 s, over a way of 280 ms that loses 2%. Long after the
first minute every rest is still `tap_silent`, and losses before it are unknown. --control runs for 2.5 s. Also
--cluster."""
from rig.analyzed_taps import CONTROL, Taps, network, run, total, udp

ON = 2.5 if CONTROL else 4


def main():
    taps, lost = Taps(200), 0
    taps.delay = lambda: 0.28
    for n, at in enumerate(taps.times(100, 0, 200)):
        if at % (ON + 1) < ON:
            is_lost = taps.random.random() < 0.02
            lost += is_lost and 80 <= at < 190
            packet = udp("10.1.0.9", "10.2.0.9", 7000, 7000, taps.random.randbytes(20), n)
            taps.carry(at, packet, ("a-h", "b-h")[: 2 - is_lost])
    got = total(taps.analyze(network(1)), when=range(80, 190))
    return got["lost"] >= 0.99 * lost, f"{lost} were lost after second 80; rows say {dict(got)}"


run(main)
