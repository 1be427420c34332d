#!/usr/bin/python3 -B
# bug: delays-18, slow
"""North's live source is 400 ms behind the collectors' time. Its uplink is cut, and it restarts meanwhile. It then
trusts its source until it hears a collector.
--control: it does not restart."""
import subprocess

from rig.clocked_wan import CONTROL, PCAP, Net, main


def restart_north(n):
    n.pipes["north-red"].terminate()
    n.pipes["north-red"].wait(20)
    probe = n.probe("north-red", "--read", "-", stdin=subprocess.PIPE, bufsize=0, group=40000)
    probe.stdin.write(PCAP)
    n.pipes["north-red"] = probe


def body():
    n = Net({"north": [], "ops": []}, "north-red ops-red", default="file", seconds=40)
    n.reading["north-red"] = lambda t: (-0.4, 3e-6)
    n.flow("north-red ops-red")
    n.start()
    n.until(10)
    n.cut("north-red")
    if not CONTROL:
        restart_north(n)
    n.until(30)
    n.cut()
    n.until(41)
    rows = [r for r in n.final_rows() if 5 <= r["time"] - n.t0 < 37 and r["segment"] == "wan"]
    wrong = n.wrong(rows, 0.5)
    return wrong or len(rows) < 28, f"{len(wrong)} of {len(rows)} rows lie outside their bound"


main(body)
