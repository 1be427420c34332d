#!/usr/bin/python3 -B
# bug: chaos-5, slow
"""P179: a path's legs must not turn final before its wan. (B62, with its cause.)
One of the hub's probes reports a little late, in fits, and etcd's disks are slow. --control has neither."""
import random
import threading
import time
from rig.fault_case import CONTROL, World, main


def play(case):
    def fits(on, off, names, longest):
        while time.time() < case.t0 + 40:
            [on(name) for name in names]
            time.sleep(random.uniform(0.5, 1) * longest)
            [off(name) for name in names]
            time.sleep(0.02)

    case.until(2)
    jobs = [
        (case.pause, case.resume, ["hub-blue"], 0.6),
        (case.stall_disk, lambda name: case.stall_disk(name, False), case.etcd, 0.4),
    ]
    threads = [threading.Thread(target=fits, args=job) for job in ([] if CONTROL else jobs)]
    [thread.start() for thread in threads]
    first, cursor = {}, {}
    while time.time() < case.t0 + 48:
        page = case.get("c1", "stream", wait=1, start=case.t0 + 2, end=case.t0 + 40, **cursor)
        cursor, now = {"cursor": page["next"]}, time.time()
        for row in page["rows"]:
            first.setdefault((row["time"], row["src_site"], row["dst_site"], row["segment"]), now)
    [thread.join() for thread in threads]
    leads = [first.get((*key[:3], "wan"), now + 1) - at for key, at in first.items() if key[3] == "leg"]
    early = [x for x in leads if x > 0]
    return (
        len(leads) > 100 and not early,
        f"{len(early)} of {len(leads)} seconds of legs were final before their wan, by up to "
        f"{max(early, default=0) * 1000:.0f} ms",
    )


main(play, World(sites=["ops", "hub", "north", "south"], rate=200))
