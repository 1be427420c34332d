#!/usr/bin/python3 -B
# bug: disks-3, slow
"""P17, P230, P16: one zone's damaged disk, "with its etcd member", must cost only time. Three zones each have a
collector and an etcd member. One zone loses power, and comes back with one bit flipped in its member's database.
The other two members are sound. --control flips nothing.
--mend then empties that member, as the runbook says. --recover follows the status' advice instead. The bit is in a
busy shard's height, or with --idle in an idle one's hash."""
import re
import time
import sys

from rig.disk_case import CONTROL, brief, compare, key_of, main, rows, say, sleep_until
from rig.disk_cluster import SOJOURN, sh


def case(rig):
    rig.up()
    sleep_until(rig.t0 + 8)
    before = {key_of(row): row for row in rows(rig, "c2", start=rig.t0, state="final")[0]}
    rig.power_off("c1", "e1")
    path = next(rig.data("e1").rglob("db"))
    data, places = bytearray(path.read_bytes()), {}
    for found in re.finditer(
        rb"sojourn/state/shard/(\d\d)\x10.{1,12}?\x2a.\x01", data, re.S
    ):  # A height and a hash follow.
        places.setdefault(int(found[1]), []).append(found.end())
    height, shard = (min if "--idle" in sys.argv else max)(
        (max(data[at] for at in all), shard) for shard, all in places.items()
    )
    for at in [] if CONTROL else places[shard]:
        if data[at] >= height - 1:  # Free pages hold stale copies of the one record.
            data[at + (20 if "--idle" in sys.argv else 0)] ^= 64
    path.write_bytes(data)
    rig.start("e1")
    time.sleep(3)
    rig.start("c1")
    time.sleep(10)
    if "--mend" in sys.argv:
        rig.kill("e1")
        rig.wipe("e1")
        rig.start("e1")
    for _ in range(3 * ("--recover" in sys.argv)):
        done = sh(f"timeout 30 {SOJOURN} recover {rig.admin}", False)
        say("recover:", done.returncode, done.stdout.strip(), done.stderr.strip())
        time.sleep(4)
    time.sleep(30)
    end, status = int(time.time()) - 10, rig.get("c2", "status")
    say(status["problems"], status["margin"])
    kinds, named = compare(rig, "c2", rig.t0 + 2, end)
    after = {key_of(row): row for row in rows(rig, "c2", start=rig.t0, state="final")[0]}
    gone = sum(after.get(key) != row for key, row in before.items())
    return (
        list(kinds) == ["right"] and not gone,
        f"rows over 10 s old: {brief(kinds)}; {gone} of {len(before)} earlier final rows gone or changed; "
        f"unavailable {named}",
    )


main(case, sites="hhhh", rate=200, zones="abc", disk_mib=300)
