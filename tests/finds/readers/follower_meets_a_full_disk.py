#!/usr/bin/python3 -B
# bug: witness-8, slow
"""P116: with --cursor-file a follower skips no row after a crash. `paths --follow --format jsonl >> FILE` fills its
disk and exits. Room is made, and the same command is run again. --control kills the follower in place of filling
its disk."""
import json
import time
from rig.fault_case import CONTROL, World, main, sh


def play(case):
    disk = case.dir / "reader"
    sh(f"mkdir {disk} && truncate -s 16M {disk}.img && mkfs.ext4 -q -m 0 -b 4096 {disk}.img")
    case.mount("reader")
    (case.out / "follower.out").symlink_to(disk / "rows.jsonl")
    words = [
        "paths",
        *case.relay(),
        "--segment",
        "wan",
        "--src-site",
        "east",
        "--follow",
        "--start",
        case.t0,
        "--cursor-file",
        case.out / "place",
        "--format",
        "jsonl",
    ]
    follower = case.spawn("follower", *words)
    case.until(6)
    follower.kill() if CONTROL else sh(
        f"for i in 1 2 3; do dd if=/dev/zero of={disk}/filler$i bs=4k; sync -f {disk}; done", False
    )
    follower.wait(30)
    sh(f"rm -f {disk}/filler*; sync -f {disk}")
    case.spawn("follower", *words)
    time.sleep(5)
    got, broken = set(), 0
    for line in (disk / "rows.jsonl").read_text().splitlines():
        try:
            got.add(json.loads(line)["time"])
        except ValueError:
            broken += 1
    owed = {row["time"] for row in case.rows("paths", segment="wan", src_site="east", start=case.t0, end=max(got) - 2)}
    return (
        owed <= got,
        f"{len(owed - got)} of {len(owed)} rows are on no line that can be read, and {broken} lines are not JSON",
    )


main(play, World(sites=["ops", "east"], rate=300))
