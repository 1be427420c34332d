#!/usr/bin/python3 -B
# bug: miller-15
"""As porter-12, but the WAN takes 10 to 18 ms. It repeats one packet in 100, 15 ms later. The far tap returns
between a packet and its copy, which is timed at 25 ms. --control: the tap is never dark. --live: a cluster."""
from rig.fragments_and_esp import rig


def body():
    n = rig.Net(seconds=12)
    n.background("b-h1 a-h1")
    for k in range(1200):
        t, packet = k / 100, rig.udp("10.1.0.1", "10.2.0.1", 40000, 7000, n.random.randbytes(64), ident=k)
        n.see("a-h1", t, packet)
        queue = n.random.random() * 0.008 * (k != 670)
        for delay in (0.01, 0.025)[: 1 + (k % 100 == 70)]:
            n.see("b-h1", t + delay + queue, packet)
    n.frames["b-h1"] = [one for one in n.frames["b-h1"] if rig.CONTROL or not 6.115 < one[0] < 6.715]
    delays = [d for r in n.rows() if r["segment"] == "wan" and r["src_site"] == "a" and (d := r["delay_us"])]
    assert len(delays) > 9
    wrong = [d["max"] for d in delays if d["error_bound"] and d["max"] - d["error_bound"] > 18001]
    return wrong, f"every packet took 10 to 18 ms; maxima outside the bound, in µs: {wrong}"


rig.main(body)
