#!/usr/bin/python3 -B
# bug: warden-9, slow
"""The collector that carries out `recover` restarts just after it has written the lost results off.

--control: it does not restart.
"""
import time

from rig.restores_and_edits import lose_and_restore
from rig.live_cluster import CONTROL, Rig, SOJOURN, main, mesh, wait_for


def test(folder):
    rig = Rig(folder, *mesh(["north", "ops"]))
    rig.launch()
    rig.order("backup", "--to", folder / "backup", must=True)
    time.sleep(6)
    lose_and_restore(rig, folder / "backup")
    time.sleep(4)
    run = rig.spawn(
        "recover",
        [
            SOJOURN,
            "recover",
            "--config",
            rig.config,
            "--secrets",
            rig.secrets,
            *rig.options("--collector", rig.members),
        ],
    )
    doer = wait_for(
        lambda: next((c for c in rig.members if "are gone" in (folder / f"{c}.log").read_text()), None),
        60,
        "the write-off",
    )
    if not CONTROL:
        rig.stop(doer)
        rig.start(doer)
    code, said = run.wait(90), (folder / "recover.log").read_text()
    wait_for(lambda: any("lost" in text for text in rig.final()[1]), 30, "a hole")
    return bool(code) or "are gone" in said, f"results are lost; `recover` exits {code} with: {said.splitlines()[-1]}"


main(test)
