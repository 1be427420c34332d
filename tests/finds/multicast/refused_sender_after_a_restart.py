#!/usr/bin/python3 -B
# bug: sifter-10, slow
"""Live probes. At 4 s b's host excludes a's sender and keeps c's, and a's packets rightly stop.
b's edge probe is restarted at 12 s. --control: it is not."""
import subprocess

from rig.group_with_two_senders import CONTROL, TO_EXCLUDE, from_a, igmp, main, two_senders
from rig.clocked_wan import PCAP


def case():
    n = two_senders(lambda t: t > 4)
    igmp(n, 4, 20, TO_EXCLUDE, "a")
    n.start()
    n.until(12)
    if not CONTROL:
        n.pipes["b-edge"].terminate()
        n.pipes["b-edge"].wait()
        probe = n.probe("b-edge", "--read", "-", stdin=subprocess.PIPE, bufsize=0)
        probe.stdin.write(PCAP)
        n.pipes["b-edge"] = probe
    n.until(n.seconds + 1)
    lost = from_a(n, n.final_rows())["lost"]
    return lost, f"{lost} packets that b had refused are lost"


main(case)
