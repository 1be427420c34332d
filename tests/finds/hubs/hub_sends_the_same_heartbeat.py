#!/usr/bin/python3 -B
# bug: chandler-9, slow, open
"""A spoke and its hub send the same unchanging IPv6 heartbeat to a server at b. The first leg is out for 10 s, and
only its first 2 s are loss. --control: both number their beats alike."""
from rig.two_interfaces import CONTROL, carry, main, through_hub_c, to_b


def body():
    n, dropped = through_hub_c(seconds=30), 0
    for k in range(60):
        t, data = 0.1 + k / 2, b"alive and well %d" % (k * CONTROL)
        way, dropped = "a-h1" if 15 < t < 25 else "a-h1 c-h1 c-h2 b-h1", dropped + (15 < t < 25)
        carry(n, t, way, "2001:db8:1::5", "2001:db8:2::5", 7000, 514, data)
        carry(n, t + 0.2, "c-h2 b-h1", "2001:db8:3::5", "2001:db8:2::5", 7000, 514, data)
    got = to_b(n)
    return got["lost"] < 0.8 * dropped, f"{dropped} were dropped; wan says {got}"


main(body)
