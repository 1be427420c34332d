#!/usr/bin/python3 -B
# bug: drayman-2, slow
"""P42, P238: ICMP errors in a tunnel to a probe at level 1 hide real loss, on a path between two other probes too.

A tunnel from b to d carries 400 packets a second, and one in 16 is an ICMP error. d's probe stays on 0.7.0
($RELEASE_0_7), by `raise-level --leave-probes`. Every path loses 5%, and no tap misses a frame.
--cut: d's probe is upgraded too, and is cut off for 20 s just as the level is raised.
--control: the tunnel carries UDP alone.
"""

import sys
import time

from rig.levels import Errors, totals, upgraded, upkeep

CUT = "--cut" in sys.argv


def test(folder):
    file, flows = upkeep.mesh(["a", "b", "d"])
    file["sampling"]["one_in"] = 16
    for flow in flows:
        flow.rate, flow.reach = 200, lambda second, n: 1 if n % 20 == 7 else None
    like = next(flow for flow in flows if flow.path == ("b", "d"))
    tunnel = Errors(like, 400, share=0 if upkeep.CONTROL else 16, in_gre=True)
    rig = upgraded(folder, file, flows + [tunnel], [] if CUT else ["d-h"])
    time.sleep(3)
    rig.cut_off(*["d-h"] * CUT)
    rig.order("raise-level", *["--leave-probes"] * (not CUT), must=True)
    start = int(time.time())
    time.sleep(20)
    rig.cut_off()
    seen = {
        f"{src} -> {dst}": totals(rig, start, start + 20, src_site=src, dst_site=dst, proto="udp")
        for src, dst in ("ab", "db", "bd")
    }
    return not any(path["unknown"] for path in seen.values()), f"UDP outside the tunnel: {seen}"


upkeep.main(test)
