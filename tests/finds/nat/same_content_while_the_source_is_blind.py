#!/usr/bin/python3 -B
# bug: sawyer-6
"""Two hosts send the same feed, with IP IDs of 0, through a hub that has no NAT, with hop limits of 64 and 62. The
source's probe is off, and the last leg drops a tenth. No step has a packet in `sent`, nor that loss, and the transit's
repeats are half its packets. --control: both have 64. --live: a cluster."""
from rig.group_through_a_hub import ACROSS_C, CONTROL, main, of, stop, udp, via_c


def body():
    n, passed, dropped = via_c(ACROSS_C, seconds=20, carriers=dict.fromkeys(ACROSS_C, "Blue")), 0, 0
    for k, t in enumerate(n.times(50)):
        data = n.random.randbytes(64)
        for host, ttl in enumerate((64, 64 if CONTROL else 62)):
            is_dropped, counts = host == 1 and k % 5 == 0, 10 <= t + 0.01 + host * 0.002 < 18
            passed, dropped = passed + counts, dropped + (counts and is_dropped)
            for hop, (tap, later) in enumerate(list(zip(ACROSS_C, (0, 0.01, 0.0102, 0.03)))[: 4 - is_dropped]):
                packet = udp(f"10.1.0.1{host}", "10.2.0.10", 20000, 5000, data, ttl=ttl - hop)
                n.see(tap, t + later + host * 0.002, packet)
    stop(n, "a-h1")
    rows = [row for row in n.rows() if 10 <= row["time"] - n.t0 < 18]
    transit, leg = of(rows, "transit", "c-h1"), of(rows, "leg", "c-h2")
    shows = transit["sent"] + transit["repeats"] < 0.99 * passed or leg["lost"] < 0.9 * dropped
    return shows, f"{passed} passed the hub, and the last leg dropped {dropped}; transit {transit}; leg {leg}"


main(body)
