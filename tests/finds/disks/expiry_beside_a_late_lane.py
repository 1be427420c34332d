#!/usr/bin/python3 -B
# bug: courier-11, slow
"""P172: seconds stay for their retention, counted from when they turned final.

Two lanes share a shard. One's seconds have expired by the time that the other's late probes deliver the same period.
A reader asks for the late lane's sum at once. --control: nothing has expired.
"""


from rig.replayed_cluster import CONTROL, T0, Traffic, main, network, wait_for

SITES = ["north", "ops", "isle", "cape96"]


def test(rig):
    retention = "" if CONTROL else "retention.flow_seconds_days = 0.0003\n"
    rig.start(network({name: {f"{name}-blue": "Blue"} for name in SITES}, retention))
    probes, traffic = [f"{name}-blue" for name in SITES], Traffic()
    for at in range(91000):
        traffic.send(at, *probes[:2], "10.1.0.1", "10.2.0.1")
        traffic.send(at, *probes[2:], "10.3.0.1", "10.4.0.1")
    ask = {"start": T0 + 10, "end": T0 + 50, "segment": "wan", "state": "final"}
    for begin in range(0, 1300 if CONTROL else 90000, 1300):
        rig.play(traffic, begin, begin + 1200, probes[:2], wait=False)
        if any(rig.dir.glob("data/collector-c1/results/*/expired*")):
            break
    if not CONTROL:
        wait_for(lambda: "expired" in str(rig.pages(**ask, src_site="north", dst_site="ops")[1]), 120)
    rig.play(traffic, 0, 100, probes[2:], wait=False)
    ask.update(src_site=SITES[2], dst_site=SITES[3])
    wait_for(lambda: len(rig.pages(**ask)[0]) == 40)
    sums, named = rig.pages(**ask, step="all")
    return (
        not sums,
        f"all 40 seconds have just turned final and are served; their sum has {len(sums)} rows, and {named}",
    )


main(test)
