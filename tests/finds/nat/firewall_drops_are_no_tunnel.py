#!/usr/bin/python3 -B
# bug: cases-3
"""A firewall that gives packets new IP IDs drops some for 3 s. Rows and a warning say that packets go round the
hand-off.

Options: --control (it drops nothing), --cluster, --one-in N (1), --seed N. """
from rig.firewall import Firewall, PROBES
from rig.analyzed_taps import CONTROL, network, option, run, total


def main():
    taps = Firewall(20)
    taps.warnings = ""
    taps.taps_passed = (
        lambda site, time: 1 if site == "b" and 6 < time < 8.99 and taps.random.random() < 0.4 and not CONTROL else 4
    )
    for site in "ab":
        for number in range(8):
            taps.flow(site, (6, 17)[number % 2], number, taps.times(40), (443, 5004)[number % 2])
    taps.chatter()
    rows = taps.analyze(network(option("--one-in", 1), PROBES))
    during, after = (total(rows, "egress", "b", when=when) for when in (range(6, 9), range(9, 20)))
    warned = "as in a tunnel" in taps.warnings
    return after["sent"] > 50 and not after["unseen"] and not warned, (
        f"every packet that left b passed its hand-off; unseen is {during['unseen']} while "
        f"{taps.dropped.total()} were dropped, "
        f"and {after['unseen']} in later seconds that lost none; {'a' if warned else 'no'} warning of a tunnel"
    )


run(main)
