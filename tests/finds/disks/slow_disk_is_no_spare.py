#!/usr/bin/python3 -B
# bug: stress-3, slow
"""The status must show when no failure is left to spare. Each sync of c1 takes 600 ms, by a preloaded library. The
status has no problem and one collector to spare, so the operator stops c2 for 45 s, as for an upgrade. All results
are then well over 10 s late, and the status still names no disk.

--control leaves c1's disk fast. Run it as root from the project's root."""
import os
import signal
import time

from rig.fault_case import CONTROL, World, main
from rig.fault_cluster import sh

SLOW = r"""
#include <sys/syscall.h>
#include <unistd.h>
static void wait(void) { if (!access(FLAG, F_OK)) usleep(600000); }
int fsync(int fd) { wait(); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { wait(); return syscall(SYS_fdatasync, fd); }
"""


def watch(case, seconds):
    """The worst lag, and each status."""
    began, worst, seen = time.time(), 0, []
    while time.time() < began + seconds:
        seen.append(case.get("c3", "status"))
        worst = max(worst, time.time() - seen[-1]["oldest_unfinished"] - 1)
        time.sleep(0.5)
    return worst, seen


def play(case):
    flag, library = case.dir / "slow", case.dir / "slow.so"
    (case.dir / "slow.c").write_text(SLOW)
    sh(f"""gcc -shared -fPIC -DFLAG='"{flag}"' -o {library} {case.dir}/slow.c""")
    case.kill("c1")
    os.environ["LD_PRELOAD"] = str(library)
    case.start("c1")
    del os.environ["LD_PRELOAD"]
    assert case.wait(case.settled, 30)
    case.final_through(5)
    if not CONTROL:
        flag.touch()
    alone, seen = watch(case, 30)
    calm = sum(status["margin"]["collectors"] == 1 and not status["problems"] for status in seen)
    said = f"results were up to {alone:.0f} s late, and {calm} of {len(seen)} looks had one to spare and no problem"
    if seen[-1]["margin"]["collectors"] < 1:
        return True, said
    case.kill("c2", signal.SIGTERM)
    worst, seen = watch(case, 45)
    named = sum(any("disk" in problem for problem in status["problems"]) for status in seen)
    causes = sorted({holdup["why"] for status in seen for holdup in status["holdups"]})
    return (
        worst < 10,
        f"{said}; without c2 they were {worst:.0f} s late, {named} looks named a disk's problem; {causes}",
    )


main(play, World(rate=100, flows=3))
