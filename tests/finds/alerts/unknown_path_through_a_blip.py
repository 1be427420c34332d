#!/usr/bin/python3 -B
# bug: alerts-3, slow
"""A blip of a tap that raises no alert of its own must not silence SojournPathUnknown. Takes 12 minutes.

Red changes every payload, so all its packets are unknown. The tap of the other carrier's probe, west-blue, is dark
for 16 s every 290 s. --control leaves out the blips.
"""

import itertools
import time

from rig.live_alerts import Prometheus
from rig.replayed_cluster import CONTROL, Live, datagram, main, network


def test(rig):
    rig.start(network({site: {f"{site}-red": "Red", f"{site}-blue": "Blue"} for site in ("west", "east")}))
    count, began = itertools.count(1), time.time()

    class Taps(Live):
        def see(self, probe, at, packet):
            if CONTROL or probe != "west-blue" or not 90 <= (at - began) % 290 < 106:
                super().see(probe, at, packet)

    def tick(now, live):
        number = next(count)
        live.see("west-red", now, datagram("10.1.0.1", "10.2.0.1", 7001, number))
        live.see("east-red", now + 0.01, datagram("10.1.0.1", "10.2.0.1", 7001, number + 2**39))
        live.send(now, "west-blue", "east-blue", "10.1.0.2", "10.2.0.2")

    prometheus = Prometheus(rig)
    Taps(rig, tick)
    fired = sorted({alert["alertname"] for alert in prometheus.watch(720)})
    on_red = 'increase5m{segment="wan", carrier="Red"}'
    share = prometheus.value(f"path:sojourn_unknown_packets:{on_red} / path:sojourn_sent_packets:{on_red}")
    assert share > 0.5, f"only {share} of Red's packets are unknown"
    blips = prometheus.value('min(min_over_time(sojourn_cluster_probe_capture_healthy{probe="west-blue"}[5m]))') == 0
    assert blips != CONTROL, "no scrape saw a blip"
    is_broken = not {"SojournPathUnknown", "SojournProbeBlind"} & set(fired)
    return is_broken, f"{share:.0%} of Red's packets were unknown for 12 minutes; alerts that fired: {fired}"


main(test)
