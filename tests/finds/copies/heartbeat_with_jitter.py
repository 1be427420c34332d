#!/usr/bin/python3 -B
# bug: miller-9
"""As porter-4, but the heartbeat's route takes 10 to 10.3 ms. Beats leave every 20 ms, give or take 1, beside a
flow that takes 30 to 33 ms. Its rows say 30 ms within 12 µs. --control: both flows take the short route. --live: a
cluster."""
from rig.fragments_and_esp import rig


def body():
    n = rig.Net(seconds=12)
    n.background("b-h1 a-h1")
    for k, t in enumerate(n.times(100)):
        packet = rig.udp("10.1.0.1", "10.2.0.1", 40000, 5500, n.random.randbytes(64), ident=k)
        n.see("a-h1", t, packet)
        n.see("b-h1", t + (0.01 if rig.CONTROL else 0.03) + n.random.random() * 0.003, packet)
    for k in range(50, 550):
        t, packet = k / 50 + n.random.random() * 0.002, rig.udp("10.1.0.2", "10.2.0.2", 40000, 7000, b"alive")
        n.see("a-h1", t, packet)
        n.see("b-h1", t + 0.01 + n.random.random() * 3e-4, packet)
    rows = [r for r in n.rows() if r["segment"] == "wan" and r.get("flow") and r["flow"]["dst_port"] == 7000]
    got = rig.total(rows, flow=bool)
    assert got["sent"] > 300
    wrong = [d for r in rows if (d := r["delay_us"]) and d["error_bound"] and d["mean"] - d["error_bound"] > 10301]
    return wrong or got["lost"], f"none was lost; {got['lost']} lost, and {len(wrong)} rows are outside their bound"


rig.main(body)
