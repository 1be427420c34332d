#!/usr/bin/python3 -B
# bug: chandler-4, slow
"""The far capture has two interfaces, each with BFD. After 10 s the first one's circuit dies, and the second takes the
lane, which loses 5% throughout. The site sent its last packet to another site 5 s before. From then on no loss is
found. --control: it sends none at all."""
from rig.two_interfaces import CONTROL, Net, analyze_two_interfaces, is_bfd, main, total


def interface_of(t, frame):
    if not is_bfd(frame):
        return int(t > 10)
    place = round(t * 20) // 2 % 2
    return None if place == 0 and t > 10 else place


def body():
    n = Net(seconds=60)
    _, dropped = n.background("a-h1 b-h1", pps=200, loss=0.05)
    if not CONTROL:
        n.background("b-h1 a-h1", pps=1, start=4, end=5)
    got = total(analyze_two_interfaces(n, "b-h1", interface_of))
    return got["lost"] < 0.9 * dropped, f"{dropped} were dropped; wan says {got}"


main(body)
