#!/usr/bin/python3 -B
# bug: mason-12
"""Site b takes one sender of a group by Blue, and another by Red. Site c takes both by Red. At 8 s, b prunes the first
sender, and what c still gets of it is lost on b's path by Red. --control: b takes both by Blue."""

from rig.routed_wan import CONTROL, Wan, main, multicast, pim, total

GROUP = "239.1.1.1"


def body():
    w = Wan({"a": [], "b": [], "c": []}, "a-blue a-red b-blue b-red c-red", multicast("b", "c"), seconds=22)

    def router_says(t, carrier, sender, joins):
        for site, later in ("b", 0), ("a", 0.01):
            w.see(f"{site}-{carrier}", t + later, pim("172.16.0.2", "172.16.0.1", GROUP, sender, joins))

    second = "blue" if CONTROL else "red"
    router_says(-1, "blue", "10.1.0.10", True)
    router_says(-1, second, "10.1.0.11", True)
    router_says(7.98, "blue", "10.1.0.10", False)
    w.flow("10.1.0.10", GROUP, 8, lambda t: w.tree("a-red c-red", *["a-blue b-blue"] * (t < 8)))
    w.flow("10.1.0.11", GROUP, 8, lambda t: w.tree("a-red c-red", f"a-{second} b-{second}"))
    got = total([row for row in w.analyze() if not row.get("flow")], dst_site="b", segment="wan")
    assert got["delivered"] > 100
    return got["lost"], f"none was dropped; wan says {dict(+got)}"


main(body)
