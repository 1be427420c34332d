#!/usr/bin/python3 -B
# bug: cases-1, slow
"""A declared NAT also gives every packet a new IP ID. Forty calls cross it and lose nothing, yet some are called
lost for a second.

Options: --control (it keeps the IDs), --cluster, --one-in N (16), --seed N. """
from rig.firewall import Firewall, PROBES
from rig.analyzed_taps import CONTROL, network, option, run, total


def main():
    taps = Firewall(100, () if CONTROL else (6, 17), "192.0.2.1")
    for number in range(40):
        taps.flow("b", 17, number, taps.times(50), 16384 + 2 * number, servers=1)
    taps.chatter()
    got = total(taps.analyze(network(option("--one-in", 16), PROBES, b=["192.0.2.1/32"])), "end_to_end", "b")
    return got["sent"] > 100 and not got["lost"], f"all {taps.sent.total()} packets arrived; end_to_end has {dict(got)}"


run(main)
