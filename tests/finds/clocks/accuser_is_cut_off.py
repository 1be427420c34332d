#!/usr/bin/python3 -B
# bug: sifter-6, slow
"""Live probes. a's source is 40 ms ahead, which its 10 ms path to b shows and its 60 ms path to c does not.
b's uplink is cut from 8 s to 28 s. --control: it is not."""

from rig.branching_journeys import CONTROL, Net, main


def case():
    n = Net({"a": [], "b": [], "c": []}, "a-red b-red c-red", seconds=34)
    n.ms["a-red", "c-red"] = n.ms["c-red", "a-red"] = 60
    n.error["a-red"] = lambda t: 0.04
    n.both_ways("a-red b-red", 50)
    n.both_ways("a-red c-red", 50)
    n.start()
    n.until(8)
    if not CONTROL:
        n.cut("b-red")
    n.until(28)
    n.cut()
    n.until(n.seconds + 1)
    rows = [r for r in n.final_rows() if (r["dst_site"], r["segment"]) == ("c", "wan") and r["delay_us"]]
    rows = [r for r in rows if 5 <= r["time"] - n.t0 < n.seconds - 1]
    assert len(rows) > 25
    wrong = [r["time"] - n.t0 for r, _, _ in n.wrong(rows)]
    n.show(rows)
    return wrong, f"{len(wrong)} final rows from a to c are outside their bound, in the seconds {wrong}"


main(case)
