#!/usr/bin/python3 -B
# bug: guards-2
"""A host leaves the group's only source by IGMPv3 TO_EX({S}). Control: by TO_IN({})."""
import sys
import traceback

control = "--control" in sys.argv
try:
    from rig.group_messages import igmp3, run

    G, S = "239.1.1.1", "10.1.0.9"
    total, why = run([(10, igmp3(3, G) if control else igmp3(4, G, S))], lambda t, s: t < 10)
    truth, good = (
        "b excluded the only source, so none is lost",
        total.get("delivered") == 200 and total.get("lost") == 0,
    )
except Exception:
    traceback.print_exc()
    sys.exit(2)
print(f"{truth}: {total}, reasons {why}")
sys.exit(0 if good else 1)
