#!/usr/bin/python3 -B
# bug: cooper-8, slow
"""`plan` sizes six collectors in three zones "while one of them is down". One then fails, and its shards move.

Its disks for three collectors, which each hold all 48 shards, give the scale. --control: there are no zones.
"""

import re
import time

from rig.renewals_and_damage import upkeep


def test(folder):
    file, flows = upkeep.mesh(["north", "ops"])
    rig = upkeep.Rig(folder, file, flows, collectors=6)
    file["collector"] = [
        {"name": name, "address": rig.member(name).split("=")[1], "zone": None if upkeep.CONTROL else "xyz"[n % 3]}
        for n, name in enumerate(rig.members)
    ]
    rig.config.write_text(upkeep.toml(file))

    def planned(*options):
        text = rig.run("plan", rig.config, "--packets-per-second", 25000, *options, must=True, quiet=True).stdout
        return float(re.search(r"([\d.]+) GB for results", text)[1])

    def shards():
        return {one["name"]: one["shards_held"] for one in rig.get("status")["collectors"]}

    each, whole = planned(), planned("--collectors", 3)
    rig.launch()
    rig.stop("c6")
    upkeep.wait_for(lambda: shards()["c6"] == 0, 150, "the shards to move")
    time.sleep(5)
    most = max(shards().values())
    needed = whole * most / 48
    return needed <= each * 1.1, f"`plan` gives each {each} GB; one holds {most} of 48 shards, or {needed:.1f} GB"


upkeep.main(test)
