#!/usr/bin/python3 -B
# bug: sums-13, slow
"""P173, P172: results stay over the disk cap for good, though minutes that are past their retention would make room.

The seconds have expired, the open page holds most of the results, and minutes hold under 40%. The minutes' retention is
then cut to 9 s, with a cap just under what is stored. The network has a watch, and with --control it has none.
"""

import time

from rig.quick_expiry import MINUTES, SECONDS, cap, fill_the_page, size_of
from rig.replayed_cluster import CONTROL, Traffic, main, network, wait_for


def text(retention):
    watch = "" if CONTROL else '[[watch]]\nname = "tc"\ndst_port = 7001\n'
    return network({"north": {"n": "Blue"}, "ops": {"o": "Blue"}}, retention) + watch


def play(rig, begin, seconds, flows, every):
    traffic = Traffic()
    for at in range(begin, begin + seconds, every):
        for flow in range(flows):
            traffic.send(
                at + flow / flows,
                "n",
                "o",
                "10.1.0.1",
                "10.2.0.1",
                port=1000 + flow,
                delay=0.02 + flow * at % 997 / 1e5,
            )
    rig.play(traffic, begin, begin + seconds)
    return begin + seconds + 20


def test(rig):
    rig.start(text(SECONDS))
    begin = fill_the_page(rig, "n", "o", 1100, play(rig, 0, 1200, 500, 30))
    for _ in range(12):
        if size_of(rig, "page_*") > max(2 * (size_of(rig, "minutes_*") + size_of(rig, "flow*")), 2**20):
            break
        begin = play(rig, begin, 60, 1000, 1)
    time.sleep(6)
    wait_for(lambda: size_of(rig, "seconds_*") == 0 and size_of(rig, "[0-9]*") == 0)
    limit = size_of(rig) - size_of(rig, "minutes_*") // 10
    assert size_of(rig, "minutes_*") + size_of(rig, "flow*") < 0.38 * limit

    rig.apply(text(MINUTES + cap(limit)))
    time.sleep(40)
    return size_of(rig) > limit, (
        f"40 s after the apply, results take {size_of(rig) // 1024} KiB of a cap of {limit // 1024}, "
        f"of which overdue minutes take {size_of(rig, 'minutes_*') // 1024}"
    )


main(test)
