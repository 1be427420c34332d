#!/usr/bin/python3 -B
# bug: sums-8, slow
"""P124, P184: no loss alert for a leg that is over its threshold, if the path's other leg is on the same carrier.

north --Blue-- hub --Blue-- ops, and Blue's threshold is 0.5%. The first leg loses 0.8% for 100 s.
--control puts the second leg on Red, with the same threshold.
"""

from rig.hub_lines import alerts_on_a_lossy_leg
from rig.replayed_cluster import CONTROL, main


def test(rig):
    alerts, line = alerts_on_a_lossy_leg(rig, ("Blue", "Red" if CONTROL else "Blue"), 0.5, 125)
    assert line["outcome"] == "breached", line
    on_blue = [alert for alert in alerts if alert.get("carrier") == "Blue"]
    return not on_blue, (
        f"Blue's leg lost {line['lost']} of {line['sent']} ({line['loss_percent']}%, limit 0.5%) and is "
        f"{line['outcome']}; "
        f"{len(on_blue)} SojournPathLoss alerts name Blue, of {len(alerts)}"
    )


main(test)
