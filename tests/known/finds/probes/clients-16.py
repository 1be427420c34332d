#!/usr/bin/python3 -B
"""A site with link_mbps = 10 and 20,000 packets/s, so that its probe sheds. Its uplink is cut for 30 s. The backlog should be final 60 s after its return.
--planned samples 1 in 64, as `plan` advises. --control has link_mbps = 2000. Needs gcc."""
from rig import *


def case(rig):
    sh("gcc", "-O2", "-o", rig.dir / "blast", Path(__file__).with_name("blast.c"))
    rig.cluster(network(one_in=64 if "--planned" in sys.argv else 16, link=2000 if CONTROL else 10))
    for site in SITES:
        rig.mirror(site, False)
        rig.probe(site)
    rig.spawn("traffic", rig.dir / "blast", 20000, 0, 0, 0, rig.dir / "sent")
    rig.measuring()
    time.sleep(5)
    rig.uplink("east", False)
    time.sleep(30)
    rig.uplink("east")
    back = time.time()
    final = wait_for(lambda: time.sleep(1) or rig.get("status")["oldest_unfinished"] > back, 240, must=False)
    took = time.time() - back
    return (
        took > 60,
        f"the outage's seconds were {'final' if final else 'still not final'} {took:.0f} s after the return; {rig.probe_status('east')['reports']}",
    )


main(case)
