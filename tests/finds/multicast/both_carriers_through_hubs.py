#!/usr/bin/python3 -B
# bug: hubs-20
"""A group goes to ops over both carriers at once, each through a hub of its own. Red drops a tenth of it
throughout, and all for 20 s. With the circuits named, none of that is in any row, and Red's report is `met`.
--control: no circuit is named."""
from rig.routed_wan import CONTROL, Wan, contracts, first, main, multicast, show, show_incidents, total


def body():
    probes = (
        "north-edge north-red:a huba-red1:a huba-red2:c ops-red:c north-blue:b hubb-blue1:b "
        "hubb-blue2:d ops-blue:d ops-edge"
    )
    red, blue = (
        "north-edge north-red huba-red1 huba-red2 ops-red ops-edge",
        "north-edge north-blue hubb-blue1 hubb-blue2 ops-blue ops-edge",
    )
    sites = {"north": ["huba", "hubb"], "ops": ["huba", "hubb"], "huba": [], "hubb": []}
    if CONTROL:
        probes = " ".join(probe.split(":")[0] for probe in probes.split())
    w = Wan(sites, probes, multicast("ops") + contracts("Red", "Blue"))
    w.both_ways("10.1.0.10", "10.2.0.10", 50, blue)
    seen = w.flow(
        "10.1.0.10",
        "239.1.1.1",
        100,
        lambda t: w.tree(first(2, red) if 20 < t < 40 or w.random.random() < 0.1 else red, blue),
    )
    rows = w.replay()
    show([r for r in rows if r["from"] == "north-red"], True)
    show_incidents(incidents := w.incidents())
    dropped, got = seen["north-red"] - seen["ops-red"], total(
        rows, segment="leg" if sites["north"] else "wan", from_="north-red"
    )
    return (
        got["lost"] < 0.9 * dropped or got["delivered"] > seen["ops-red"],
        f"Red took {seen['north-red']} and dropped {dropped}; its rows have {got['sent']} sent, "
        f"{got['delivered']} delivered, {got['lost']} lost and {got['unknown']} unknown; "
        f"its report is {w.report('--carrier', 'Red')[-1]['outcome']}; {len(incidents)} incidents",
    )


main(body)
