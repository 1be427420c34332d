#!/usr/bin/python3 -B
# bug: guards-3
"""A router joins (S,G), prunes (S,G,rpt), and the feed is cut 3 s later. Control: no rpt prune."""
import sys
import traceback

control = "--control" in sys.argv
try:
    from rig.group_messages import pim, run, source

    G, S = "239.1.1.1", "10.1.0.9"
    messages = [(7, pim((G, [source(S)], [])))] + ([] if control else [(7.1, pim((G, [], [source(S, 5)])))])
    total, why = run(messages, lambda t, s: t < 10)
    truth, good = "b is joined and 400 are lost", total.get("lost", 0) >= 280
except Exception:
    traceback.print_exc()
    sys.exit(2)
print(f"{truth}: {total}, reasons {why}")
sys.exit(0 if good else 1)
