#!/usr/bin/python3 -B
# bug: cases-2, open
"""A firewall renumbers TCP and gives packets new IP IDs. Both taps keep every packet, and none is delivered or timed.

Options: --control (it keeps the IDs), --cluster, --seed N.
"""
from rig.firewall import Firewall, PROBES
from rig.analyzed_taps import CONTROL, network, run, total


def main():
    taps = Firewall(20, () if CONTROL else (6, 17))
    taps.taps_passed = lambda site, time: 2 if taps.random.random() < 0.02 else 4
    for site in "ab":
        for number in range(8):
            taps.flow(site, (6, 17)[number % 2], number, taps.times(40), (443, 5004)[number % 2])
    taps.chatter()
    rows = taps.analyze(network(1, PROBES))
    got = {proto: total(rows, "end_to_end", proto=proto) for proto in (6, 17)}
    held = all(
        one["delivered"] + one["lost"] >= 0.99 * taps.sent["a", proto] and one["lost"] <= taps.dropped["a", proto]
        for proto, one in got.items()
    )
    return held, "; ".join(
        f"protocol {proto} lost {taps.dropped['a', proto]}, and end_to_end has {dict(one)}"
        for proto, one in got.items()
    )


run(main)
