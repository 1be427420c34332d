"""Sites a and b, joined by Red through hub h and by Blue through hub g. Answers from b go over both."""
import re

from rig.branching_journeys import Net, reverse, send

FLOW = ("10.1.0.5", "10.2.0.5", 3000, 5000)
RED, BLUE = "a-red h-red1 h-red2 b-red", "a-blue g-blue1 g-blue2 b-blue"


def back(way):
    return " ".join(reversed(way.split()))


def two_hubs(named, blue_ms=30, seconds=20, answers=f"{back(RED)}, {back(BLUE)}", **more):
    probes = "a-red:r1 h-red1:r1 h-red2:r2 b-red:r2 a-blue:b1 g-blue1:b1 g-blue2:b2 b-blue:b2"
    sites = {"a": ["h", "g"], "b": ["h", "g"], "h": [], "g": []}
    n = Net(sites, probes if named else re.sub(r":\w+", "", probes), seconds=seconds, **more)
    n.ms["a-blue", "g-blue1"] = n.ms["g-blue1", "a-blue"] = blue_ms
    send(n, reverse(FLOW), answers, 50)
    return n
