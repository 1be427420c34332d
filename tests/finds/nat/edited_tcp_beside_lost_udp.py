#!/usr/bin/python3 -B
# bug: cases-4
"""A firewall edits only TCP. Its edited segments excuse the real loss of UDP datagrams, which it leaves alone.

Options: --control (it keeps the IDs), --cluster, --seed N.
"""
from rig.firewall import Firewall, PROBES
from rig.analyzed_taps import CONTROL, network, run, total


def main():
    taps = Firewall(200, () if CONTROL else (6,))
    taps.taps_passed = lambda site, time: 2 if taps.random.random() < 0.02 else 4
    for site in "ab":
        taps.flow(site, 17, 0, taps.times(50))
        for number, time in enumerate(taps.times(0.5), 100):
            taps.flow(site, 6, number, [time + 0.04 * n for n in range(4)], 1000 + number)
        for number in range(1, 31):
            taps.flow(site, 17, number, sorted(taps.random.uniform(1, 196) for _ in range(200)), 5000 + number)
    taps.chatter()
    got, dropped = total(taps.analyze(network(1, PROBES)), "end_to_end", proto=17), taps.dropped["a", 17]
    return (
        0.99 * dropped <= got["lost"] <= dropped,
        f"{dropped} datagrams were dropped; their end_to_end rows have {dict(got)}",
    )


run(main)
