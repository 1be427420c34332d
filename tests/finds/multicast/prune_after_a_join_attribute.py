#!/usr/bin/python3 -B
# bug: guards-1
"""A PIM prune follows another group's join that has an RPF Vector (RFC 5384, 5496). Control: no attribute."""
import sys
import traceback

control = "--control" in sys.argv
try:
    from rig.group_messages import A, pim, run, source

    G, S = "239.1.1.1", "10.1.0.9"
    vector = b"" if control else bytes([0x40, 6, 1, 0]) + A("192.0.2.9")
    total, why = run([(10, pim(("239.1.1.0", [source(S, 4, vector)], []), (G, [], [source(S)])))], lambda t, s: t < 10)
    truth, good = "b pruned the group, so none is lost", total.get("delivered") == 200 and total.get("lost") == 0
except Exception:
    traceback.print_exc()
    sys.exit(2)
print(f"{truth}: {total}, reasons {why}")
sys.exit(0 if good else 1)
