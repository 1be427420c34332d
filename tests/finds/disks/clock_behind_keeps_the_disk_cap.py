#!/usr/bin/python3 -B
# bug: cellar-2, slow
"""P27, P80: the cluster once had a small disk_cap_gib, which `apply` lifted. A collector later starts with its
clock behind that apply, and is then put right. Final rows must stay. --control restarts it with the right clock.
--collectors N (all get the wrong clock, unless --only-c1)."""
import os
import signal
import sys
import time
from rig import disk_cluster as rigs

from rig.disk_case import CONTROL, apply, main, option, rows, say
from rig.disk_cluster import sh

os.environ.update(SPEED="40", SPAN="1500")


def case(rig):
    sh(f"gcc -shared -fPIC -o {rig.dir}/behind.so {rigs.HERE}/clock_behind.c")
    probes = rig.probes
    rig.up(age=7200)
    assert rig.wait(lambda: rows(rig, "c1", start=rig.t0, end=rig.t0 + 9, state="final")[0], 60)
    say(apply(rig, rig.config.read_text().replace("disk_cap_gib = 0.001", "disk_cap_gib = 100")))

    def packs():
        return [len(list(rig.data(c).glob("results/*/seconds_*"))) for c in rig.collectors]

    end = rig.t0 + 1100
    assert rig.wait(
        lambda: ((rig.get("c1", "status") or {}).get("oldest_unfinished") or 0) in range(end, end + 3000)
        and min(packs()),
        150,
    ), packs()
    for p in probes:
        rig.kill(p, signal.SIGTERM)

    def final():
        return rows(rig, "c1", start=rig.t0 + 2, end=end, state="final", limit=10000)[0]

    before, had = final(), packs()
    say(sh(f"du -sk {rig.data('c1')}/results").stdout)
    wrong = ["c1"] if "--only-c1" in sys.argv else rig.collectors
    stopped = wrong if "--peers-run" in sys.argv else rig.collectors
    for c in stopped:
        rig.kill(c)
    if not CONTROL:
        os.environ.update(LD_PRELOAD=f"{rig.dir}/behind.so")
    for c in wrong:
        rig.start(c)
    os.environ.pop("LD_PRELOAD", None)
    time.sleep(8)
    for c in wrong:
        rig.kill(c)
    during = packs()
    for c in stopped:
        rig.start(c)
    assert rig.wait(rig.settled, 40)
    time.sleep(8)
    after = final()
    return (
        after == before and all(a >= b for a, b in zip(packs(), had)),
        f"{len(after)} of {len(before)} final rows are left; packs {had}, {during}, {packs()}; "
        f"{rig.get('c1', 'status')['margin']}",
    )


main(
    case,
    sites="hh",
    rate=400,
    flows=200,
    disk_mib=3000,
    collectors=option("--collectors", 1),
    extra="[retention]\ndisk_cap_gib = 0.001\n",
)
