#!/usr/bin/python3 -B
# bug: outlets-8
"""P181, P47: while a path's source is blind, an outage between two healthy taps is `inconclusive`.

north --Red-- hub --Blue-- ops. north's tap is dark for 50 s, and within that Blue drops all towards ops for 20 s.
The flow crosses Blue before and after. --control: north's tap is dark at another time.
"""

from rig.blind_captures import BlindTraffic
from rig.replayed_cluster import CONTROL, T0, datagram, main, network

WAY = ["north-h", "hub-in", "hub-out", "ops-h"]


def test(rig):
    sites = {"north": {"north-h": "Red"}, "hub": {"hub-in": "Red", "hub-out": "Blue"}, "ops": {"ops-h": "Blue"}}
    text = network(sites).replace('name = "north"\n', 'name = "north"\nvia = ["hub"]\n')
    rig.start(text.replace("matching.loss_wait_ms = 500\n", ""))
    traffic = BlindTraffic("north-h", *((90, 110) if CONTROL else (20, 70)))
    for tick in range(50 * 120):
        for hop, probe in enumerate(WAY[: 3 if 35 <= tick / 50 < 55 else 4]):
            traffic.see(probe, tick / 50 + 0.005 * hop, datagram("10.1.0.1", "10.3.0.1", 7001, tick, ttl=64 - hop))
        for hop, probe in enumerate(WAY[::-1]):
            traffic.see(probe, tick / 50 + 0.005 * hop, datagram("10.3.0.1", "10.1.0.1", 7001, tick, ttl=64 - hop))
    rig.play(traffic, 0, 120)
    rows = rig.pages(start=T0 + 35, end=T0 + 55, segment="leg", src_site="north", state="final", **{"from": "hub-out"})[
        0
    ]
    sent, lost, unknown = (sum(row[name] for row in rows) for name in ("sent", "lost", "unknown"))
    reasons = sorted({f"{one['reason']} at {one['probe']}" for row in rows for one in row["unknown_because"]})
    incidents = rig.get("incidents", start=T0, end=T0 + 120)["incidents"]
    outages = [one["end"] - one["start"] for one in incidents if one["kind"] == "outage"]
    return (
        lost < 990,
        f"Blue's leg lost 1000; its rows have {sent} sent, {lost} lost and {unknown} unknown {reasons}; "
        f"outages of {outages} s are listed",
    )


main(test)
