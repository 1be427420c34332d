#!/usr/bin/python3 -B
# bug: hubs-14
"""Two hubs on one carrier. huba's line fails for 40 s, and after 10 s traffic takes hubb. The outage is two
incidents, and the larger is "between ops and north".
--control: traffic stays with huba."""
from rig.routed_wan import CONTROL, Wan, back, cut_between, first, main, show_incidents


def body():
    w = Wan(
        {"north": ["huba", "hubb"], "ops": ["huba", "hubb"], "huba": [], "hubb": []},
        "north-edge north-red huba-red hubb-red ops-red ops-edge",
        seconds=90,
    )
    way = "north-edge north-red huba-red huba-red ops-red ops-edge"
    cuts = [cut_between(spoke, "huba-red", 20, 60) for spoke in ("north-red", "ops-red")]

    def cut(t, seen):
        return cuts[0](t, cuts[1](t, seen))

    for a, b, probes in ("10.1.0.10", "10.2.0.10", way), ("10.2.0.10", "10.1.0.10", back(way)):
        w.flow(
            a,
            b,
            100,
            lambda t: cut(t, w.chain(probes.replace("huba", "hubb") if 30 < t < 70 and not CONTROL else probes)),
        )
        w.both_ways(a, "10.3.0.10", 10, first(3, probes), cut)
        w.both_ways(a, "10.4.0.10", 10, first(3, probes).replace("huba", "hubb"))
    w.replay()
    show_incidents(outages := [i for i in w.incidents() if i["kind"] in ("outage", "loss")])
    return len(outages) != 1 or outages[0][
        "site"
    ] != "huba", f"one outage of huba's line is {len(outages)} incidents: " + "; ".join(i["summary"] for i in outages)


main(body)
