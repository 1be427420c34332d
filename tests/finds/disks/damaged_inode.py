#!/usr/bin/python3 -B
# bug: disks-5, slow
"""P17: a damaged disk catches up unasked, and "a damaged file costs what was in it". One bit of one file's inode is
flipped while its collector is off, so ext4 refuses that one file. --file GLOB chooses it. --control flips a bit of
its content."""
import re
import time
from rig.disk_case import CONTROL, brief, compare, main, option, sleep_until
from rig.disk_cluster import sh


def case(rig):
    rig.up()
    sleep_until(rig.t0 + 8)
    rig.kill("c1")
    path = sorted(rig.data("c1").glob(option("--file", "results/*/page_*")))[0].relative_to(rig.dir / "c1")
    image = rig.dir / "c1.img"
    sh(f"umount {rig.dir}/c1")
    size = int(re.search(r"Block size: +(\d+)", sh(f"dumpe2fs -h {image}").stdout)[1])
    block, offset = re.search(r"block (\d+), offset (\w+)", sh(f"debugfs -R 'imap {path}' {image}").stdout).groups()
    at = (
        int(sh(f"debugfs -R 'bmap {path} 0' {image}").stdout) * size + 20
        if CONTROL
        else int(block) * size + int(offset, 16) + 8
    )  # Its time of access.
    with open(image, "r+b") as file:
        file.seek(at)
        byte = file.read(1)[0]
        file.seek(at)
        file.write(bytes([byte ^ 16]))
    rig.mount("c1")
    for starts in range(1, 6):
        rig.start("c1")
        if rig.wait(lambda: rig.proc["c1"].poll() is not None or rig.settled(), 30) and rig.proc["c1"].poll() is None:
            time.sleep(5)
            kinds, named = compare(rig, "c1", rig.t0 + 2, int(time.time()) - 6)
            return list(kinds) == ["right"] and not named, f"c1 caught up at start {starts}, with rows {brief(kinds)}"
        rig.kill("c1")
    return False, "c1 failed 5 starts of 5: " + sh(f"tail -n1 {rig.out}/logs/c1.log").stdout.strip().replace(
        str(rig.dir), ""
    )


main(case, sites="hhh", rate=100, disk_mib=300)
