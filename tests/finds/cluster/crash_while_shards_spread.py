#!/usr/bin/python3 -B
# bug: upkeep-1, slow
"""A cluster is put into three zones, and one collector crashes while the shards spread.

--four: four collectors, and the one that crashes is alone in its zone. --before: it crashes just before the `apply`.
--control: the same crash comes once the shards have spread.
"""
import os
import sys
import time

from rig.live_cluster import CONTROL, Rig, main, mesh, say, toml, wait_for


def test(folder):
    file, flows = mesh(list("abd"))
    zones = "xxyz" if "--four" in sys.argv else "xxyyzz"
    rig = Rig(folder, file, flows, collectors=len(zones))
    file["collector"] = [{"name": c, "address": rig.member(c).split("=")[1]} for c in rig.members]
    rig.config.write_text(toml(file))
    rig.launch()
    time.sleep(5)
    for table, zone in zip(file["collector"], zones):
        table["zone"] = zone
    if "--before" in sys.argv and not CONTROL:
        rig.stop("c3")
        rig.measures(15, "rows without c3")
    rig.apply(must=True)
    if CONTROL:
        time.sleep(2)

        def calm():
            return not rig.problems() and not any(c["shards_catching_up"] for c in rig.get("status")["collectors"])

        wait_for(calm, 60, "the shards to spread")
    rig.stop("c3")
    crashed = time.time()
    limit = int(os.environ.get("LIMIT", 120))
    if not rig.measures(12):
        say([p for p in rig.problems() if "cannot reach" not in p])
        rig.measures(limit - 12)
    took = time.time() - crashed
    return took < 12, f"after one collector's crash, the next final second took {'over ' * (took >= limit)}{took:.0f} s"


main(test)
