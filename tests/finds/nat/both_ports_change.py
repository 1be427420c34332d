#!/usr/bin/python3 -B
# bug: public-5
"""A client behind a port-changing NAT reaches a server behind a port forward. Both public addresses are in
`prefixes`. The WAN drops 5%.

The taps are the sites' edges, so both ports differ between them. Options: --control (the forward keeps its port),
--one-in N (1), --seed N. """
from rig.analyzed_taps import CONTROL, Taps, network, option, run, total, udp


def main():
    client, taps, dropped = "10.1.0.5", Taps(30), 0
    taps.background(("a-e", "b-e"))
    times = taps.times(100)
    for n, time in enumerate(times):
        data = taps.random.randbytes(100)
        taps.see("a-e", time, udp(client, "203.0.113.1", 40000, 5000 if CONTROL else 15000, data, n))
        if taps.random.random() < 0.05:
            dropped += 1
        else:
            taps.see("b-e", time + taps.delay(), udp("198.51.100.1", "10.2.0.5", 61000, 5000, data, n, ttl=59))
    config = network(option("--one-in", 1), ("a-e", "b-e"), a=["198.51.100.1/32"], b=["203.0.113.1/32"])
    got = total(taps.analyze(config), "end_to_end", src=client)
    held = got["delivered"] > 50 and got["unknown"] <= 0.001 * got["sent"] and got["lost"] <= dropped
    return held, f"{len(times) - dropped} arrived and {dropped} were dropped; the rows have {dict(got)}"


run(main)
