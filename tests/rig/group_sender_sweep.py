#!/usr/bin/python3 -B
"""Plays 270 cases of two senders to one group: how site b joined them, what it changes at 5 s, and what is dropped.
It prints those with false or hidden loss."""
import sys
from concurrent.futures import ProcessPoolExecutor
from itertools import product

from rig.group_on_two_circuits import ANY, FIRST, SECOND, at_b, named, network, on_the_shared_tree, pim, send


def change_trees(n, taps, is_shared, event):
    """Gives the hand-off that then takes each sender."""
    if event == "leave":
        for sender, tap in taps.items():
            pim(n, tap, 4.98, prunes=[ANY if is_shared else named(sender)])
        return dict.fromkeys(taps, "")
    if event == "none":
        return taps
    pim(n, "b-h1", 4.98, *(([ANY], [on_the_shared_tree(FIRST)]) if is_shared else ([], [named(FIRST)])))
    if event != "prune":
        pim(n, "b-h2", 4.97, [named(FIRST)])
    if event == "move and return":
        pim(n, "b-h1", 7.97, [ANY if is_shared else named(FIRST)])
        pim(n, "b-h2", 7.98, prunes=[named(FIRST)])
    return taps | {FIRST: "" if event == "prune" else "b-h2"}


def wrong_in(case):
    (seconds_tap, is_shared), event, (fault, start), others_tap = case
    n, taps, drops = network(seconds=22), {FIRST: "b-h1", SECOND: seconds_tap}, []
    for sender, tap in taps.items():
        pim(n, tap, -1.6 if sender == FIRST else -1.5, [ANY if is_shared else named(sender)])
    pim(n, others_tap, -1.5, [ANY])
    later = change_trees(n, taps, is_shared, event)
    for sender in taps:

        def takers(t):
            return f"{others_tap} {(taps if t < 5 or (event == 'move and return' and t > 8) else later)[sender]}"

        def is_dropped(t, tap):
            drops.append(tap[0] == "b" and t > start and fault in ("all", sender, tap))
            return drops[-1]

        send(n, sender, takers, is_dropped)
    rows = n.rows()
    lost = [at_b(rows, segment)["lost"] for segment in ("wan", "end_to_end")]
    if max(lost) > sum(drops) or min(lost) < 0.9 * sum(drops):
        return f"{case}: {sum(drops)} were dropped, and wan and end_to_end lose {lost}"
    return None


if __name__ == "__main__":
    joins = ("b-h1", False), ("b-h2", False), ("b-h1", True)
    events = "none", "move", "prune", "move and return", "leave"
    faults = ("none", 0), *product((FIRST, SECOND, "all", "b-h1"), (9, 14))
    with ProcessPoolExecutor(4) as pool:
        wrong = list(filter(None, pool.map(wrong_in, product(joins, events, faults, ("c-h1", "c-h2")))))
    print(*wrong, f"{len(wrong)} are wrong", sep="\n")
    sys.exit(bool(wrong))
