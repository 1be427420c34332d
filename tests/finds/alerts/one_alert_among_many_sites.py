#!/usr/bin/python3 -B
# bug: outlets-3, slow
"""P124, P123: with over 50 sites, loss on a carrier raises a second critical alert, for end_to_end "to other
sites".

Sites have edges. Blue's limit is 0.1%, as in the manual's example, and north -> ops loses 0.4% on it. Nothing else
is lost.
--control: the file has 50 sites, not 51. """

import itertools

from rig.live_alerts import Prometheus, wide_network
from rig.replayed_cluster import CONTROL, Live, datagram, main


def test(rig):
    sites = {name: {f"{name}-e": None, f"{name}-h": "Blue"} for name in ("north", "ops", "south")}
    rig.start(wide_network(sites, 50 if CONTROL else 51, '[[sla]]\ncarrier = "Blue"\nmax_loss_percent = 0.1\n'))
    prometheus, count, serial = Prometheus(rig), itertools.count(1), itertools.count(1)

    def tick(now, live):
        for place, (far, address) in enumerate([("ops", "10.2.0.1")] * 4 + [("south", "10.3.0.1")] * 2):
            lost = far == "ops" and next(count) % 250 == 0
            packet = datagram("10.1.0.1", address, 7001, next(serial))
            for probe, after in [("north-e", 0), ("north-h", 0.001), (f"{far}-h", 0.02), (f"{far}-e", 0.021)][
                : 2 if lost else 4
            ]:
                live.see(probe, now + 0.003 * place + after, packet)

    Live(rig, tick)
    fired = prometheus.watch(105, "SojournPathLoss")
    untrue = [a["summary"] for a in fired if (a.get("dst_site"), a.get("carrier")) != ("ops", "Blue")]
    assert len(fired) > len(untrue), "the true alert did not fire"
    return (
        bool(untrue),
        f"only Blue's wan from north to ops loses, and {len(untrue)} of {len(fired)} critical alerts say "
        f"otherwise: {untrue}",
    )


main(test)
