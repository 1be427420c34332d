#!/usr/bin/python3 -B
# bug: flows-6
"""One-way packets that a hub's NAT translates, and that all arrive, are not lost. hub_nat.py has the network and
the options."""

from rig.hub_nat import fates_of, place_of, play_hub
from rig.flow_lists import CONTROL, main


def play(rig):
    rows, wan, incidents = play_hub(rig, answered=False, lost_share=0)
    for row in rows:
        rig.judge(place_of(row), not row["lost"], fates_of(row))
    for row in [wan["west"]] + [wan["east"]] * CONTROL:
        rig.judge(place_of(row), row["delivered"] == row["sent"], fates_of(row))
    for incident in incidents:
        rig.judge(("incidents",), incident["kind"] not in ("outage", "loss"), incident["summary"])
    return f"east → ops has {fates_of(wan['east'])}"


main(play, "loss where every packet arrived")
