#!/usr/bin/python3 -B
# bug: mason-9
"""A GRE tunnel between two sites' addresses passes a hub that routes the inner packet and renews the outer header.
The hub drops all for 6 s, and half of that is loss on a leg. --control: the hub lowers the outer TTL."""
from rig.steady_lanes import CONTROL, ip, main, through_hub_c, udp


def body():
    n = through_hub_c(seconds=14)
    outer_ttls = (255, 252, 251, 248) if CONTROL else (255, 252, 255, 252)
    for k, t in enumerate(n.times(100)):
        data = n.random.randbytes(64)
        for hop, tap in enumerate(["a-h1", "c-h1", "c-h2", "b-h1"][: 2 if 4 < t < 10 else 4]):
            inner = udp("10.1.0.9", "10.2.0.9", 6000, 6000, data, ident=k, ttl=64 - hop // 2)[0]
            outer = ip("10.1.9.1", "10.2.9.1", 47, b"\0\0\x08\0" + inner, ident=k, ttl=outer_ttls[hop])
            n.see(tap, t + (0, 0.01, 0.0101, 0.02)[hop], outer)
    legs = [row for row in n.rows() if row["segment"] == "leg" and not row.get("flow")]
    lost = sum(row["lost"] for row in legs)
    return lost, f"only the hub dropped packets; legs from {sorted({row['from'] for row in legs})} lost {lost}"


main(body)
