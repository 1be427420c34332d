#!/usr/bin/python3 -B
# bug: cellar-1, slow
"""P23, P8: a file that is not Sojourn's lies in each collector's data folder from before its start (a ballast
file), and is removed, as the runbook's "A disk is full" says of other files. One probe's uplink is down meanwhile.
--control leaves it. --collectors N. --etcd-down: etcd is down meanwhile."""
import time
import sys
from rig.disk_case import CONTROL, brief, compare, main, option, say, sleep_until
from rig.disk_cluster import SOJOURN, sh


def case(rig):
    for c in rig.collectors:
        rig.data(c).mkdir()
        (rig.data(c) / "ballast").write_bytes(bytes(1 << 20))
    rig.up()
    sleep_until(rig.t0 + 6)
    pairs = rig.between(["s0-h1"], rig.collectors)
    rig.cut(pairs)
    down = rig.etcd if "--etcd-down" in sys.argv else []
    if "--one-down" in sys.argv:
        rig.kill("c3")
    for e in down:
        rig.kill(e)
    time.sleep(6)
    for c in [] if CONTROL else rig.collectors[: option("--on", 3)]:
        (rig.data(c) / "ballast").unlink()
    time.sleep(12)
    behind = time.time() - rig.acknowledged_through("s1-h1")
    for e in down:
        rig.start(e)
    rig.cut(pairs, False)
    end = int(time.time())
    rig.wait(lambda: ((rig.get("c1", "status") or {}).get("oldest_unfinished") or 0) > end, 30)
    status = rig.get("c1", "status")
    say(status["problems"], status["holdups"], status["margin"])
    kinds, named = compare(rig, "c1", rig.t0 + 2, end)
    if "--one-down" in sys.argv:
        rig.start("c4")
        done = sh(f"timeout 35 {SOJOURN} replace-collector c3 c4={rig.ip['c4']}:7441 {rig.admin}", False)
        say("replace-collector:", done.returncode, done.stdout, done.stderr, rig.get("c1", "status")["problems"])
    restarts = sum((rig.out / "logs" / f"{c}.log").read_text().count("has vanished") for c in rig.collectors)
    return (
        list(kinds) == ["right"] and not named and not restarts,
        f"{restarts} restarts; acknowledgements were {behind:.0f} s behind; {brief(kinds)}; {named}",
    )


main(case, sites="hhh", rate=100, disk_mib=400, spare=1, collectors=option("--collectors", 3))
