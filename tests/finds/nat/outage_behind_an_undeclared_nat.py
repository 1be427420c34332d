#!/usr/bin/python3 -B
# bug: surveyor-11
"""Site a has a NAT whose public address is in no site's prefixes. One subnet of b is cut off from 8 s to 16 s, while
another goes on answering. None of that outage is lost in `end_to_end`, and 0.7.0 has 300 of 800. --control: no NAT.
--live uses probes and collectors."""

from rig.branching_journeys import CONTROL, Net, main, reverse, rows_of, send, table


def case():
    n = Net({"a": [], "b": []}, "a-edge a-blue b-blue b-edge", seconds=24)
    for subnet, pps in (0, 20), (1, 100):
        inner = f"10.1.{subnet}.10", f"10.2.{subnet}.10", 30000 + subnet, 7000
        outer = inner if CONTROL else ("203.0.113.1", inner[1], 50000 + subnet, 7000)

        def forth(t):
            return "a-edge nat a-blue" + " b-blue b-edge" * (not (subnet and 8 < t < 16))

        send(n, inner, forth, pps, even=True, nat=lambda _: outer)
        for span in ((0, 8), (16, 24)) if subnet else ((0, 24),):
            send(n, reverse(outer), "b-edge b-blue a-blue nat a-edge", pps, *span, nat=lambda _: reverse(inner))
    rows = [r for r in rows_of(n) if not r["flow"] and r["segment"] == "end_to_end"]
    got = table(rows)["a", "b", "end_to_end", "a-edge"]
    assert got["sent"] > 2000
    return got["lost"] < 250, f"800 packets were dropped, and {got['lost']} are lost"


main(case)
