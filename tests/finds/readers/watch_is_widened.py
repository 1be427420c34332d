#!/usr/bin/python3 -B
# bug: gleaner-3, slow
"""A watch is widened from port 7000 to 7000-7001. `flows --watch` for earlier time has every row that it had, so it
must not fail as incomplete. --control changes only the watch's rate."""
import time

from rig.replayed_lane import ask, replayed
from rig.analyzed_taps import CONTROL, T0, network, run


def config(ports, one_in=1):
    return network(4, more=f'[[watch]]\nname = "w"\ndst_port = {ports}\none_in = {one_in}\n')


def main():
    question = "flows", "--watch", "w", "--start", T0 + 2, "--end", T0 + 15, "--format", "jsonl"
    with replayed(config(7000)) as folder:
        before = ask(folder, *question)
        assert before.stdout and not before.returncode, before.stderr
        (folder / "new.toml").write_text(config(7000, 2) if CONTROL else config('"7000-7001"'))
        applied = ask(folder, "apply", "--config", folder / "new.toml")
        assert not applied.returncode, applied.stderr
        time.sleep(3)
        after = ask(folder, *question)
    assert after.stdout == before.stdout
    return not after.returncode, f"the same rows, exit {after.returncode}: {after.stderr}"


run(main)
