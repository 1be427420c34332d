"""A group or a tunnel that passes the hub c."""

from pathlib import Path

from rig.group_on_two_circuits import ANY, FIRST, GROUP, SECOND, at_b, named  # noqa: F401
from rig.group_on_two_circuits import network, on_the_shared_tree, pim, send  # noqa: F401
from rig.flapping_taps import CONTROL, Stopping, flap, ip, main, stop, total, udp  # noqa: F401

ACROSS_C = {"a-h1": "Blue", "c-h1": "Blue", "c-h2": "Red", "b-h1": "Red"}
B_RECEIVES = '[[multicast]]\ngroups = ["239.1.0.0/16"]\nreceivers = ["b"]\n'


def via_c(probes, **keys):
    n = Stopping(" ".join(probes), **keys)
    n.text = n.text.replace('name = "a"\n', 'name = "a"\nvia = ["c"]\n')
    Path(n.config).write_text(n.text)
    return n


def of(rows, segment, probe):
    """The totals of the path from a to b, from one probe."""
    return at_b([row for row in rows if row["from"] == probe], segment)


def pass_on_to_the_edge(n):
    for tap in "b-h1", "b-h2":
        n.frames["b-e1"] += [(t + 1e-4, frame) for t, frame in n.frames[tap] if frame[30] == 239]


def tunnel_into_a_failing_hub(inner_ttls, outer_ttls):
    """The hub drops all for 6 s. An outer limit of None is for a tap outside the tunnel."""
    n = via_c(ACROSS_C, seconds=14, carriers=dict.fromkeys(ACROSS_C, "Blue"))
    for k, t in enumerate(n.times(100)):
        data = n.random.randbytes(64)
        stops = list(zip(ACROSS_C, (0, 0.01, 0.0101, 0.02), inner_ttls, outer_ttls))
        for tap, later, inner_ttl, outer_ttl in stops[: 2 if 4 < t < 10 else 4]:
            packets = udp("10.1.0.9", "10.2.0.9", 6000, 6000, data, ident=k, ttl=inner_ttl)
            if outer_ttl:
                packets = ip("10.1.9.1", "10.2.9.1", 47, b"\0\0\x08\0" + packets[0], ident=k, ttl=outer_ttl)
            n.see(tap, t + later, packets)
    rows = n.rows()
    assert at_b(rows, "wan")["lost"] > 550
    lost = at_b(rows, "leg")["lost"]
    return lost, f"only the hub dropped packets; the legs lose {lost}, and the transits {at_b(rows, 'transit')['lost']}"
