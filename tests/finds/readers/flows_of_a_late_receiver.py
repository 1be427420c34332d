#!/usr/bin/python3 -B
# bug: chaos-4, slow
"""P108, P279: an answer must name what it cannot cover, and not give it as no traffic.
The hub's probes lose their uplink for 12 s. A reader asks for the flows that enter a segment at one of them, in seconds
that are 6 to 10 s old: into the hub (ingress), through it (transit) and on from it (leg). --control cuts nothing."""
from rig.fault_case import CONTROL, World, main

ASKS = {
    "ingress": {"dst_site": "hub", "segment": "ingress"},
    "transit": {"dst_site": "ops", "segment": "transit"},
    "leg": {"dst_site": "ops", "segment": "leg", "from": "hub-blue"},
}


def play(case):
    pairs = [] if CONTROL else case.between([p for p in case.probes if p.startswith("hub")], case.collectors)
    window = dict(src_site="north", start=case.t0 + 6, end=case.t0 + 10)
    case.until(4)
    case.cut(pairs)
    case.until(16)
    during = {name: [case.get(c, "flows", **window, **ask) for c in case.collectors] for name, ask in ASKS.items()}
    case.cut(pairs, False)
    case.final_through(10)
    later = {name: sum(row["sent"] for row in case.rows("flows", **window, **ask)) for name, ask in ASKS.items()}
    mute = {
        name: sum(not (x["rows"] or x["next"] or x["unavailable"] or x["omissions"]) for x in answers)
        for name, answers in during.items()
    }
    return (
        all(later.values()) and not any(mute.values()),
        f"answers with no row and nothing named, of 3 each: {mute}; packets that the same questions gave "
        f"later: {later}",
    )


main(play, World(sites=["ops", "hub", "north"], rate=300))
