#!/usr/bin/python3 -B
# bug: outlets-10, slow
"""P140, P151: an interrupted `restore` cannot be repeated if the last `backup` was cut short.

The backup's disk fills during its second run. `restore --dir` is killed as it reaches its second folder, and run again.
--control: the disk has room.
"""

import shutil
import subprocess

from rig.replayed_cluster import CONTROL, SOJOURN, T0, Traffic, main, network


def test(rig):
    text = network({"north": {"north-h": "Blue"}, "ops": {"ops-h": "Blue"}})
    rig.start(text, 3)
    traffic = Traffic()
    for tick in range(20 * 400):
        traffic.send(tick / 20, "north-h", "ops-h", "10.1.0.1", "10.2.0.1", port=7000 + tick % 20)
    disk = rig.folder / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=50m", "backups", disk], check=True)
    try:
        rig.play(traffic, 0, 100)
        assert rig.cli("backup", "--to", disk / "backup").returncode == 0
        rig.play(traffic, 200, 400)
        if not CONTROL:
            assert rig.cli("backup", "--to", rig.folder / "whole").returncode == 0
            needed = sum(file.stat().st_size for file in (rig.folder / "whole").rglob("*") if file.is_file())
            subprocess.run(["mount", "-o", f"remount,size={needed * 4 // 5}", disk], check=True)
        assert (rig.cli("backup", "--to", disk / "backup").returncode == 0) == CONTROL
        rig.stop()
        shutil.rmtree(rig.dir)
        first = rig.spawn([SOJOURN, "restore", "--from", disk / "backup", "--dir", rig.dir])
        while first.poll() is None:
            if (rig.dir / "data/collector-c2/restoring").exists():
                first.kill()
        assert first.returncode == -9, "the restore ended before it was killed"
        again = rig.cli("restore", "--from", disk / "backup")
    finally:
        subprocess.run(["umount", disk])
    filled = len(list(rig.dir.glob("data/collector-*/charter")))
    if filled == 3:
        rig.start(text, 3)
        assert len(rig.pages(start=T0, end=T0 + 100, segment="wan", state="final")[0]) == 100
    said = again.stderr.replace(str(rig.folder), "").strip().splitlines()[-1:]
    return filled < 3, f"the repeated restore exits {again.returncode} with {filled} of 3 folders filled: {said}"


main(test)
