#!/usr/bin/python3 -B
# bug: surveyor-7
"""Three hosts of site a send to one group, and routers balance by sender. b and c both have the first over Red and the
second over Blue. Of the third, b has Red's copy and c Blue's. Nothing is lost, but each loses the other's copies.
--joins: each hand-off sees PIM joins for its own senders. --control: each host has its own group. --live: a cluster."""
import socket
import struct
import sys

from rig.group_with_two_senders import CONTROL, GROUP, Net, frame, main, multicast, rows_of, send, table


def join(group, sender):
    body = bytes.fromhex("23000000 0100 ac100101 0001 00d2 01000020") + socket.inet_aton(group)
    body += struct.pack("!2H4B", 1, 0, 1, 0, 4, 32) + socket.inet_aton(sender)
    return frame("172.16.1.2", "224.0.0.13", 103, body)


def case():
    probes = " ".join(f"{site}-blue {site}-red" for site in "abc")
    n = Net({"a": [], "b": [], "c": []}, probes, more=multicast("b", "c"), seconds=20)
    for host, to_b, to_c in (20, "red", "red"), (21, "blue", "blue"), (22, "red", "blue"):
        group = f"239.1.1.{host}" if CONTROL else GROUP
        send(n, (n.host("a", host), group, 40000, 7000), f"a-{to_b} b-{to_b}, a-{to_c} c-{to_c}", 100)
        for tap in (f"b-{to_b}", f"c-{to_c}") if "--joins" in sys.argv else ():
            n.frames[tap] += [(t, join(group, n.host("a", host))) for t in (-2, 5, 12)]
    sums = table([r for r in rows_of(n) if not r["flow"] and r["segment"] == "wan"]).values()
    lost, delivered = (sum(one[field] for one in sums) for field in ("lost", "delivered"))
    assert delivered > 7000
    return lost, f"nothing was lost; wan has {lost} lost and {delivered} delivered"


main(case)
