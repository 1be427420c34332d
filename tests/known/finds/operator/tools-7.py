#!/usr/bin/env python3
"""A drill restores the backup beside the real cluster, and `backup` is run once on the drill's copy, to the usual folder.

The real cluster measures throughout, and its own backups follow. --control gives the drill's backup a folder of its own.
"""
from rig import *


def test(folder):
    rig, backup, drill, rows = Rig(folder), folder / "backup", folder / "drill", folder / "rows.jsonl"
    rig.launch()
    rig.order("backup", "--to", backup, must=True)
    rig.run("restore", "--from", backup, "--dir", drill, must=True)
    rig.spawn("up", [SOJOURN, "up", "--config", rig.config, "--dir", drill])
    wait_for((drill / "cluster.json").exists, 120, "the drill")
    taken = rig.run("backup", "--dir", drill, "--to", folder / "other" if CONTROL else backup)
    rig.stop("up", how=signal.SIGTERM)
    time.sleep(10)
    saved = rig.final()[0]
    rows.write_text("".join(json.dumps(row, separators=(",", ":")) + "\n" for row in saved))
    later = [rig.order("backup", "--to", backup, *more).returncode for more in ([], ["--reread"])]
    verified = rig.run("verify", rows, "--backup", backup, quiet=True)
    return later == [0, 0] and verified.returncode == 0, (
        f"the drill's backup exits {taken.returncode}; the real cluster's next two exit {later}, and `verify --backup` {verified.returncode}"
    )


main(test)
