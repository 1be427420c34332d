#!/usr/bin/python3 -B
# bug: delays-16, slow
"""The edge at ops borrows the source of ops-red, whose uplink is cut for 12 s. Meanwhile the status calls its paths
degraded and blames the edge's clock, which is steady. No final row is degraded.
--control: nothing is cut."""
from rig.clocked_wan import CONTROL, Net, main, timed


def body():
    n = Net(
        {"north": [], "ops": []},
        "north-red north-blue ops-red ops-blue ops-edge north-edge",
        {"ops-edge": "none"},
        default="file",
        seconds=35,
    )
    n.ms["north-blue", "ops-blue"] = 35
    way = "north-edge north-red ops-red ops-edge"
    n.both_ways(way)
    n.flow(way.replace("red", "blue"), 1)
    n.start()
    n.until(12)
    n.cut(*[] if CONTROL else ["ops-red"])
    blame = []
    for t in range(13, 25):
        n.until(t)
        n.lines("paths")  # As an open console does.
        blame += [line for line in n.sj("status").splitlines() if line.startswith("Degraded") and "ops-edge" in line][
            :1
        ]
    print(*blame[-1:], sep="\n")
    n.cut()
    n.until(36)
    delays = timed(r for r in n.final_rows() if 3 <= r["time"] - n.t0 < 30)
    degraded = sum(d["degraded"] for d in delays)
    return (
        blame and not degraded or len(delays) < 100,
        f"the status blamed the clock of ops-edge in {len(blame)} of 12 looks; {degraded} of {len(delays)} "
        "final rows are degraded",
    )


main(body)
