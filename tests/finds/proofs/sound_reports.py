#!/usr/bin/python3 -B
# bug: sums-6, slow
"""P269, P271: `verify` refuses sound reports, because it guesses their filters from their lines.

1. A carrier's report for one site with two hand-offs, over a period in which that site was renamed.
2. A report for a site that sent nothing, in a network that has a watch with thresholds. Its only line is to "any".
--control has no renaming, and no watch.
"""

import time

from rig.replayed_cluster import CONTROL, Live, main, network, wait_for


def text(north):
    sites = {north: {"n": "Blue", "n2": "Blue"}, "ops": {"o": "Blue"}, "south": {"s": "Blue"}, "idle": {"i": "Blue"}}
    watch = '[[watch]]\nname = "tc"\ndst_port = 7001\n[[sla]]\nwatch = "tc"\nmax_loss_percent = 1\n'
    own = '[[sla]]\nsrc_site = "idle"\ndst_site = "ops"\nmax_loss_percent = 1\n'
    return network(sites) + "[[sla]]\nmax_loss_percent = 1\n" + (own if CONTROL else watch)


def tick(now, live):
    live.send(now, "n", "o", "10.1.0.1", "10.2.0.1")
    live.send(now, "n2", "o", "10.1.0.2", "10.2.0.1")
    live.send(now, "s", "o", "10.3.0.1", "10.2.0.1")


def test(rig):
    rig.start(text("north"))
    live = Live(rig, tick)
    wait_for(lambda: len(rig.get("paths", state="final", segment="wan", src_site="north")["rows"]) > 8)
    start = int(time.time()) - 4
    name = "north" if CONTROL else "arctic"
    rig.apply(text(name) + "# second version\n")
    wait_for(
        lambda: rig.get("paths", state="final", start=int(time.time()) - 3, dst_site="ops")["rows"][:1]
        and rig.get("paths", state="final", start=int(time.time()) - 3, dst_site="ops")["rows"][0]["src_site"] == name,
        100,
    )
    end = int(time.time()) + 4
    time.sleep(10)
    refused = 0
    for filters in (["--carrier", "Blue", "--src-site", name], ["--src-site", "idle"]):
        report = rig.cli("report", "--start", start, "--end", end, *filters).stdout
        assert ",final," in report and ",provisional," not in report, report
        file = rig.folder / "report.csv"
        file.write_text(report)
        done = rig.cli("verify", file)
        print("report", *filters, "\n ", (done.stdout + done.stderr).strip())
        refused += done.returncode != 0
    live.stop()
    return refused, f"verify refused {refused} of 2 final reports that the same cluster had just made"


main(test)
