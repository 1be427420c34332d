#!/usr/bin/python3 -B
# bug: courier-8, slow
"""P108, P279: an answer names what it cannot cover, and never gives it as no traffic.

south -> north passes hub. south's probe is cut off, and hub's probe on the way out is down for 12 s. A reader asks for
the transit from hub's healthy probe in that time. --control: the hub's probe stays up.
"""


from rig.fault_case import CONTROL, World, main


def play(case):
    case.until(8)
    case.cut(link := case.between(["south-blue"], case.collectors))
    if not CONTROL:
        case.until(10)
        case.kill("hub-red")
        case.until(22)
        case.start("hub-red")
    case.until(34)
    ask = {"segment": "transit", "from": "hub-blue", "start": case.t0 + 14, "end": case.t0 + 19}
    page = case.get("c1", "paths", **ask)
    case.cut(link, False)
    case.final_through(20)
    then, final = (sum(row["sent"] for row in rows) for rows in (page["rows"], case.rows("paths", **ask)))
    assert final > 0
    saw = f"{len(page['rows'])} rows with {then} packets, and unavailable {page['unavailable']}; later {final} packets"
    return bool(page["rows"] or page["unavailable"]), saw


world = World(sites=["hub", "north", "south"], rate=300)
world.pairs = [(src, dst) for src in world.sites for dst in world.sites]
main(play, world, disk_mib=1024)
