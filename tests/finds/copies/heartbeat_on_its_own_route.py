#!/usr/bin/python3 -B
# bug: porter-4
"""A heartbeat of identical packets leaves every 20 ms, give or take 1, and always takes 10 ms. Another flow of its
class takes 30 to 33 ms, by another route. The heartbeat's rows say 30 ms within 12 µs, and have a loss. --control:
both flows take the short route. --live: a cluster."""
from rig.two_sites import CONTROL, Net, main, total, udp


def body():
    n = Net(seconds=12)
    n.background("b-h1 a-h1")
    for k, t in enumerate(n.times(100)):
        packet = udp("10.1.0.1", "10.2.0.1", 40000, 5500, n.random.randbytes(64), ident=k)
        n.see("a-h1", t, packet)
        n.see("b-h1", t + (0.01 if CONTROL else 0.03) + n.random.random() * 0.003, packet)
    for k in range(50, 550):
        t, packet = k / 50 + n.random.random() * 0.002, udp("10.1.0.2", "10.2.0.2", 40000, 7000, b"alive")
        n.see("a-h1", t, packet)
        n.see("b-h1", t + 0.01 + n.random.random() * 2e-5, packet)
    rows = [r for r in n.rows() if r["segment"] == "wan" and r.get("flow") and r["flow"]["dst_port"] == 7000]
    got = total(rows, flow=bool)
    assert got["sent"] > 300
    wrong = [d for r in rows if (d := r["delay_us"]) and d["error_bound"] and d["mean"] - d["error_bound"] > 10021]
    return (
        wrong or got["lost"],
        f"all 500 beats took 10,000 to 10,020 µs; {got['lost']} lost, and {len(wrong)} of {len(rows)} rows "
        f"are outside their bound {wrong[2:3]}",
    )


main(body)
