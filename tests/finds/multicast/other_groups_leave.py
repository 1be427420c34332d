#!/usr/bin/python3 -B
# bug: guards-4
"""A site leaves 800 other groups, and the feed of a joined one is cut. Control: it leaves 20."""
import sys
import traceback

control = "--control" in sys.argv
try:
    from rig.group_messages import igmp3, run

    G, S = "239.1.1.1", "10.1.0.9"
    messages = [(0, igmp3(4, G))] + [
        (14 + i / 2000, igmp3(3, f"239.1.{100 + i // 250}.{i % 250}")) for i in range(20 if control else 800)
    ]
    total, why = run(messages, lambda t, s: t < 15, seconds=45, mbps=2000)
    truth, good = "b is joined and 600 are lost", total.get("lost", 0) >= 480
except Exception:
    traceback.print_exc()
    sys.exit(2)
print(f"{truth}: {total}, reasons {why}")
sys.exit(0 if good else 1)
