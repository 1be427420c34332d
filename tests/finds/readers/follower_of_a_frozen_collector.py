#!/usr/bin/python3 -B
# bug: witness-7, slow
"""P116: `--follow` prints each row as it turns final, and moves on when a collector does not answer. `paths
--follow --cursor-file` starts while the first of its three collectors is frozen. --control freezes it 4 s after the
start."""
import json
import time
from rig.fault_case import CONTROL, World, main


def play(case):
    api = case.relay()
    case.until(3)
    CONTROL or case.pause("c1")
    began = int(time.time())
    case.spawn(
        "follower",
        "paths",
        *api,
        "--segment",
        "wan",
        "--src-site",
        "east",
        "--follow",
        "--cursor-file",
        case.out / "place",
        "--format",
        "jsonl",
    )
    time.sleep(4)
    case.pause("c1")

    def printed():
        return {json.loads(line)["time"] for line in (case.out / "follower.out").read_text().splitlines()}

    if not case.wait(lambda: max(printed(), default=0) > began + 10, 70):
        raise RuntimeError("the follower printed nothing")
    took = time.time() - began
    time.sleep(2)
    got = printed()
    owed = {
        row["time"]
        for row in case.rows(
            "paths", "c2", segment="wan", src_site="east", state="final", start=began + 1, end=max(got)
        )
    }
    return (
        owed <= got,
        f"it went on after {took:.0f} s, and skipped {len(owed - got)} of the {len(owed)} seconds since it started",
    )


main(play, World(sites=["ops", "east"], rate=300))
