#!/usr/bin/python3 -B
# bug: wheeler-2, slow
"""P276: a `bad_clock` incident names the end with the poor clock, or no probe where two contradict each other.

North's edge is 5 ms late, and so contradicts north's hand-off, whose clock is right.
--control: the edge's clock is right, and is declared to be poor.
"""

from rig.capture_replays import T0, replay, started, upkeep


def test(folder):
    file, flows = upkeep.mesh(["north", "ops"])
    file["probe"].append(upkeep.probe("north-e", None, "edge"))
    late = 0 if upkeep.CONTROL else 5000
    if upkeep.CONTROL:
        file["probe"][-1]["clock"]["max_error_us"] = 400
    flows[0].hops = [upkeep.Hop("north-e", late), upkeep.Hop("north-h", 200), upkeep.Hop("ops-h", 12000)]
    flows[1].hops.append(upkeep.Hop("north-e", 12200 + late))
    rig = started(folder, file, flows)
    assert not any(replay(rig, 0, 30))
    upkeep.wait_for(lambda: len(rig.final(start=T0 + 29, end=T0 + 30)[0]) == 6, 30, "final rows")
    incidents = rig.get("incidents", start=T0, end=T0 + 30, kind="bad_clock")["incidents"]
    assert incidents
    return all("north-e" in one["summary"] for one in incidents), str([one["summary"] for one in incidents])


upkeep.main(test)
