#!/usr/bin/python3 -B
# bug: drayman-1, slow
"""P1, P238: `raise-level` makes delivered packets lost, if they are ICMP errors in a GRE tunnel between two sites.

0.7.0 ($RELEASE_0_7) founds the cluster. All is upgraded, and the level is raised. No packet is lost.
Each path also has ICMP errors outside its tunnel.
It shows in about two raises of three, so up to five clusters are tried.
--control: the tunnels carry UDP alone.
"""

import time

from rig.levels import Errors, totals, upgraded, upkeep


def attempt(folder):
    folder.mkdir()
    file, flows = upkeep.mesh(["a", "b", "c", "d", "e", "f"])
    for number, flow in enumerate(flows):
        flow.reach, flow.hops[1] = lambda second, n: None, flow.hops[1]._replace(us=60_000 + 10_000 * number)
    tunnels = [Errors(flow, 10, share=0 if upkeep.CONTROL else 4, in_gre=True) for flow in flows]
    rig = upgraded(folder, file, flows + tunnels + [Errors(flow, 40) for flow in flows])
    time.sleep(8)
    start = int(time.time()) - 3
    rig.order("raise-level", must=True)
    seen = totals(rig, start, start + 8)
    rig.stop(*rig.running)
    return seen


def test(folder):
    for number in range(1 if upkeep.CONTROL else 5):
        if (seen := attempt(folder / str(number)))["lost"]:
            break
    return seen["lost"] == 0, f"nothing was lost, and the final rows around the raise have {seen}"


upkeep.main(test)
