#!/usr/bin/python3 -B
# bug: witness-6, slow
"""P279, P6: an answer names what it cannot cover. east's uplink is cut, and its path has an outage meanwhile.
`sojourn incidents` is asked for that time 12 s after its end. --control cuts nothing."""
from rig.fault_case import CONTROL, World, main


def play(case):
    api = case.relay()
    pairs = [] if CONTROL else case.between(["east-blue"], case.collectors)
    ask = [*api, "--start", case.t0 + 4, "--end", case.t0 + 14, "--format", "jsonl"]
    case.until(3)
    case.cut(pairs)
    case.until(26)
    early, paths = case.command("incidents", *ask), case.command("flows", *ask)
    case.cut(pairs, False)
    case.final_through(28)
    late = case.command("incidents", *ask)
    if '"outage"' not in late.stdout:
        raise RuntimeError("no outage was ever listed")
    return bool(early.stdout or early.returncode), (
        f"`incidents` listed {len(early.stdout.splitlines())}, exited {early.returncode} and warned "
        f"{early.stderr!r}, while `flows` exited {paths.returncode}; later it lists "
        f"{len(late.stdout.splitlines())}"
    )


world = World(sites=["ops", "east", "west"], rate=300)
world.spells = [("east-blue", "ops-blue", 6, 6, 10000, 0)]
main(play, world)
