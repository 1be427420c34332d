#!/usr/bin/python3 -B
# bug: sums-5, slow
"""P269, P5: traffic after a period changes its final report, so `verify` refuses the sound report.

north has Blue, and ops has Blue and Red. north -> ops runs on Blue alone, and then dies. Blue's report on 10 s inside
the outage is final and `breached`, and `verify` proves it. Later the path comes back, and arrives by Red.
--control lets it come back by Blue.
"""

import json
import time

from rig.replayed_cluster import CONTROL, Live, main, network, wait_for


def test(rig):
    sites = {"north": {"north-blue": "Blue"}, "ops": {"ops-blue": "Blue", "ops-red": "Red"}}
    rig.start(network(sites) + '[[sla]]\ncarrier = "Blue"\nmax_loss_percent = 1\n')
    far = ["ops-blue"]
    live = Live(rig, lambda now, feed: feed.send(now, "north-blue", far[0], "10.1.0.1", "10.2.0.1", lost=not far[0]))
    wait_for(lambda: len(rig.get("paths", state="final", segment="wan", src_site="north")["rows"]) > 8)
    far[0] = None
    start = int(time.time()) + 3
    time.sleep(20)
    period = {"start": start, "end": start + 10, "carrier": "Blue"}
    before = rig.final_report(**period)
    total = before["total"]
    assert (total["state"], total["outcome"]) == ("final", "breached"), total
    file = rig.folder / "blue.json"
    file.write_text(json.dumps(before))
    first = rig.cli("verify", file)
    assert first.returncode == 0, first

    far[0] = "ops-blue" if CONTROL else "ops-red"
    time.sleep(8)
    second = rig.cli("verify", file)
    after = rig.final_report(**period)["total"]
    live.stop()
    print(second.stdout + second.stderr)
    return second.returncode != 0 or second.stdout != first.stdout, (
        f"Blue's final total was {total['outcome']} with {total['lost']} lost; after the path came back it is "
        f"{after['outcome']} with {after['lost']} lost, and verify of the first report exits {second.returncode}"
    )


main(test)
