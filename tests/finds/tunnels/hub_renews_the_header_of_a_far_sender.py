#!/usr/bin/python3 -B
# bug: sawyer-5
"""A hub routes the packets inside a GRE tunnel and renews its header, and drops all for 6 s. The sender is five routers
from the tunnel, so half of that is loss on a carrier's leg. --control: it is four. --live: a cluster."""
from rig.group_through_a_hub import CONTROL, main, tunnel_into_a_failing_hub


def body():
    ttl = 60 if CONTROL else 59
    return tunnel_into_a_failing_hub((ttl, ttl, ttl - 1, ttl - 1), (255, 252, 255, 252))


main(body)
