#!/usr/bin/python3 -B
# bug: witness-10, slow
"""P118, P269: `verify` proves true rows and reports, and names only lines that differ.
It is given three collectors, of which the first is cut off from the others. --control cuts nothing."""
from rig.fault_case import CONTROL, World, main


def play(case):
    api, window = case.relay(), ["--start", case.t0 + 3, "--end", case.t0 + 6]
    case.until(2)
    case.cut([] if CONTROL else case.between(["c1"], case.collectors + case.etcd))
    case.until(13)
    said = []
    for words in (["paths", "--format", "jsonl"], ["report"]):
        (case.out / "claim").write_text(case.command(*words, *window, *api[2:]).stdout)
        if case.command("verify", case.out / "claim", *api[2:]).returncode:
            raise RuntimeError("the healthy collectors do not prove it")
        said.append(case.command("verify", case.out / "claim", *api))
    return not any("do not match" in one.stderr for one in said), "; ".join(
        f"exit {one.returncode}: {one.stdout.splitlines()[0]!r} {one.stderr.strip()}" for one in said
    )


main(play, World(sites=["ops", "east"], rate=300))
