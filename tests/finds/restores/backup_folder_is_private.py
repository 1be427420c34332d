#!/usr/bin/python3 -B
# bug: roles-3
"""`backup --to` an empty folder that exists, as its help suggests. The control lets it make the folder."""
import os

from rig.live_cluster import CONTROL, Rig, main, mesh


def test(folder):
    os.umask(0o022)
    rig = Rig(folder, *mesh(["a", "b"]), bundles=True)
    rig.launch()
    backup = folder / "backup"
    if not CONTROL:
        backup.mkdir()
    rig.order("backup", "--to", backup, must=True)
    files = [file for file in backup.rglob("*") if file.is_file()]

    def on_the_way(file):
        return [p for p in file.parents if p == backup or backup in p.parents]

    readable = [
        file
        for file in files
        if any(
            file.stat().st_mode & 4 << shift and all(p.stat().st_mode & 1 << shift for p in on_the_way(file))
            for shift in (0, 3)
        )
    ]
    return bool(files) and not readable, (
        f"the folder has mode {backup.stat().st_mode & 0o777:o}, and {len(readable)} of "
        f"{len(files)} files can be read by the group or by others"
    )


main(test)
