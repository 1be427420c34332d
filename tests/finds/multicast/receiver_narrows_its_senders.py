#!/usr/bin/python3 -B
# bug: sifter-9
"""At 10 s b's one host changes from every sender of a group to c's alone, and a's packets rightly stop.
--pim: b's router prunes all sources, and keeps its join for c's. --control: the host excludes a's instead.
--live uses probes and collectors."""
import sys

from rig.group_with_two_senders import CONTROL, TO_EXCLUDE, TO_INCLUDE, from_a, igmp, main, pim, rows_of, two_senders


def case():
    n = two_senders(lambda t: t > 10)
    if "--pim" in sys.argv and not CONTROL:
        pim(n, 1, True)
        pim(n, 2, True, "c")
        pim(n, 10, False)
    else:
        igmp(n, 1, 20, TO_EXCLUDE)
        igmp(n, 10, 20, *((TO_EXCLUDE, "a") if CONTROL else (TO_INCLUDE, "c")))
    lost = from_a(n, rows_of(n))["lost"]
    return lost, f"{lost} packets that b had refused are lost"


main(case)
