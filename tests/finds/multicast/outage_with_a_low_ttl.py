#!/usr/bin/python3 -B
# bug: public-4
"""A multicast feed with a TTL of 16 is all that a sends to b. It crosses for 14 s, the carrier drops it for 30 s,
and it crosses again.

The receiver has joined, and both taps have steady traffic with a third site. Options: --control (a TTL of 64),
--ttl N (16), --one-in N (16), --seed N. """
from rig.analyzed_taps import CONTROL, MULTICAST, Taps, igmp2, network, option, pack, run, total, udp


def main():
    source, group, ttl = "10.1.0.5", "239.1.1.1", 64 if CONTROL else option("--ttl", 16)
    taps = Taps(60)
    taps.background(("a-h", "c-h"))
    taps.background(("b-h", "c-h"))
    taps.see("b-h", 0.5, igmp2("10.2.0.5", group, True))
    for n, time in enumerate(taps.times(200)):
        packet = udp(
            source, group, 5004, 5004, pack("!BBHII", 128, 33, n, n * 450, 7) + taps.random.randbytes(100), n, ttl=ttl
        )
        taps.carry(time, packet, ("a-h",) if 15 <= time < 45 else ("a-h", "b-h"))
    got = total(
        taps.analyze(network(option("--one-in", 16), ("a-h", "b-h", "c-h"), MULTICAST)), when=range(15, 45), dst=group
    )
    return (
        got["sent"] > 100 and got["lost"] >= 0.99 * got["sent"],
        f"TTL {ttl} over 3 hops, all dropped for 30 s; those seconds have {dict(got)}",
    )


run(main)
