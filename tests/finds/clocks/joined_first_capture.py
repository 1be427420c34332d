#!/usr/bin/python3 -B
# bug: farrier-3
"""P2, P103: the first capture of `analyze A B` was joined with `mergecap -a` from two dumps that overlap by 4 s.
Packets count twice. --fibres: it was joined from a dump of each fibre, and the sound direction has loss.
--control: it is whole."""
import sys
from pathlib import Path

from rig.flapping_taps import CONTROL, PCAP, Net, main, total


def body():
    n = Net(seconds=20)
    sent, lost = n.background("a-h1 b-h1", pps=50, hops=2, loss=lambda t: 15 < t < 16)
    n.background("b-h1 a-h1", pps=50, hops=2)
    n.write()
    frames = sorted(n.frames["a-h1"])
    if "--fibres" in sys.argv:
        parts = [[one for one in frames if (one[1][26:28] == bytes([10, 2])) == inbound] for inbound in (True, False)]
    else:
        parts = [[one for one in frames if one[0] < 10], [one for one in frames if one[0] >= 6]]
    records = (n.record("a-h1", *one) for part in ([frames] if CONTROL else parts) for one in part)
    Path(n.dir, "a-h1.pcap").write_bytes(PCAP + b"".join(records))
    rows = n.run_analyze(f"{n.dir}/a-h1.pcap", f"{n.dir}/b-h1.pcap")
    got = total(rows)
    back = total(rows, src="b")
    assert got["sent"] and back["sent"]
    seconds = sorted({row["time"] - n.t0 for row in rows if row["lost"]})
    is_right = got["sent"] <= sent and got["lost"] == lost and not back["lost"]
    truth = f"{sent} were sent, {lost} lost in second 15, and none on the way back"
    return not is_right, f"{truth}; wan says {got}, and {back['lost']} lost on the way back; loss is in {seconds}"


main(body)
