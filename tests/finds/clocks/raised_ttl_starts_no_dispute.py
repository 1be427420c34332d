#!/usr/bin/python3 -B
# bug: sifter-2
"""A firewall in hub h raises the TTL of what it forwards from a to b. Both legs are Red's, with no circuit names.
All clocks are perfect, and nothing fails. The hub has traffic of its own to b.
--control: the TTL falls. --live uses probes and collectors."""

from rig.branching_journeys import CONTROL, Net, main, rows_of, send


def case():
    n = Net({"a": ["h"], "b": ["h"], "h": []}, "a-red h-red1 h-red2 b-red", seconds=16)
    send(n, (n.host("a"), n.host("b"), 20000, 5000), f"a-red h-red1 {'wire ' * 5 * (not CONTROL)} h-red2 b-red", 50)
    n.both_ways("h-red2 b-red", 50)
    rows = [r for r in rows_of(n) if not r["flow"] and (r["src_site"], r["segment"]) == ("h", "wan") and r["delay_us"]]
    assert len(rows) > 12
    n.show(rows)
    bad = sum(row["delay_us"]["degraded"] for row in rows)
    return bad, f"{bad} of {len(rows)} rows of the hub's own path are degraded"


main(case)
