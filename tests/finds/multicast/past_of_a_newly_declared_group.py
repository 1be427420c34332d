#!/usr/bin/python3 -B
# bug: upkeep-6, slow
"""A multicast group that flowed undeclared is declared with `apply`. The time before that is then asked for again.

--control: the file gets another edit.
"""
import time

from rig.live_cluster import CONTROL, Flow, Rig, main, mesh, say


def test(folder):
    file, flows = mesh(["north", "ops"])
    flows.append(
        Flow(
            "north",
            "ops",
            "10.1.0.9",
            "239.1.1.1",
            7008,
            [("north-h", 0), ("ops-h", 12000)],
            reach=lambda second, n: 1 if n % 2 else None,
        )
    )
    rig = Rig(folder, file, flows)
    start = rig.launch()
    time.sleep(15)

    def ask():
        return rig.final("flows", start=start, end=start + 10, dst="239.1.1.1")

    say("before:", ask())
    if CONTROL:
        file["sla"] = [{"max_loss_percent": 1.0}]
    else:
        file["multicast"] = [{"groups": ["239.1.0.0/16"], "receivers": ["ops"]}]
    rig.apply(must=True)
    time.sleep(5)
    rig.measures(30, "rows after the apply")
    rows, lacks = ask()
    return (
        bool(rows or lacks),
        f"the 10 s in which the group sent 200 packets and lost 100 have {len(rows)} rows, and unavailable is {lacks}",
    )


main(test)
