#!/usr/bin/python3 -B
# bug: chaos-8, slow
"""P108, P279: an answer must name what it cannot cover, and not give it as no traffic. A site loses its uplink for
20 s. As its backlog comes in, a reader polls for its flows in that time. --control cuts nothing."""
import time
from rig.fault_case import CONTROL, World, main
from rig.check_record import named


def play(case):
    pairs = [] if CONTROL else case.between(["south-blue"], case.collectors)
    ask = dict(src_site="south", dst_site="ops", segment="wan", start=case.t0 + 6, end=case.t0 + 20)
    case.until(4)
    case.cut(pairs)
    case.until(24)
    case.cut(pairs, False)
    mute, answers = {}, 0
    while time.time() < case.t0 + 100:
        answer, answers = case.get(case.collectors[answers % 3], "flows", **ask), answers + 1
        for t in set(range(ask["start"], ask["end"])) - {row["time"] for row in answer["rows"]}:
            if not answer["next"] and not named(answer, ("south", "ops"), t, t + 1):
                mute.setdefault(t, []).append((time.time(), not answer["unavailable"]))
        if len({row["time"] for row in answer["rows"] if row["state"] == "final"}) == 14:
            longest = max([x[-1][0] - x[0][0] for x in mute.values()] or [0])
            return not mute, (
                f"in {answers} answers, {len(mute)} of 14 busy seconds had no row and were not named, for up "
                f"to {longest:.1f} s; "
                f"{sum(any(bare for _, bare in x) for x in mute.values())} of them while `unavailable` was empty"
            )
        time.sleep(0.05)
    return False, "the backlog never turned final"


main(play, World(sites=["ops", "south"], rate=2000, link_mbps=300))
