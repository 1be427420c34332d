#!/usr/bin/env python3
"""`doctor` passes a probe's bundle that every collector refuses, since its key was replaced. --control replaces nothing."""
from rig import *


def test(folder):
    rig, old = Rig(folder), folder / "old"
    rig.launch()
    rig.stop("north-h")
    shutil.copytree(rig.secrets, old)
    if not CONTROL:
        (rig.secrets / "probe/north-h.key").unlink()
    rig.run("certs", "--config", rig.config, "--secrets", rig.secrets, must=True, quiet=True)
    rig.secrets = old
    doctor = rig.run("doctor", "--config", rig.config, "--name", "north-h", *rig.cluster())
    rig.start("north-h")
    works = rig.measures(15)
    say((folder / "north-h.log").read_text().splitlines()[-1])
    return (
        bool(works) == (doctor.returncode == 0),
        f"`doctor` exits {doctor.returncode}, and the probe {'reports' if works else 'is refused'}",
    )


main(test)
