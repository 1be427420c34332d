#!/usr/bin/python3 -B
"""The collectors' names have two addresses each, and the probe's packets to the first are dropped (as with broken IPv6). The second works.
--control has the first address refuse instead."""
from rig import *


def case(rig):
    rig.cluster(network())
    (rig.dir / "hosts").write_text("127.0.0.1 localhost\n192.168.2.254 hub\n192.168.0.1 hub\n")
    sh("mount", "--bind", rig.dir / "hosts", "/etc/hosts")  # In the rig's own mount namespace.
    order = [
        line.split()[0] for line in rig.inside("east-e1", "getent", "ahosts", "hub").splitlines() if "STREAM" in line
    ]
    assert order == ["192.168.2.254", "192.168.0.1"], order
    if not CONTROL:
        sh(
            "nft",
            "-f",
            "-",
            input="table ip first { chain i { type filter hook input priority 0; ip daddr 192.168.2.254 drop; }; }",
        )
    rig.traffic(rate=100)
    rig.probe("west")
    rig.members = [word.replace("192.168.0.1", "hub") for word in rig.members]
    rig.probe("east")
    heard = wait_for(lambda: rig.probe_status("east")["state"] != "never_heard", 75, must=False)
    print(rig.log("east-e1")[-400:])
    return (
        not heard,
        "the probe was heard"
        if heard
        else "after 75 s the probe has reached no collector, though each name's second address works",
    )


main(case)
