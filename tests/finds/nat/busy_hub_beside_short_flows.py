#!/usr/bin/python3 -B
# bug: gleaner-2
"""Default sampling at 100 Mb/s. Site a reaches c through the hub b, which itself exchanges 2,000 packets a second with
c. One flow from a has its port translated. The last leg drops 1 in 10 of another host's one-packet flows, which no NAT
touches. --control: no port is translated. --quiet: the hub sends little."""
import sys

from rig.analyzed_taps import CONTROL, Taps, network, run, total, udp

WAY = ("a-h-Blue", "b-h-Blue", "b-h-Red", "c-h-Red")


def main():
    taps, dropped = Taps(14), 0
    taps.background(WAY[2:], 20 if "--quiet" in sys.argv else 2000)
    taps.background(WAY, 50, 7100)
    for n, time in enumerate(taps.times(20)):
        data = taps.random.randbytes(64)
        for hops, (probe, delay) in enumerate(zip(WAY, (0, 0.02, 0.0201, 0.0401))):
            port = 5000 if hops < 2 or CONTROL else 6000
            taps.see(probe, time + delay, udp("10.1.0.7", "10.3.1.9", port, 7001, data, n + 1, ttl=64 - hops))
    for n, time in enumerate(taps.times(100)):
        is_lost = taps.random.random() < 0.1
        dropped += is_lost
        query = udp("10.1.0.77", "10.3.0.9", 10000 + n, 53, taps.random.randbytes(50), n)
        taps.carry(time, query, WAY[:3] if is_lost else WAY)
    taps.chatter()
    config = network("auto", WAY).replace('name = "a"\n', 'name = "a"\nvia = ["b"]\n')
    wan = total(taps.analyze(config.replace("link_mbps = 2000", "link_mbps = 100")), "wan", "a", "c")
    assert wan["delivered"] and wan["lost"] + wan["unknown"]
    return wan["unknown"] <= wan["lost"] / 20, f"dropped {dropped}; wan {dict(wan)}"


run(main)
