#!/usr/bin/python3 -B
# bug: falconer-5, slow
"""P238, P152: a network file that 0.7.0 ($RELEASE_0_7) put in force keeps every upgraded collector from starting.

The file has three quotes in a comment, and 340 subnets with a ticket in brackets after each. It is no longer the newest
version, and no process is given it.
--control: the comment has no quotes.
"""

import os
import signal

from rig.claims import upkeep


def test(folder):
    rig = upkeep.Rig(folder, *upkeep.mesh(["north", "ops"]), binary=os.environ["RELEASE_0_7"])
    rig.launch()
    subnet = """    "172.{}.{}.0/24",\n    # 192.0.2.1 routes it [CHG-{}]\n"""
    subnets = "".join(subnet.format(16 + n // 256, n % 256, n) for n in range(340))
    note = "# Made from the address plan.\n" if upkeep.CONTROL else "# Made from the '''address plan'''.\n"
    (former := folder / "former.toml").write_text(note + upkeep.toml(rig.file).replace('["10.1', f'[\n{subnets}"10.1'))
    rig.order("apply", "--config", former, must=True)
    rig.measures(30, "rows under that file")
    rig.apply(must=True)
    rig.measures(30, "rows under the plain file")
    rig.stop("c1", how=signal.SIGTERM)
    rig.start("c1", binary=upkeep.SOJOURN)
    upkeep.wait_for(lambda: rig.running["c1"].poll() is not None or rig.ready("c1"), 30)
    is_ready = upkeep.wait_for(lambda: rig.ready("c1"), 2)
    return bool(is_ready), f"c1 logs {(folder / 'c1.log').read_text().splitlines()[-1]!r}"


upkeep.main(test)
