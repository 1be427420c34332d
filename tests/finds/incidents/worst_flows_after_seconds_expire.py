#!/usr/bin/python3 -B
# bug: courier-10, slow
"""P276, P129: an incident lists the flows that it hit worst.

Port 7001 has an outage from second 5 to 12, and stops at 25. Port 7002 begins then, and has an outage from 45 to 57.
The first incident is read before and after the seconds expire. --control: they are kept.
"""


from rig.quick_expiry import SECONDS, fill_the_page
from rig.replayed_cluster import CONTROL, T0, Traffic, main, network

ENDS = ("north-blue", "ops-blue")


def test(rig):
    rig.start(network({name: {f"{name}-blue": "Blue"} for name in ("north", "ops")}, "" if CONTROL else SECONDS))
    traffic = Traffic()
    for tick in range(50 * 240):
        at = tick / 50 - 120
        lost, port = 5 <= at < 12 or 45 <= at < 57, 7001 if at < 25 else 7002
        traffic.send(at + 120, *ENDS, "10.1.0.1", "10.2.0.1", lost=lost, port=port)
    rig.play(traffic, 0, 240)

    def first():
        [one] = rig.get("incidents", start=T0 + 120, end=T0 + 140, kind="outage")["incidents"]
        flows = {hit["flow"]["dst_port"]: hit["lost"] for hit in one["flows"] or []}
        return {"lost": one["lost"], "flows": flows, "partial": one.get("flows_partial")}

    before = first()
    assert before["flows"] == {7001: 350}, before
    if not CONTROL:
        fill_the_page(rig, *ENDS, 120, 300)
    after = first()
    return 7002 in after["flows"], f"the first outage was {before}, and is now {after}"


main(test)
