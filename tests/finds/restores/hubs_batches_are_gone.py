#!/usr/bin/python3 -B
# bug: upkeep-5, slow
"""Two spokes' uplinks are down when the cluster is lost, and their hub's is not. It is restored by the runbook.

--control: the hub's uplink is down too.
"""
import time

from rig.live_cluster import CONTROL, Flow, Rig, main, probe, say, site, wait_for


def test(folder):
    file = {
        "sampling": {"one_in": 1},
        "site": [site("north", 1, via=["hub"]), site("hub", 2), site("ops", 3)],
        "probe": [probe("north-h", "Red"), probe("hub-r", "Red"), probe("hub-b", "Blue"), probe("ops-h", "Blue")],
    }
    taps, times = ["north-h", "hub-r", "hub-b", "ops-h"], [0, 12000, 12500, 24000]
    flows = [
        Flow("north", "ops", "10.1.0.1", "10.3.0.1", 7000, zip(taps, times)),
        Flow("ops", "north", "10.3.0.1", "10.1.0.1", 7000, zip(taps[::-1], times)),
    ]
    rig = Rig(folder, file, flows)
    rig.launch()
    time.sleep(3)
    rig.order("backup", "--to", folder / "backup", must=True)
    rig.cut_off(*(taps if CONTROL else ["north-h", "ops-h"]))
    start = int(time.time())
    time.sleep(40)
    rig.wipe(*rig.members, *rig.etcd)
    rig.cut_off()
    rig.restore(folder / "backup", *rig.members, must=True, quiet=True)
    rig.start(*rig.etcd, *rig.members)
    rig.order("recover", "--config", rig.config, must=True)
    live = rig.measures(60, "rows after the restore")

    def finished():
        return (rig.get("status")["oldest_unfinished"] or live) >= live

    if not wait_for(finished, 40):
        rig.order("recover", "--config", rig.config)
    done = wait_for(finished, 30)
    say(
        [line for line in rig.run("status", *rig.api(), quiet=True).stdout.splitlines() if line.startswith("Not final")]
    )
    seconds = {
        segment: {r["time"] for r in rig.final(start=start + 6, end=live, src_site="north", segment=segment)[0]}
        for segment in ("wan", "leg")
    }
    if not seconds["wan"]:
        raise RuntimeError("no spooled second was measured")
    waiting = len(seconds["wan"] - seconds["leg"])
    held = rig.spooled()
    return bool(done), (
        f"{int(time.time()) - live} s after measuring resumed, the legs of {waiting} of {len(seconds['wan'])} "
        f"spooled seconds are not final, and the spools hold {held} batches"
    )


main(test)
