#!/usr/bin/python3 -B
# bug: witness-2, slow
"""P111, P116, P108: a watch's follower gets each of the watch's final rows, and its past is not given as no traffic.
An `apply` moves the watch from port 5001 to a port that is idle so far. --control applies only a new threshold."""
import json
import time
from rig.fault_case import CONTROL, World, main


def play(case):
    api = case.relay()
    case.spawn(
        "follower",
        "flows",
        *api,
        "--watch",
        "command",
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
    case.until(6)
    while time.time() % 60 > 42:  # The edit then waits at least 15 s for the next whole minute.
        time.sleep(0.5)
    at = int(time.time())
    said = case.apply(
        case.config.read_text().replace(
            *(("delay_ms = 40", "delay_ms = 41") if CONTROL else ("dst_port = 5001", "dst_port = 6001"))
        )
    )
    end = at + 12
    case.final_through(end - case.t0 + 3)
    ask = {"segment": "wan", "src_site": "east", "start": case.t0, "end": end}
    owed = case.rows("flows", dst_port=5001, **ask)
    line = [line for line in case.get("c1", "report", **ask)["lines"] if line["watch"]]
    if not owed or sum(line["sent"] for line in line) != sum(r["sent"] for r in owed):
        raise RuntimeError(f"the report does not count these rows as the watch's: {line}")

    def key(row):
        return (row["time"], row["flow"]["src_port"])

    got = {key(json.loads(text)) for text in (case.out / "follower.out").read_text().splitlines()}
    skipped = {key(row) for row in owed} - got
    past = case.get("c1", "flows", watch="command", **ask)
    warned = (case.out / "follower.err").read_text()
    return bool((not skipped or warned) and (len(past["rows"]) == len(owed) or past["unavailable"])), (
        f"apply at {at % 60} s past the minute said {(said.stdout + said.stderr).strip()!r}. The report "
        f"counts {len(owed)} rows as the watch's. The follower skipped {len(skipped)}, and warned {warned!r}. "
        f'/flows?watch gives {len(past["rows"])}, with unavailable {past["unavailable"]}'
    )


main(play, World(sites=["ops", "east"], rate=300))
