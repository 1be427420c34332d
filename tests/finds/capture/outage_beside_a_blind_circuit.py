#!/usr/bin/python3 -B
# bug: outlets-9
"""P189, P47: while a site's tap on one circuit is blind, an outage of its other circuit is `inconclusive`.

north -> ops has a flow on each of two named circuits. north's tap on Red is dark for 50 s, and within that Blue drops
all towards ops for 20 s. --subnets gives each flow subnets of its own. --retired: Red's probe is dead and retired.
--control: the tap is dark at another time.
"""

import re
import sys

from rig.blind_captures import BlindTraffic
from rig.replayed_cluster import CONTROL, T0, main, network


def test(rig):
    text = network({name: {f"{name}-red": "Red", f"{name}-blue": "Blue"} for name in ("north", "ops")})
    rig.start(
        re.sub(r'carrier = "(\w+)"', r'\g<0>\ncircuit = "\1-1"', text).replace("matching.loss_wait_ms = 500\n", "")
    )
    traffic = BlindTraffic("north-red", *((90, 110) if CONTROL else (20, 70)))
    for tick in range(50 * 120):
        at = tick / 50
        for host, circuit in enumerate(("red", "blue"), 1):
            subnet = host if "--subnets" in sys.argv else 0
            ends, addresses = (f"north-{circuit}", f"ops-{circuit}"), (f"10.1.{subnet}.{host}", f"10.2.{subnet}.{host}")
            traffic.send(at, *ends, *addresses, port=7000 + host, lost=circuit == "blue" and 35 <= at < 55)
            traffic.send(at, *ends[::-1], *addresses[::-1], port=7000 + host)
    if "--retired" in sys.argv and not CONTROL:
        assert rig.cli("retire", "north-red").returncode == 0
        rig.probes = [probe for probe in rig.probes if probe["name"] != "north-red"]
    rig.play(traffic, 0, 120)
    rows = rig.pages(start=T0 + 35, end=T0 + 55, segment="wan", state="final", **{"from": "north-blue"})[0]
    sent, lost, unknown = (sum(row[name] for row in rows) for name in ("sent", "lost", "unknown"))
    reasons = sorted({f"{one['reason']} at {one['probe']}" for row in rows for one in row["unknown_because"]})
    incidents = rig.get("incidents", start=T0, end=T0 + 120)["incidents"]
    outages = [one["end"] - one["start"] for one in incidents if one["kind"] == "outage"]
    return (
        lost < 990,
        f"Blue lost 1000; its rows have {sent} sent, {lost} lost and {unknown} unknown {reasons}; outages of "
        f"{outages} s are listed",
    )


main(test)
