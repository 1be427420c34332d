#!/usr/bin/python3 -B
"""One machine's disk, with its collector's and its etcd member's folders, is put back from a 10 s old copy. Both programs are
started again, as often as they exit, and must be back within seconds. The member is one that does not lead etcd.
--control empties the folders instead."""

import json, time
from rig import sh
from show import CONTROL, main, until


def is_leader(rig, name):
    secrets = rig.dir / "secrets"
    done = sh(
        f"curl -s -m 3 --cacert {secrets}/etcd-ca.pem --cert {secrets}/etcd/{name}.pem --key {secrets}/etcd/{name}.key "
        f"-d '{{}}' https://{rig.ip[name]}:2379/v3/maintenance/status"
    )
    status = json.loads(done.stdout)
    return status["leader"] == status["header"]["member_id"]


def test(rig):
    until(rig, 3)
    restored, _ = (e for e in rig.etcd if not is_leader(rig, e))
    machine = [restored, "c" + restored[1:]]
    for name in machine:
        rig.snapshot(name)
    until(rig, 13)
    for name in machine:
        rig.kill(name)
        rig.wipe(name) if CONTROL else rig.put_back(name)
        rig.start(name)
    exits = 0

    def keep_running(seconds):
        nonlocal exits
        for _ in range(seconds):
            time.sleep(1)
            if rig.proc[restored].poll() is not None:
                exits += 1
                rig.start(restored)

    keep_running(30)
    print(*[x for x in open(rig.out / "logs" / f"{restored}.log") if x.startswith("panic")][:1], end="")
    problems = rig.get("c1", "status")["problems"]
    return (
        exits > 2,
        f"the restored etcd member exited {exits} times in 30 s, and the status listed the problems {problems}",
    )


main(test, sites="hhh", rate=300)
