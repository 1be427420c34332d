#!/usr/bin/python3 -B
"""Over 50 sites, an [[sla]] that names only dst_site is not applied by the alerts. Takes under 3 minutes.

The file allows 10% loss and 5 ms of variation into east. Red drops 3%. Blue queues each burst for up to 30 ms.
There are 51 sites, or 50 with --control. The others have no probe and no traffic.
"""
from rig import *


def case(rig):
    sh("ip netns exec blue tc qdisc add dev east-blue root tbf rate 260kbit burst 300 limit 100000")
    rig.udp()
    rig.start(
        network(
            sites=50 if CONTROL else 51,
            extra='[[sla]]\ndst_site = "east"\nmax_loss_percent = 10\nmax_p99_variation_ms = 5\n',
        )
    )
    rig.until(5)
    rig.lose("red", 3)
    rig.until(130)
    p99 = sorted(
        row["variation_us"]["p99"]
        for row in rig.rows(time.time() - 60, time.time() - 10, src_site="west")
        if row["carrier"] == "Blue" and row["variation_us"]
    )
    if p99[len(p99) // 10] < 10000:
        raise RuntimeError("Blue's queue made too little variation")
    rig.say(rig.query('path:sojourn_max_loss:ratio{src_site="west"}'))
    red = rig.counted("red")
    false = [name for _, name, state in rig.changes if name.startswith("SojournPathLoss") and state == "firing"]
    varied = [
        name
        for _, name, state in rig.changes
        if name.startswith("SojournPathVariation west") and "Blue" in name and state == "firing"
    ]
    return false or not varied, (
        f"Red lost {100 * red['dropped'] / red['seen']:.1f}% of an allowed 10%, and raised {false}; "
        f"Blue varied by {p99[len(p99) // 2] / 1000:.0f} ms of an allowed 5, and raised {varied}"
    )


main(case)
