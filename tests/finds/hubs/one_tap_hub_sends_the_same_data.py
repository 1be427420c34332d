#!/usr/bin/python3 -B
# bug: chandler-8
"""A spoke and its hub, which has one tap, send the same IPv6 heartbeat to a server at b. The second leg is out for
30 s, and after 14 s the spoke's are no longer lost. --numbered: both number their beats alike. --busy: other packets
cross, and only the heartbeats are dropped. --control: the hub's have other bytes."""
import sys
from pathlib import Path

from rig.two_interfaces import CONTROL, Net, carry, main, steady, to_b


def body():
    n, dropped = Net("a-h1 c-h1 b-h1", seconds=40), 0
    for site in "ab":
        n.text = n.text.replace(f'name = "{site}"\n', f'name = "{site}"\nvia = ["c"]\n')
    Path(n.config).write_text(n.text)
    if "--busy" in sys.argv:
        steady(n, "a-h1 c-h1 c-h1 b-h1", 50)
    for k in range(80):
        t, data = 0.1 + k / 2, b"alive and well %d" % (k * ("--numbered" in sys.argv))
        far, dropped = "b-h1" * (t < 10), dropped + (t > 10)
        carry(n, t, f"a-h1 c-h1 c-h1 {far}", "2001:db8:1::5", "2001:db8:2::5", 7000, 514, data)
        carry(n, t + 0.2, f"c-h1 {far}", "2001:db8:3::5", "2001:db8:2::5", 7000, 514, data[::-1] if CONTROL else data)
    got = to_b(n)
    return got["lost"] < 0.9 * dropped, f"{dropped} were dropped; wan says {got}"


main(body)
