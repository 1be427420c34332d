#!/usr/bin/python3 -B
# bug: upkeep-8, slow
"""A probe has spooled batches under a site name that never came into force. Later its uplink drops for 40 s.

By default the probe of a new site is installed with the site's name misspelt, which is put right before the `apply`.
--withdrawn: a rename is applied and taken back before its time, while the probe's uplink is down.
--accept: a site is renamed after the backup, and the restored cluster gets the backup's file with --accept-config.
--control: the name is spelt rightly from the start.
"""
import copy
import os
import sys
import time

from rig.live_cluster import CONTROL, Rig, main, mesh, probe, say, toml, wait_for, whole


def test(folder):
    right, flows = mesh(["north", "ops", "south"])
    other, first = copy.deepcopy(right), copy.deepcopy(right)
    if not CONTROL:
        other["site"][2]["name"] = other["probe"][2]["site"] = "sout"
    is_new = not {"--withdrawn", "--accept"} & set(sys.argv)
    if is_new:
        del first["site"][2], first["probe"][2]
    rig = Rig(folder, first, flows, spare_probes=[{**probe("south-h"), "site": "ops"}] * is_new)
    rig.start(*rig.etcd, *rig.members)
    wait_for(rig.ready, 90, "the collectors")
    rig.start(*rig.probes())
    rig.measures(60, "the first rows", paths=2)
    length = int(os.environ.get("LENGTH", 45))
    if is_new:
        rig.config.write_text(toml(other))
        rig.start("south-h")
        time.sleep(length)
        rig.file = right
        rig.apply(must=True)
    elif "--withdrawn" in sys.argv:
        rig.file = {**other, "matching": {"loss_wait_ms": 3000}}
        rig.apply(must=True)
        time.sleep(2)
        rig.cut_off("south-h")
        rig.file = right
        rig.apply(must=True)
        time.sleep(length)
        rig.cut_off()
    else:
        rig.order("backup", "--to", folder / "backup", must=True)
        rig.file = other
        rig.apply(must=True)
        time.sleep(8)
        rig.wipe(*rig.members, *rig.etcd)
        time.sleep(length)
        rig.config.write_text(toml(right))
        rig.restore(folder / "backup", *rig.members, must=True, quiet=True)
        rig.start(*rig.etcd, *rig.members)
        rig.order("recover", "--config", rig.config, "--accept-config", must=True)
    rig.measures(60, "live rows of all three sites")

    rig.cut_off("south-h")
    start = int(time.time())
    time.sleep(40)
    rig.cut_off()

    def finished():
        return (rig.get("status")["oldest_unfinished"] or start + 40) >= start + 40

    if not wait_for(finished, 50):
        rig.order("retire", "south-h")
    done = wait_for(finished, 15)
    say(
        [
            line
            for line in rig.run("status", *rig.api(), quiet=True).stdout.splitlines()
            if line.startswith(("Not final", "south-h"))
        ]
    )
    say([line for line in (folder / "south-h.log").read_text().splitlines() if "refused" in line][-1:])
    rows = rig.final(start=start, end=start + 40, src_site="south", dst_site="ops", segment="wan")[0]
    total = rig.get("report", format="json", carrier="Blue", start=start + 45, end=start + 46)["total"]
    good = sum(map(whole, rows))
    return bool(done) and good == 40, (
        f"{int(time.time()) - start - 40} s after the outage, {good} of its 40 seconds are final, the spools "
        f"hold {rig.spooled()} "
        "batches, and the oldest unfinished second is "
        f"{int(time.time()) - rig.get('status')['oldest_unfinished']} s old"
        + ("" if done else f"; a carrier's total for later time is {total['state']}")
    )


main(test)
