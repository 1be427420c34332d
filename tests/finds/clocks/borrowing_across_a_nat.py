#!/usr/bin/python3 -B
# bug: delays-7, slow
"""North has a source on its edge probe, and a NAT on the 45 µs hop to its hand-off. `egress` and `ingress` place
the hand-off's clock within 60 µs. `wan` has a bound of 10 ms, and the status says that the hop leaves that much.
--control: no NAT."""
from rig.clocked_wan import CONTROL, Net, back, main, timed, usual_bound


def body():
    way = "north-edge north-red ops-red ops-edge"
    n = Net({"north": [], "ops": []}, way, {"north-red": "none"}, seconds=25)
    n.error["north-red"] = lambda t: 0.002 + 10e-6 * t
    n.flow(way, nat=not CONTROL and "out")
    n.flow(back(way), nat=not CONTROL and "in")
    rows = [r for r in n.live() if 3 <= r["time"] - n.t0 < 22]
    n.show(rows)
    wan, hop = timed(rows, segment="wan"), timed(rows, segment="egress", src_site="north")
    degraded = sum(d["degraded"] for d in wan)
    return (
        degraded > 4 or len(wan) < 30,
        f"the hop has a bound of {usual_bound(hop):.0f} µs; {degraded} of {len(wan)} wan rows are degraded, "
        f"with {usual_bound(wan):.0f} µs",
    )


main(body)
