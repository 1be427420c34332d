#!/usr/bin/python3 -B
# bug: hubs-15
"""Blue is down, so the hub sends north's packets back, and they go on by north's standby, Green. Every tap sees
them. They are in no row of Green's, but in a leg from hub-red to ops-green, which does not exist. --control: north
takes Green at once."""
from rig.routed_wan import CONTROL, Wan, back, contracts, main, show, total


def body():
    w = Wan(
        {"north": ["hub"], "hub": [], "ops": []},
        "north-edge north-red:r north-green:g hub-red:r hub-blue:b ops-blue:b ops-green:g ops-edge",
        contracts("Red", "Blue", "Green"),
    )
    usual, green = (
        "north-edge north-red hub-red hub-blue ops-blue ops-edge",
        "north-edge north-green ops-green ops-edge",
    )
    detour = green if CONTROL else "north-edge north-red hub-red hub-red north-red north-green ops-green ops-edge"
    seen = w.flow(
        "10.1.0.10",
        "10.3.0.10",
        100,
        lambda t: w.chain(usual) if not 20 < t < 40 else w.chain(detour)[: -2 if w.random.random() < 0.1 else None],
    )
    w.flow("10.3.0.10", "10.1.0.10", 100, lambda t: w.chain(back(green if 20 < t < 40 else usual)))
    rows = w.replay()
    show([r for r in rows if r["segment"] == "leg" and r["src_site"] == "north"], True)
    warnings = [line for line in w.sj("status").splitlines() if "though their circuits" in line]
    print(*warnings, sep="\n")
    dropped = seen["north-green"] - seen["ops-green"]
    own, red = (total(rows, segment="leg", src_site="north", from_=probe) for probe in ("north-green", "hub-red"))
    return (
        red["lost"] > 0 or warnings or total(rows, segment="wan")["lost"] < 0.9 * dropped,
        f"Green carried {seen['north-green']} and dropped {dropped}; its leg has {own['sent']} sent and "
        f"{own['lost']} lost, and hub-red's {red['lost']} lost; "
        f"Green's report is {w.report('--carrier', 'Green')[-1]['outcome']}; {len(warnings)} warnings about a "
        "right file",
    )


main(body)
