#!/usr/bin/python3 -B
# bug: porter-12
"""The WAN takes 10 ms, and repeats one packet in 100, 15 ms later. The far tap is dark for 600 ms, says so, and
returns between a packet and its copy. The copy is timed as the packet. --control: the tap is never dark. --live: a
cluster."""
from rig.two_sites import CONTROL, Net, main, udp


def body():
    n = Net(seconds=12)
    n.background("b-h1 a-h1")
    for k in range(1200):
        t, packet = k / 100, udp("10.1.0.1", "10.2.0.1", 40000, 7000, n.random.randbytes(64), ident=k)
        n.see("a-h1", t, packet)
        for delay in (0.01, 0.025)[: 1 + (k % 100 == 70)]:
            n.see("b-h1", t + delay + n.random.random() * 1e-4, packet)
    if not CONTROL:
        n.frames["b-h1"] = [one for one in n.frames["b-h1"] if not 6.115 < one[0] < 6.715]
    delays = [
        d
        for r in n.rows()
        if r["segment"] == "wan" and r["src_site"] == "a" and not r.get("flow") and (d := r["delay_us"])
    ]
    assert len(delays) > 9
    wrong = [d for d in delays if d["error_bound"] and d["max"] - d["error_bound"] > 10101]
    return wrong, f"every packet took 10,000 to 10,100 µs; outside the bound: {wrong}"


main(body)
