#!/usr/bin/python3 -B
# bug: tanner-4, slow
"""Of four collectors, c1 loses its links to c2 and c3. Every shard still has two replicas that reach each other.

--control: c1 loses its link to c4 too.
"""

import subprocess
import time

from rig.old_programs import upkeep


def cut_links(rig, one, others):
    rules = "".join(
        f"meta skgid {rig.group(a)} tcp dport {rig.member(b).split(':')[1]} reject with tcp reset; "
        for other in others
        for a, b in ((one, other), (other, one))
    )
    table = f"table inet links {{ chain out {{ type filter hook output priority 0; {rules}}}; }}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


def test(folder):
    rig = upkeep.Rig(folder, *upkeep.mesh(["north", "ops", "south", "east"]), collectors=4)
    rig.launch()
    cut_links(rig, "c1", ["c2", "c3"] + ["c4"] * upkeep.CONTROL)
    time.sleep(15)
    rig.measures(30, "rows beside the cut", at="c4")
    status = rig.get("status", "c4")
    stopped = [problem for problem in status["problems"] if "too few" in problem]
    spare = status["margin"]["collectors"]
    return spare >= 0 and not stopped, f"every path turns final, and c4 gives {spare} to spare; {stopped}"


upkeep.main(test)
