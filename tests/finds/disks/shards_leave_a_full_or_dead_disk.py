#!/usr/bin/python3 -B
# bug: disks-6, slow
"""P17, P22: one collector's disk is full or has failed, and the process runs on. The operator replaces that
collector, which "may be alive or dead".
--dead: its file system has shut down instead. --add: a collector is added, which is the runbook's remedy for a full
disk.
--away: of six collectors in three zones, one in the other trio dies instead, and its shards should move unasked.
--control: the disk is sound."""
import fcntl
import os
import struct
import time
import subprocess
import sys

from rig.disk_case import CONTROL, main, sleep_until
from rig.disk_cluster import SOJOURN, sh

AWAY = "--away" in sys.argv


def case(rig):
    rig.up()
    sleep_until(rig.t0 + 4)
    if "--dead" in sys.argv and not CONTROL:
        fcntl.ioctl(os.open(rig.dir / "c1", os.O_RDONLY), 0x8004587D, struct.pack("I", 2))  # EXT4_IOC_SHUTDOWN
    elif not CONTROL:
        rig.fill_disk("c1")
        rig.taps["filler"] = subprocess.Popen(
            f"while :; do cat /dev/zero >> {rig.dir}/c1/more; sleep 0.1; done 2> /dev/null", shell=True
        )
    time.sleep(5)
    began = time.time()

    def held():
        return {c["name"]: c["shards_held"] for c in rig.get("c2", "status")["collectors"]}

    if AWAY:
        rig.kill("c5")
        moved, said = rig.wait(lambda: held()["c5"] == 0, 120), "c5 died"
    else:
        rig.start("c4")
        order = "add-collector" if "--add" in sys.argv else "replace-collector c1"
        done = sh(f"timeout 75 {SOJOURN} {order} c4={rig.ip['c4']}:7441 {rig.admin}", False)
        moved, said = (
            held().get("c4", 0) >= (1 if "--add" in sys.argv else 48),
            f"{order} gave {done.returncode} and {(done.stdout + done.stderr).strip().splitlines()[-1:]}",
        )
    return (
        moved,
        f"{said}; after {time.time() - began:.0f} s the shards held are {held()}, with "
        f"{rig.get('c2', 'status')['margin']['collectors']} failures to spare",
    )


main(case, sites="hhh", rate=100, disk_mib=200, **({"collectors": 6, "zones": "abcabc"} if AWAY else {"spare": 1}))
