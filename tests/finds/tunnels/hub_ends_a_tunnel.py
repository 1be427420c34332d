#!/usr/bin/python3 -B
# bug: sawyer-1
"""A hub ends a GRE tunnel whose outer limit began at 255, and drops all for 6 s. The sender begins at 255 too, so half
of that is loss on a carrier's leg. --far: it begins at 128, five routers away. --control: at 64. --live: a cluster."""
import sys

from rig.group_through_a_hub import CONTROL, main, tunnel_into_a_failing_hub


def body():
    ttl = 63 if CONTROL else 123 if "--far" in sys.argv else 254
    return tunnel_into_a_failing_hub((ttl, ttl, ttl - 1, ttl - 1), (255, 254, None, None))


main(body)
