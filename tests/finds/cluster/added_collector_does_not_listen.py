#!/usr/bin/python3 -B
# bug: upkeep-9, slow
"""`add-collector` gives two members new addresses, one after the other, before either has been restarted there.

The second is run only if the first succeeds. --control: each is restarted at its new address first.
"""
import signal
import time

from rig.live_cluster import CONTROL, Rig, main, mesh, say, toml


def test(folder):
    file, flows = mesh(["north", "ops"])
    rig = Rig(folder, file, flows)
    file["collector"] = [{"name": c, "address": rig.member(c).split("=")[1]} for c in rig.members]
    rig.config.write_text(toml(file))
    rig.launch()
    succeeded = 0
    for name, port in (("c2", 7702), ("c3", 7703)):
        rig.ports[name] = port
        if CONTROL:
            rig.stop(name, how=signal.SIGTERM)
            rig.start(name)
        if rig.order("add-collector", rig.member(name), timeout=20).returncode:
            break
        succeeded += 1
    time.sleep(2)
    measures = rig.measures(30)
    say(rig.problems())
    return (
        bool(measures),
        f"{succeeded} of 2 commands succeeded, and {'new seconds' if measures else 'no second in 30 s'} turned final",
    )


main(test)
