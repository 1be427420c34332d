#!/usr/bin/python3 -B
# bug: outlets-7, slow
"""P124: a dead probe clears its carrier's loss alert once it is retired, though the loss goes on. Takes 8 minutes.

north -> ops runs over Red and Blue, and Blue loses 3% throughout. Once the alert fires, north's probe on Blue dies and
is retired, as SojournProbeDown asks. --control: it dies, and is not retired.
"""

import itertools

from rig.live_alerts import Prometheus
from rig.replayed_cluster import CONTROL, Live, main, network, wait_for


def test(rig):
    rig.start(network({name: {f"{name}-red": "Red", f"{name}-blue": "Blue"} for name in ("north", "ops")}))
    prometheus, count = Prometheus(rig), itertools.count(1)

    def tick(now, live):
        live.send(now, "north-red", "ops-red", "10.1.0.1", "10.2.0.1")
        live.send(now, "north-blue", "ops-blue", "10.1.0.2", "10.2.0.2", lost=next(count) % 33 == 0)

    live = Live(rig, tick)

    def on_blue():
        return [a for a in prometheus.firing("SojournPathLoss") if a.get("carrier") == "Blue"]

    wait_for(on_blue, 150)
    live.pipes.pop("north-blue").kill()
    prometheus.watch(15)
    if not CONTROL:
        assert rig.cli("retire", "north-blue").returncode == 0
    prometheus.watch(325)
    names = sorted({a["alertname"] for a in prometheus.firing()})
    return (
        not on_blue(),
        f"340 s after its probe died, Blue still loses 3%, and {len(on_blue())} SojournPathLoss alerts name "
        f"it; firing: {names}",
    )


main(test)
