#!/usr/bin/python3 -B
# bug: stress-5, slow
"""With no cap set, old results must give way before a disk fills. The default cap is 80% of all the collector's space,
and leaves nothing aside for input. Here the last 20 s of input take over a fifth of a small disk, with no fault.
The cap is never reached, nothing expires, the disks fill, and nothing turns final any more.

--control sets `disk_cap_gib` to a quarter of the disk. This takes up to 6 minutes.
Run it as root from the project's root."""
import time

from rig.fault_case import CONTROL, World, main


def play(case):
    worst, began = 0, None
    while worst < 45 and time.time() < case.t0 + 330:
        time.sleep(2)
        status = case.get("c1", "status")
        lag = time.time() - (status["oldest_unfinished"] or 0)
        began = began or lag < 5
        worst = max(worst, lag) if began else 0
    assert began, "nothing turned final"
    own = status["collectors"][0]
    kinds = {one["kind"] for one in case.get("c1", "paths", start=case.t0, end=case.t0 + 60)["omissions"]}
    assert worst > 10 or "expired" in kinds, "the disks did not fill"
    sizes = ", ".join(f"{what} {own[what + '_bytes'] >> 20} MiB" for what in ("input", "result", "free"))
    return worst < 45, (
        f"after {time.time() - case.t0:.0f} s: {sizes}; the first seconds have {'' if 'expired' in kinds else 'not '}"
        f"expired; results were up to {worst:.0f} s late; {status['problems'][:1]}"
    )


world = World(sites=["ops", "s0", "s1"], rate=5000, flows=5000)
main(play, world, disk_mib=80, extra="[retention]\ndisk_cap_gib = 0.017\n" * CONTROL)
