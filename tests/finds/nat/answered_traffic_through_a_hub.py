#!/usr/bin/python3 -B
# bug: flows-7, open
"""Answered traffic is measured across a hub's NAT, and makes no healthy tap seem faulty. Red loses 5% of all
packets to ops.

hub_nat.py has the network and the options. """

from rig.hub_nat import fates_of, place_of, play_hub
from rig.flow_lists import main


def play(rig):
    rows, wan, incidents = play_hub(rig, answered=True, lost_share=0.05)
    for row in (wan["east"], wan["west"]):
        rig.judge(
            place_of(row),
            row["unknown"] <= 0.001 * row["sent"] and 0.025 < row["lost"] / row["sent"] < 0.075,
            fates_of(row),
        )
    for row in rows:
        rig.judge(
            place_of(row),
            not any(one["reason"] in ("tap_missed_packets", "address_moved") for one in row["unknown_because"]),
            fates_of(row),
        )
    for incident in incidents:
        rig.judge(("incidents",), incident["kind"] == "loss", incident["summary"])
    return "; ".join(f"{site} → ops has {fates_of(wan[site])}" for site in ("east", "west"))


main(play, "a healthy path unmeasured, or an untrue reason")
