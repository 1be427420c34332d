#!/usr/bin/python3 -B
# bug: public-6
"""Bursts of eight small datagrams leave back to back at 10 Gb/s, 107 ns apart. The path swaps two of each burst.
Stamps are in nanoseconds.

Options: --control (they leave 2 us apart), --seed N. """
from rig.analyzed_taps import CONTROL, Taps, network, pack, routed, run, total, udp


def main():
    source, taps, gap = "10.1.0.5", Taps(20), 2e-6 if CONTROL else 107e-9
    taps.background()
    bursts = taps.times(50)
    for burst, time in enumerate(bursts):
        delay = taps.delay()
        for n, turn in enumerate((0, 1, 2, 4, 3, 5, 6, 7)):
            packet = udp(
                source, "10.2.0.5", 5000, 5000, pack("!Q", burst * 8 + n) + taps.random.randbytes(60), burst * 8 + n
            )
            taps.see("a-h", time + n * gap, packet)
            taps.see("b-h", time + delay + turn * 5e-6, routed(packet, 3))
    got = total(taps.analyze(network(1)), src=source)
    return got["reordered"] == len(bursts), f"{len(bursts)} packets were overtaken; at 1 in 1 the rows have {dict(got)}"


run(main)
