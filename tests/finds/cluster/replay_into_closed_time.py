#!/usr/bin/python3 -B
# bug: wheeler-1, slow
"""P40: a replay into time that is closed warns, and exits with 1.

Six collectors. A capture is replayed, and a reader asks for its minute. A later capture of that minute follows.
--control: three collectors.
"""

from rig.capture_replays import T0, replay, started, upkeep


def test(folder):
    rig = started(folder, *upkeep.mesh(["north", "ops"]), collectors=3 if upkeep.CONTROL else 6)
    assert replay(rig, 2, 8) == [0, 0]
    upkeep.wait_for(lambda: rig.final(start=T0, end=T0 + 60, step=60, segment="wan")[0], 30, "the minute")
    codes = replay(rig, 30, 40)
    warned = ["count in no row" in (folder / f"{name}.log").read_text() for name in rig.probes()]
    assert not upkeep.wait_for(lambda: sum(row["sent"] for row in rig.final(start=T0 + 30, end=T0 + 40)[0]), 4)
    return codes == [1, 1], f"the capture counts in no row; the probes exit with {codes}, and warn: {warned}"


upkeep.main(test)
