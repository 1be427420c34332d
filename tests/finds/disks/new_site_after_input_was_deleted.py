#!/usr/bin/python3 -B
# bug: disks-2, slow
"""P3, P8, P30, P141: a cluster of six collectors in three zones measures two sites. More sites are added by the
runbook. Nothing fails. The loss wait is 10 s, so that it always shows; --loss-wait MS sets another. --control has
three collectors."""
import re
import time
from rig.disk_case import CONTROL, apply, main, option, rows, say, sleep_until


def case(rig):
    whole, later = rig.config.read_text(), [p for p in rig.probes if p[:2] not in ("s0", "s1")]
    rig.config.write_text(
        "".join(table for table in re.split(r"(?m)^(?=\[\[)", whole) if not re.search(r'name = "s[2-9]', table))
    )
    everyone, rig.probes = rig.probes, [p for p in rig.probes if p not in later]
    rig.up()
    sleep_until(rig.t0 + option("--at", 20.0))
    rig.probes = everyone
    say(apply(rig, whole))
    for name in later:
        rig.start(name)
    added = int(time.time())
    finished = rig.wait(
        lambda: time.time() > added + 20
        and ((rig.get("c1", "status") or {}).get("oldest_unfinished") or 0) > added + 10,
        option("--wait", 60),
    )
    status = rig.get("c1", "status")
    found, named = rows(rig, "c1", start=rig.t0, end=added + 10)
    waiting = [row for row in found if row["state"] != "final"]
    say(status["holdups"], status["problems"], named, [(p["name"], p.get("state")) for p in status["probes"]])
    return finished and bool(found) and not waiting, (
        f"{int(time.time()) - added} s after the apply, {len(waiting)} of {len(found)} rows of its time are "
        "provisional; "
        f"the oldest unfinished second is {status['oldest_unfinished'] - added} s from it; waiting for "
        f"{sorted({p for row in waiting for p in row['waiting_for']})}"
    )


main(
    case,
    sites=option("--sites", "hhhh"),
    rate=200,
    collectors=3 if CONTROL else 6,
    zones="abcabc",
    disk_mib=300,
    extra=f"[matching]\nloss_wait_ms = {option('--loss-wait', 10000)}\n",
)
