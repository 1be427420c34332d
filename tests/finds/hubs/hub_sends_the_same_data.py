#!/usr/bin/python3 -B
# bug: gleaner-1
"""No NAT. Site a reaches c through the hub b. Hosts at a and at b send c the same UDP feed, each with its own addresses
and IP IDs. The first leg drops a's feed for 10 s, or with --scattered 1 packet in 10. --control: b sends other data."""
import sys

from rig.analyzed_taps import CONTROL, Taps, network, run, total, udp

WAY = ("a-h-Blue", "b-h-Blue", "b-h-Red", "c-h-Red")


def main():
    taps, dropped = Taps(24), 0
    taps.background(WAY)
    for n, time in enumerate(taps.times(100)):
        data, other = taps.random.randbytes(80), taps.random.randbytes(80)
        is_lost = taps.random.random() < 0.1 if "--scattered" in sys.argv else 6 < time < 16
        dropped += is_lost
        taps.carry(time, udp("10.1.0.5", "10.3.0.5", 5000, 5000, data, n + 1), WAY[:1] if is_lost else WAY)
        taps.carry(time + 0.003, udp("10.2.0.5", "10.3.0.5", 5000, 5000, other if CONTROL else data, n + 9000), WAY[2:])
    taps.chatter()
    rows = taps.analyze(network(1, WAY).replace('name = "a"\n', 'name = "a"\nvia = ["b"]\n'))
    wan, leg = (total(rows, segment, "a", "c", probe=WAY[0]) for segment in ("wan", "leg"))
    assert wan["delivered"] and leg["delivered"]
    return min(wan["lost"], leg["lost"]) >= 0.99 * dropped, f"dropped {dropped}; wan {dict(wan)}; leg {dict(leg)}"


run(main)
