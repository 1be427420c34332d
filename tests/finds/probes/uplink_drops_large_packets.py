#!/usr/bin/python3 -B
# bug: stress-4, slow
"""A probe that cannot deliver a single report should not pass for healthy. One probe's uplink drops IP packets of over
1,400 bytes for 60 s, as a tunnel with a wrong MTU does. Handshakes and pings pass, and reports do not. The status
mostly calls the probe `ok` and has no problem, and the probe's /healthz answers 200.

--control drops all of its packets, which both notice. Run it as root from the project's root."""
import subprocess
import time

from rig.fault_case import CONTROL, World, main
from rig.fault_cluster import fetch

PROBE = "s0-blue"


def play(case):
    case.final_through(5)
    rule = f"ip daddr != 192.168.77.1 ip length > {0 if CONTROL else 1400} drop"  # Spares this script.
    table = f"table ip mtu {{\nchain out {{\ntype filter hook output priority 0;\n{rule}\n}}\n}}\n"
    subprocess.run(
        ["nsenter", "-t", str(case.ns[PROBE].pid), "-n", "nft", "-f", "-"], input=table, text=True, check=True
    )
    time.sleep(30)
    looks = ok = healthy = problems = 0
    for looks in range(1, 31):
        status = case.get("c1", "status")
        ok += next(probe for probe in status["probes"] if probe["name"] == PROBE)["state"] == "ok"
        problems += bool(status["problems"])
        healthy += fetch(case.ip[PROBE], "/healthz", port=9000)[0] == 200
        time.sleep(1)
    lag = time.time() - status["oldest_unfinished"]
    warnings = next(probe for probe in status["probes"] if probe["name"] == PROBE)["warnings"]
    is_routed_round = lag < 10 and any("MTU" in warning for warning in warnings)
    return is_routed_round or problems == looks or not ok and not healthy, (
        f"its path is {lag:.0f} s late; in {looks} looks the probe was `ok` {ok} times, its /healthz gave 200 "
        f"{healthy} times, and the status had a problem {problems} times; {warnings}"
    )


main(play, World(sites=["ops", "s0"], rate=2000, flows=4))
