#!/usr/bin/python3 -B
# bug: upkeep-7, slow
"""The status warns that traffic passes an undeclared hub, so the operator applies a `via`. Red's leg then has an
outage.

--control: the file has the `via` from the start, and gets another edit. """
import os
import time

from rig.live_cluster import CONTROL, Flow, Rig, main, probe, ranges, say, site


def test(folder):
    file = {
        "sampling": {"one_in": 1},
        "site": [site("north", 1), site("hub", 2), site("ops", 3)],
        "probe": [probe("north-h", "Red"), probe("hub-r", "Red"), probe("hub-b", "Blue"), probe("ops-h", "Blue")],
        "sla": [{"carrier": carrier, "max_loss_percent": 1.0} for carrier in ("Red", "Blue")],
    }
    if CONTROL:
        file["site"][0]["via"] = ["hub"]
    outage = set()
    taps, times = ["north-h", "hub-r", "hub-b", "ops-h"], [0, 12000, 12500, 24000]
    flows = [
        Flow(
            "north",
            "ops",
            "10.1.0.1",
            "10.3.0.1",
            7000,
            zip(taps, times),
            100,
            lambda second, n: 1 if second in outage else None,
        ),
        Flow("ops", "north", "10.3.0.1", "10.1.0.1", 7000, zip(taps[::-1], times), 100),
    ]
    rig = Rig(folder, file, flows)
    rig.launch()
    time.sleep(15)
    file["site"][0]["via"] = ["hub"]
    file["sla"][1]["max_loss_percent"] = 2.0
    rig.apply(must=True)
    start, length = int(time.time()) + 6, int(os.environ.get("LENGTH", 100))
    outage.update(range(start + length - 20, start + length - 10))
    time.sleep(length + 6)
    rig.measures(30, "later rows")

    period = {"start": start, "end": start + length}
    legs = rig.final(segment="leg", src_site="north", **{"from": "north-h"}, **period)[0]
    if sum(row["lost"] for row in legs) < 900:
        raise RuntimeError("the outage is not in the leg's rows")
    shared = [row for row in legs if row.get("other_carriers")]
    say(
        "shared seconds:",
        ranges(r["time"] for r in shared),
        [{f: r.get(f) for f in ("segment", "from", "to", "carrier", "other_carriers")} for r in shared[:1]],
    )
    for line in rig.get("report", format="json", src_site="north", **period)["lines"]:
        say({f: line[f] for f in ("from", "carrier", "other_carriers", "sent", "lost", "outcome")})
    report = rig.get("report", format="json", carrier="Red", **period)
    total = report["total"]
    return not shared and total["outcome"] == "breached", (
        f"{len(shared)} of {len(legs)} rows of Red's leg name another carrier; the leg lost 1000 packets, and "
        "Red's report has "
        f"{total['lost']} lost, {report['outage_minutes']} outage minutes and says {total['outcome']}"
    )


main(test)
