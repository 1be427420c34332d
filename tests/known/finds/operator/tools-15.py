#!/usr/bin/env python3
"""After a restore from a backup with one damaged roll-up, no backup ever finishes again, and the network file is no longer saved.

The roll-up's seconds have expired. --control damages a block of seconds instead.
"""
from rig import *


def test(folder):
    rig, backup = Rig(folder, extra="[retention]\nflow_seconds_days = 0.0001\n"), folder / "backup"
    rig.launch()
    wait_for(
        lambda: all(any(rig.data(c).glob("results/*/expired.v1")) for c in rig.members), 400, "the first page to expire"
    )
    time.sleep(3)
    rig.order("backup", "--to", backup, must=True)
    minutes, seconds = rig.final(step=60, start=int(BEGAN) - 60)[0], rig.final()[0]
    file = next(backup.glob("results/*/" + ("page_257*" if CONTROL else "minutes_*")))
    content = bytearray(file.read_bytes())
    content[len(content) // 3] ^= 1
    file.write_bytes(content)
    rig.wipe(*rig.etcd, *rig.members)
    rig.restore(backup, *rig.members)
    rig.start(*rig.etcd, *rig.members)
    rig.order("recover", must=True)
    time.sleep(5)
    rig.order("recover", must=True)
    rig.measures(90, "rows after the restore")
    say("ready:", wait_for(rig.ready, 5), rig.problems())
    now, named = rig.final(step=60, start=int(BEGAN) - 60)
    say(f"{sum(row in now for row in minutes)} of {len(minutes)} minutes are back;", named)
    rig.audit({key(row): row for row in seconds})
    rig.apply(["north", "ops", "south"], must=True)
    codes = [
        rig.order("backup", "--to", *words).returncode for words in ([backup], [backup, "--reread"], [folder / "new"])
    ]
    rig.start("c4")
    added = rig.order("add-collector", rig.member("c4"), timeout=30)
    return (
        not any(codes) and not added.returncode,
        f"backups to the old folder, with --reread and to a new one exit {codes}; add-collector exits {added.returncode}",
    )


main(test)
