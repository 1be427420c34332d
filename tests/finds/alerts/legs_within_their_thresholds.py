#!/usr/bin/python3 -B
# bug: sums-9, slow
"""P124, P184: a critical loss alert for a path through a hub, though every leg is within its carrier's threshold.

north --Red-- hub --Blue-- ops, and both carriers' threshold is 5%. The first leg loses 2% for 100 s.
--control loses 0.8%.
"""

from rig.hub_lines import alerts_on_a_lossy_leg
from rig.replayed_cluster import CONTROL, main


def test(rig):
    alerts, line = alerts_on_a_lossy_leg(rig, ("Red", "Blue"), 5, 125 if CONTROL else 50)
    assert line["outcome"] == "met", line
    return alerts, (
        f"Red's leg lost {line['loss_percent']}% (limit 5%) and is {line['outcome']}; "
        f"{len(alerts)} SojournPathLoss alerts fire, in {[alert['segment'] for alert in alerts]}"
    )


main(test)
