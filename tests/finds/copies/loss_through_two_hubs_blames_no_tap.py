#!/usr/bin/python3 -B
# bug: hubs-24
"""A unicast flow goes over both carriers at once, each through a hub of its own. Red's first leg drops 5%.
The loss is unknown, and a healthy tap is called blind. --control: the flow goes over Red alone."""
from rig.routed_wan import CONTROL, Wan, contracts, first, main, show, show_incidents, total


def body():
    w = Wan(
        {"north": ["huba", "hubb"], "ops": ["huba", "hubb"], "huba": [], "hubb": []},
        "north-edge north-red:a huba-red1:a huba-red2:c ops-red:c north-blue:b hubb-blue1:b hubb-blue2:d "
        "ops-blue:d ops-edge",
        contracts("Red", "Blue"),
    )
    red, blue = (
        "north-edge north-red huba-red1 huba-red2 ops-red ops-edge",
        "north-edge north-blue hubb-blue1 hubb-blue2 ops-blue ops-edge",
    )
    w.both_ways("10.1.0.10", "10.2.0.10", 50, blue)
    seen = w.flow(
        "10.1.0.10",
        "10.2.0.11",
        100,
        lambda t: w.tree(
            first(2, red) if 20 < t < 40 and w.random.random() < 0.05 else red, first(1 if CONTROL else 6, blue)
        ),
    )
    rows = w.replay()
    show([r for r in rows if r["segment"] in ("wan", "leg", "transit")])
    show_incidents(incidents := w.incidents())
    dropped, got = seen["north-red"] - seen["huba-red1"], total(rows, segment="leg", from_="north-red")
    blind = sum(i["kind"] == "blind_tap" for i in incidents)
    return (
        got["lost"] < 0.99 * dropped or blind > 0,
        f"Red dropped {dropped}; its leg has {got['lost']} lost and {got['unknown']} unknown; its report is "
        f"{w.report('--carrier', 'Red')[-1]['outcome']}; {blind} blind_tap incidents",
    )


main(body)
