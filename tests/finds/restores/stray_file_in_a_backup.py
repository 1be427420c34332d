#!/usr/bin/python3 -B
# bug: falconer-6, slow
"""P151: one stray file makes a sound backup fail to restore, as "written by a later release".

macOS leaves `._NAME` beside the files of a folder that it packs with tar, or copies to a share or a FAT disk.
--control: the stray file is `.DS_Store`.
"""

from rig.restore_steps import backed_up, upkeep


def test(folder):
    rig, _ = backed_up(folder)
    version = next((folder / "backup/results").glob("version.*"))
    stray = version.with_name(".DS_Store" if upkeep.CONTROL else f"._{version.name}")
    stray.write_bytes(bytes.fromhex("0005160700020000") + b"Mac OS X".ljust(16) + bytes(4072))
    rig.wipe("c1")
    (done,) = rig.restore(folder / "backup", "c1")
    return done.returncode == 0, f"restore says {done.stdout.replace(str(folder), '').strip()!r}"


upkeep.main(test)
