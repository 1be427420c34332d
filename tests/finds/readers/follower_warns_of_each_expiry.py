#!/usr/bin/python3 -B
# bug: witness-9, slow
"""P280, P116, P172: a follower is told whenever it passes expired rows. Seconds are kept for 10 s. `paths --follow`
is suspended twice, each time until rows that it has not had have expired. --control suspends it once."""
import json
import signal
import time
from rig.fault_case import CONTROL, World, main


def play(case):
    follower = case.spawn(
        "follower",
        "paths",
        *case.relay(),
        "--segment",
        "wan",
        "--src-site",
        "east",
        "--follow",
        "--start",
        case.t0,
        "--format",
        "jsonl",
    )

    def printed():
        return {json.loads(line)["time"] for line in (case.out / "follower.out").read_text().splitlines()}

    def warnings():
        return (case.out / "follower.err").read_text().count("expired")

    case.until(5)
    gaps = []
    for _ in range(1 if CONTROL else 2):
        follower.send_signal(signal.SIGSTOP)
        at, before = int(time.time()), warnings()

        def gone(c):
            return (
                (page := case.get(c, "paths", start=at + 3, end=at + 6))
                and not page["rows"]
                and "expired" in str(page["omissions"])
            )

        if not case.wait(lambda: all(map(gone, case.collectors)) or time.sleep(1), 700):
            raise RuntimeError("nothing expired")
        until = int(time.time()) - 5
        follower.send_signal(signal.SIGCONT)
        time.sleep(6)
        if max(printed(), default=0) < until:
            raise RuntimeError(
                f'the follower did not go on: exit status {follower.poll()}, {(case.out / "follower.err").read_text()}'
            )
        gaps.append((len(set(range(at, until)) - printed()), warnings() - before))
    return all(said or not passed for passed, said in gaps), "; ".join(
        f"it passed {passed} seconds with {said} warnings" for passed, said in gaps
    )


main(play, World(sites=["ops", "east"], rate=50), extra="[retention]\nflow_seconds_days = 0.00012\n")
