#!/usr/bin/python3 -B
# bug: sums-7
"""P269: `verify` passes altered reports, with exit 0 and no remark.

Blue is down for 60 s from north to ops, and well from south to ops.
1. JSON: `outage_minutes` goes from 1 to 45, and `total` is taken out.
2. CSV: the columns `outcome` and `lost` are edited, and their true values are put in two more columns at the far right.
3. JSON: the breached line is taken out, and `total` is replaced by that of `--src-site south`. It says `met`.
--control makes the same edits without what hides them.
"""

import csv
import io
import json

from rig.replayed_cluster import CONTROL, T0, Traffic, main, network


def test(rig):
    sites = {"north": {"n": "Blue"}, "ops": {"o": "Blue"}, "south": {"s": "Blue"}}
    rig.start(network(sites) + "[[sla]]\nmax_loss_percent = 1\n")
    traffic = Traffic()
    for tick in range(3000):
        at = tick / 10
        traffic.send(at, "n", "o", "10.1.0.1", "10.2.0.1", lost=100 <= at < 160)
        traffic.send(at, "s", "o", "10.3.0.1", "10.2.0.1")
    rig.play(traffic, 0, 300)
    period = {"start": T0, "end": T0 + 300, "carrier": "Blue"}
    true = rig.final_report(**period)
    assert (true["total"]["outcome"], true["outage_minutes"]) == ("breached", 1), true

    def passes(title, text):
        file = rig.folder / "report"
        file.write_text(text)
        done = rig.cli("verify", file)
        print(f"{title}: exit {done.returncode}: {(done.stdout + done.stderr).splitlines()}")
        # Any remark beyond the count of lines and the hash is taken for a warning.
        return done.returncode == 0 and len((done.stdout + done.stderr).splitlines()) <= usual

    usual = 100
    assert passes("unaltered", json.dumps(true))
    done = rig.cli("verify", rig.folder / "report")
    usual = len((done.stdout + done.stderr).splitlines())

    longer = {**true, "outage_minutes": 45, "outage_high_minutes": 45}
    if not CONTROL:
        del longer["total"]

    table = list(csv.reader(io.StringIO(rig.raw("report", format="csv", **period)[1].decode())))
    for name, value in (("outcome", "met"), ("lost", "0")):
        column = table[0].index(name)
        for number, row in enumerate(table):
            row += [] if CONTROL else [row[column]]
            row[column] = value if number else name
    edited = io.StringIO()
    csv.writer(edited, lineterminator="\n").writerows(table)

    clean = {**true, **rig.get("report", src_site="south", **period)}
    if CONTROL:
        clean["lines"] = true["lines"]
    assert clean["total"]["outcome"] == "met"
    clean = {name: clean[name] for name in true}

    passed = [
        passes("45 outage minutes", json.dumps(longer)),
        passes("edited columns", edited.getvalue()),
        passes("a total that is met", json.dumps(clean)),
    ]
    return any(passed), f"verify passed {sum(passed)} of 3 altered reports with no remark"


main(test)
