#!/usr/bin/python3 -B
# bug: porter-9
"""One host's datagrams have IP ID 0, and differ only after their first 64 bytes. They are watched, and cross a
declared 1:1 NAT with no loss. Most are unknown as `packets_rewritten`. --control: no NAT. --live: a cluster."""
from rig.two_sites import CONTROL, Net, main, total, udp


def body():
    n = Net("a-e1 a-h1 b-h1", seconds=14, more='[[watch]]\nname = "w"\ndst_port = 7000\n')
    n.background("a-e1 a-h1 b-h1")
    for t in n.times(20):
        data = b"a fixed header, " * 4 + n.random.randbytes(100)
        for probe, delay in ("a-e1", 0), ("a-h1", 5e-5), ("b-h1", 0.01):
            n.see(
                probe,
                t + delay,
                udp("10.1.0.1" if CONTROL or probe == "a-e1" else "10.1.99.1", "10.2.0.1", 40000, 7000, data),
            )
    got = total(n.rows(), "end_to_end", flow=lambda f: f["dst_port"] == 7000)
    assert got["sent"] > 200
    return got["unknown"] > 2, f"all arrived; end_to_end says {got}"


main(body)
