#!/usr/bin/python3 -B
# bug: surveyor-6
"""A group goes direct to b over Blue, which drops 5%, and to c over Red. The sites list a hub, whose healthy taps never
see the group. Blue's leg, by which a carrier is judged, has none of its loss. 0.7.0 has all of it. --control: c has the
group over Blue too. --live uses probes and collectors."""

from rig.branching_journeys import CONTROL, Net, main, multicast, rows_of, send, table

TO_C = "a-blue c-blue" if CONTROL else "a-red c-red"


def case():
    probes = " ".join(f"{site}-blue {site}-red" for site in "abch")
    n = Net({"a": ["h"], "b": ["h"], "c": ["h"], "h": []}, probes, more=multicast("b", "c"), seconds=20)
    flow = "10.1.0.20", "239.1.0.1", 40000, 7000
    send(n, flow, lambda t: "a-blue" + " b-blue" * (n.random.random() > 0.05) + "," + TO_C, 100)
    sums = table([r for r in rows_of(n) if not r["flow"] and r["dst_site"] == "b"])
    wan, leg = (sums["a", "b", segment, "a-blue"] for segment in ("wan", "leg"))
    assert wan["lost"] > 50
    line = f"Blue dropped {wan['lost']}; its leg has {leg['lost']} lost and {leg['unknown']} unknown"
    return leg["lost"] < 0.99 * wan["lost"], line


main(case)
