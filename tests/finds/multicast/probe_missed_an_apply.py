#!/usr/bin/python3 -B
# bug: upkeep-2, slow
"""A multicast group is declared with `apply` while the uplink of its source's probe is down for 30 s.

The group loses half of its packets. --control: the uplink drops just after the `apply`.
"""
import time

from rig.live_cluster import CONTROL, Flow, Rig, main, mesh, say, wait_for


def test(folder):
    file, flows = mesh(["north", "ops"])
    for flow in flows:
        flow.reach = lambda second, n: None
    flows.append(
        Flow(
            "north",
            "ops",
            "10.1.0.9",
            "239.1.1.1",
            7008,
            [("north-h", 0), ("ops-h", 12000)],
            reach=lambda second, n: 1 if n % 2 else None,
        )
    )
    file["sla"] = [{"carrier": "Blue", "max_loss_percent": 1.0}]
    rig = Rig(folder, file, flows)
    rig.launch()
    if not CONTROL:
        rig.cut_off("north-h")
    time.sleep(1)
    file["multicast"] = [{"groups": ["239.1.0.0/16"], "receivers": ["ops"]}]
    rig.apply(must=True)
    start = int(time.time()) + 6
    period = {"start": start, "end": start + 20, "src_site": "north", "dst_site": "ops", "segment": "wan"}
    time.sleep(2)
    rig.cut_off("north-h")
    time.sleep(27)
    rig.cut_off()
    later = rig.measures(60, "rows after the outage")
    wait_for(lambda: len(rig.final(**period)[0]) == 20, 60, "the backlog")
    wait_for(
        lambda: any(r["lost"] == 10 for r in rig.final("flows", start=later, dst="239.1.1.1")[0]),
        30,
        "the group's rows",
    )

    paths, lacks = rig.final(**period)
    group, group_lacks = rig.final("flows", dst="239.1.1.1", **period)
    report = rig.get("report", format="json", **period)
    line = report["lines"][0]
    say(
        "a path row:", {f: paths[10][f] for f in ("sent", "delivered", "lost", "unknown", "unknown_because", "packets")}
    )
    say(
        "the report:",
        {f: line.get(f) for f in ("state", "outcome", "sent", "lost", "coverage_percent")},
        report.get("unavailable"),
        report.get("unmeasured"),
    )
    short = [r for r in paths if (r["sent"], r["lost"]) != (40, 10) and not r["unknown_because"] and not lacks]
    return not short, (
        f"{len(short)} of 20 final path rows lack the group's 20 packets and 10 losses, with no reason; the group "
        f"has {len(group)} rows and {len(group_lacks)} omissions; the report of 25% loss says {line['outcome']}"
    )


main(test)
