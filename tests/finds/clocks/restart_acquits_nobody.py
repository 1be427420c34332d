#!/usr/bin/python3 -B
# bug: sifter-3, slow
"""Live probes. a's source is 40 ms ahead, which its 10 ms path to b shows and its 60 ms path to c does not.
The healthy probe at b is restarted at 12 s. --control: it is not. --cut: b's uplink is down from 11 s to 24 s too.
--no-marker: its file `source-in-dispute` is deleted before the restart."""
import subprocess
import sys
from pathlib import Path

from rig.branching_journeys import CONTROL, Net, main
from rig.clocked_wan import PCAP


def case():
    n = Net({"a": [], "b": [], "c": []}, "a-red b-red c-red", seconds=36)
    n.ms["a-red", "c-red"] = n.ms["c-red", "a-red"] = 60
    n.error["a-red"] = lambda t: 0.04
    n.both_ways("a-red b-red", 50)
    n.both_ways("a-red c-red", 50)
    n.start()
    n.until(11)
    if "--cut" in sys.argv:
        n.cut("b-red")
    n.until(12)
    if not CONTROL:
        n.pipes["b-red"].kill()
        n.pipes["b-red"].wait()
        if "--no-marker" in sys.argv:
            (marker,) = [one for one in Path(n.dir).rglob("source-in-dispute") if "b-red" in str(one)]
            marker.unlink()
        probe = n.probe("b-red", "--read", "-", stdin=subprocess.PIPE, bufsize=0, group=40001)
        probe.stdin.write(PCAP)
        n.pipes["b-red"] = probe
    n.until(24)
    if "--cut" in sys.argv:
        n.cut()
    n.until(n.seconds + 1)
    rows = [r for r in n.final_rows() if (r["dst_site"], r["segment"]) == ("c", "wan") and r["delay_us"]]
    rows = [r for r in rows if 5 <= r["time"] - n.t0 < n.seconds - 1]
    assert len(rows) > 25
    n.show(rows)
    wrong = [(r["time"] - n.t0, round(r["delay_us"]["error_bound"])) for r, _, _ in n.wrong(rows)]
    return wrong, f"{len(wrong)} final rows from a to c are 40 ms off; (second, bound in µs): {wrong}"


main(case)
