#!/usr/bin/python3 -B
# bug: hubs-23
"""A group reaches ops through huba (Red, Green), and south through hubb (Blue, Amber). Red is down for 20 s. Most
of ops' loss goes on Amber.
--control: south does not receive the group."""
from rig.routed_wan import CONTROL, Wan, contracts, cut_between, first, main, multicast, show_incidents, total


def body():
    hubs = ["huba", "hubb"]
    w = Wan(
        {"north": hubs, "ops": hubs, "south": hubs, "huba": [], "hubb": []},
        "north-edge north-red:a huba-red:a huba-green:c ops-green:c south-green:c north-blue:b hubb-blue:b "
        "hubb-amber:d ops-amber:d south-amber:d",
        multicast("ops", *([] if CONTROL else ["south"])) + contracts("Red", "Blue", "Green", "Amber"),
    )
    ops, south = (
        "north-edge north-red huba-red huba-green ops-green",
        "north-edge north-blue hubb-blue hubb-amber south-amber",
    )
    w.both_ways("10.1.0.10", "10.2.0.10", 50, ops, cut_between("north-red", "huba-red", 20, 40))
    w.both_ways("10.1.0.10", "10.3.0.10", 50, south)
    seen = w.flow(
        "10.1.0.10",
        "239.1.1.1",
        100,
        lambda t: w.tree(first(2, ops) if 20 < t < 40 else ops, first(1 if CONTROL else 5, south)),
    )
    rows = w.replay()
    show_incidents(w.incidents())
    dropped, amber = seen["north-red"] - seen["huba-red"], total(rows, segment="leg", from_="hubb-amber")["lost"]
    return (
        amber > 0 or total(rows, segment="wan", dst_site="ops")["lost"] < 0.9 * dropped,
        f"Red dropped {dropped} of the group and Amber 0; Amber's leg has {amber} lost, and its report is "
        f"{w.report('--carrier', 'Amber')[-1]['outcome']}",
    )


main(body)
