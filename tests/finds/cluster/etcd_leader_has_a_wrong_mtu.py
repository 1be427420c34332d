#!/usr/bin/python3 -B
# bug: stress-1, slow
"""Results must stay on time while one etcd member fails. Here the way out of etcd's leader drops IP packets of over
1,400 bytes for 45 s, as a tunnel with a wrong MTU does. It stays the leader, and nothing turns final on any path.

--control drops nothing. --follower strikes another member. --whole drops all of the leader's packets.
--both-ways drops large packets to it too. --stop stops the leader after 20 s, which is the remedy.
Run it as root from the project's root."""
import subprocess
import sys
import time

from rig.fault_case import CONTROL, World, main


def play(case):
    case.final_through(5)
    first = case.etcd_leader()
    assert first, "etcd has no leader"
    struck = next(e for e in case.etcd if e != first) if "--follower" in sys.argv else first
    size = 65535 if CONTROL else 0 if "--whole" in sys.argv else 1400
    rule = f"ip saddr != 192.168.77.1 ip daddr != 192.168.77.1 ip length > {size} drop"  # Spares this script.
    hooks = ["output"] + ["input"] * ("--both-ways" in sys.argv)
    chains = "".join(f"chain {h} {{\ntype filter hook {h} priority 0;\n{rule}\n}}\n" for h in hooks)
    nft = ["nsenter", "-t", str(case.ns[struck].pid), "-n", "nft", "-f", "-"]
    subprocess.run(nft, input=f"table ip mtu {{\n{chains}}}\n", text=True, check=True)
    began, worst, spare = time.time(), 0, set()
    while time.time() < began + 45:
        if "--stop" in sys.argv and time.time() > began + 20:
            case.kill(struck)
        status = case.get("c2", "status")
        lag = time.time() - status["oldest_unfinished"] - 1
        worst = max(worst, lag)
        if lag > 10:
            spare.add(status["margin"]["etcd_members"])
        time.sleep(0.5)
    return worst < 10, (
        f"{struck} was struck; the leader was {first} and is {case.etcd_leader()}; "
        f"results were up to {worst:.0f} s late, "
        f"and {lag:.0f} s at the end" + f"; etcd members to spare meanwhile: {sorted(spare)}" * bool(spare)
    )


main(play, World(sites=["ops"] + [f"s{i}" for i in range(7)], rate=50, flows=2))
