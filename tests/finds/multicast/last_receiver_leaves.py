#!/usr/bin/python3 -B
# bug: hubs-3
"""A group's last receiver leaves, so the source's router stops sending it to the WAN. `egress` calls every packet lost.
--control: the router goes on sending it to the carrier, as for some other receiver."""
from rig.routed_wan import CONTROL, Wan, first, main, membership, multicast, pim, show, show_incidents, total


def body():
    w = Wan({"north": [], "ops": []}, "north-edge north-red ops-red ops-edge", multicast("ops"))
    way = "north-edge north-red ops-red ops-edge"
    w.both_ways("10.1.0.10", "10.2.0.10", 100, way)
    unwanted = 0
    for source, group, host, router, upstream in (
        ("10.1.0.10", "239.1.1.1", "10.2.0.10", "172.16.1.2", "172.16.1.1"),
        ("2001:db8:1::10", "ff3e::8000:1", "fe80::10", "fe80::2", "fe80::1"),
    ):
        seen = w.flow(source, group, 100, lambda t: w.chain(way if t < 22 else first(2 if CONTROL else 1, way)))
        unwanted += seen["north-edge"] - seen["ops-edge"]
        w.see("ops-edge", 20, membership(host, group, False))
        for probe, t in ("ops-red", 21.99), ("north-red", 22):
            w.see(probe, t, pim(router, upstream, group, source, False))
    rows = w.replay()
    show(rows)
    show_incidents(incidents := w.incidents())
    excused = total(rows, segment="end_to_end")["why left_group"]
    return (
        total(rows)["lost"] > 0 or excused < 0.9 * unwanted,
        f"{unwanted} packets were sent after the leave; end_to_end has {excused} left_group, egress "
        f"{total(rows, segment='egress')['lost']} lost; {len(incidents)} incidents",
    )


main(body)
