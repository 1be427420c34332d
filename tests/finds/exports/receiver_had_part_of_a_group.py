#!/usr/bin/python3 -B
# bug: glazier-3, slow
"""P223, P120: the default export's packetDeltaCount adds up to the packets sent.

north sends to a group for 35 s. b receives it throughout, and a is declared a receiver after 15 s.
The export has `--step all`. --control: a is never declared.
"""

import time

from rig.ipfix import records
from rig.replayed_cluster import CONTROL, Live, datagram, main, network, wait_for

TEXT = network({name: {f"{name}-h": "Blue"} for name in ("north", "a", "b")})
TEXT += '[[multicast]]\ngroups = ["239.1.0.0/16"]\nreceivers = '


def test(rig):
    rig.start(TEXT + '["b"]\n')
    sent, is_on = [], []

    def tick(now, live):
        if is_on:
            sent.append(now)
            live.see("north-h", now, datagram("10.1.0.1", "239.1.1.1", 7001, len(sent)))
            for name in is_on:
                live.see(name, now + 0.01, datagram("10.1.0.1", "239.1.1.1", 7001, len(sent), ttl=60))

    live, began = Live(rig, tick), int(time.time())
    time.sleep(4)
    is_on.append("b-h")
    time.sleep(15)
    if not CONTROL:
        is_on.append("a-h")
        rig.apply(TEXT + '["a", "b"]\n')
    time.sleep(20)
    is_on.clear()
    time.sleep(4)
    live.stop()
    wait_for(lambda: rig.pages(start=int(sent[-1]), state="final")[0])
    file = rig.folder / "flows.ipfix"
    done = rig.cli("export", "--to", file, "--start", began, "--end", int(sent[-1]) + 1, "--step", "all")
    assert done.returncode == 0, done.stderr
    counts = [record.get(2) for record in records(file.read_bytes())]
    return sum(filter(None, counts)) != len(sent), f"{len(sent)} packets were sent, and the records count {counts}"


main(test)
