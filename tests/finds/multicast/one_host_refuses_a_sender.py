#!/usr/bin/python3 -B
# bug: sifter-8
"""One host at b wants every sender of a group, and another excludes a's. Both answer a query at 3 s, and a's packets go
on arriving. The carrier drops them from 8 s to 26 s. --pim: instead b's router, whose join for all sources stands,
leaves a's own tree at 10 s. --control: the hosts answer in the other order. --live uses probes and collectors."""
import sys

from rig.group_with_two_senders import CONTROL, IS_EXCLUDE, from_a, igmp, main, pim, rows_of, two_senders


def case():
    n = two_senders(lambda t: 8 < t < 26)
    if "--pim" in sys.argv and not CONTROL:
        pim(n, 1, True)
        pim(n, 2, True, "a")
        pim(n, 10, False, "a")
    else:
        igmp(n, 4 if CONTROL else 3, 20, IS_EXCLUDE)
        igmp(n, 3.5, 21, IS_EXCLUDE, "a")
    lost = from_a(n, rows_of(n))["lost"]
    # A prune may excuse 6.5 s, until the other sender shows that the group goes on.
    return lost < (575 if "--pim" in sys.argv else 900), f"{lost} of the 900 dropped packets are lost"


main(case)
