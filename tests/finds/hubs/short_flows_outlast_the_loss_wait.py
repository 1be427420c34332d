#!/usr/bin/python3 -B
# bug: sawyer-4
"""For 14 s a hub holds every packet for 4 s, and the next leg drops a fifth throughout. Each flow lasts a second. That
leg has none of those packets, and gives no reason. --control: the flows last throughout. --live: a cluster."""
from rig.group_through_a_hub import ACROSS_C, CONTROL, main, of, udp, via_c


def body():
    n = via_c(ACROSS_C, seconds=28, carriers=ACROSS_C, circuits=ACROSS_C)
    times = list(n.times(100, end=26))
    for k, t in enumerate(times):
        packet = "10.1.0.10", "10.2.0.10", 20000 + (k % 3 if CONTROL else k // 100), 5000, n.random.randbytes(64)
        held = 4 * (6 < t < 20)
        stops = zip(ACROSS_C, (0, 0.01, 0.0102 + held, 0.03 + held))
        for hop, (tap, later) in enumerate(list(stops)[: 4 if k % 5 else 3]):
            n.see(tap, t + later, udp(*packet, ident=k, ttl=64 - 2 * hop))
    got = of(n.rows(), "leg", "c-h2")
    assert got["delivered"] > 900
    return got["sent"] + got["repeats"] < len(times), f"{len(times)} packets entered the second leg; it says {got}"


main(body)
