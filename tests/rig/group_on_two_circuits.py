"""Site a sends one group to b and c. Each has a hand-off on Blue (1) and on Red (2), and the circuits are named."""

import struct

from rig.flapping_taps import Stopping, addr, checksum, datagram, ip, total

GROUP = "239.1.1.1"
FIRST, SECOND, THIRD = (f"10.1.0.{host}" for host in (20, 21, 22))
ANY = "172.16.9.9", 7


def network(seconds=20, edge=""):
    names = {f"{site}-h{hand}": name for site in "abc" for hand, name in ((1, "Blue"), (2, "Red"))}
    table = '[[multicast]]\ngroups = ["239.1.0.0/16"]\nreceivers = ["b", "c"]\n'
    return Stopping(" ".join([*names, edge]), seconds=seconds, carriers=names, circuits=names, more=table)


def named(sender):
    return sender, 4


def on_the_shared_tree(sender):
    return sender, 5


def pim(n, tap, t, joins=(), prunes=()):
    body = bytes.fromhex("0100 ac100101 0001 00d2 01000020") + addr(GROUP) + struct.pack("!HH", len(joins), len(prunes))
    body += b"".join(bytes([1, 0, flags, 32]) + addr(host) for host, flags in (*joins, *prunes))
    head = b"\x23\0" + struct.pack("!H", checksum(b"\x23\0" + body))
    n.see(tap, t, ip("172.16.1.2", "224.0.0.13", 103, head + body, ttl=1))


def send(n, sender, takers, is_dropped=lambda t, tap: False):
    """`takers(t)` are the far hand-offs that want this sender then."""
    for k, t in enumerate(n.times(50)):
        state = n.random.getstate()
        left = datagram(n, k, src=sender, dst=GROUP)
        n.random.setstate(state)
        came = datagram(n, k, src=sender, dst=GROUP, ttl=60)
        for hand in {tap[3] for tap in takers(t).split()}:
            n.see(f"a-h{hand}", t, left)
        for tap in takers(t).split():
            if not is_dropped(t, tap):
                n.see(tap, t + 0.01 * int(tap[3]) + n.random.random() / 1000, came)


def at_b(rows, segment):
    return total([row for row in rows if row["dst_site"] == "b"], segment)
