#!/usr/bin/python3 -B
# bug: carter-2, slow
"""P223, docs/formats/ipfix.md: a multicast flow's packetDeltaCounts add up to the largest of its receivers' counts.

ops has a hand-off on each of Blue and Red, and no edge probe. It sends a group to south, on Blue, and to isle, on Red.
--control gives ops an edge probe."""

import subprocess

from rig import fault_world as worlds
from rig.fault_case import CONTROL, World, main
from rig.check_record import ipfix
from rig.fault_cluster import SOJOURN


def play(case):
    case.final_through(6)
    period = ["--start", str(case.t0 + 1), "--end", str(case.t0 + 5), "--dst", "239.1.1.1"]
    data = subprocess.check_output([SOJOURN, "export", "--to", "-", *period, *case.relay()])
    counted = sum(int.from_bytes(record.get((0, 2), b""), "big") for record in ipfix(data))
    rows = case.rows("flows", start=case.t0 + 1, end=case.t0 + 5, dst="239.1.1.1", segment="end_to_end")
    sent = {site: sum(row["sent"] for row in rows if row["dst_site"] == site) for site in ("south", "isle")}
    if not all(sent.values()):
        raise RuntimeError(f"a receiver has no rows: {sent}")
    # Each probe's clock cuts the seconds a little differently.
    return counted <= max(sent.values()) + 4, f"the receivers were sent {sent}, and a flow collector counts {counted}"


worlds.SITES["ops"] = ["e"] * CONTROL + ["blue", "red"]
world = World(sites=["ops", "south", "isle"], rate=300)
world.groups, world.senders = [("ops", "239.1.1.1", ["south", "isle"])], []
main(play, world)
