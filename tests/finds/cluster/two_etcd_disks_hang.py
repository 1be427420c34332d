#!/usr/bin/python3 -B
# bug: courier-7, slow
"""P237, P114: the status names the etcd members that are out of service, and how many failures are left to spare.

The disks of e1 and e2 hang. --control: e1 and e2 are paused instead.
"""


from rig.fault_case import CONTROL, World, main


def play(case):
    case.final_through(2)
    for name in ("e1", "e2"):
        (case.pause if CONTROL else case.stall_disk)(name)
    case.until(35)
    status = case.get("c3", "status")
    assert status["time"] - status["oldest_unfinished"] > 15, "rows still turn final"
    named = [name for name in case.etcd if f"member {name} out of service" in str(status["problems"])]
    spare = status["margin"]["etcd_members"]
    return {"e1", "e2"} <= set(named) and spare < 0, f"the status names {named}, and gives {spare} members to spare"


main(play, World(sites=["east", "west"], rate=50), disk_mib=1024)
