#!/usr/bin/python3 -B
# bug: sifter-1
"""Hub h sends each of a's packets to hub g over Red (10 ms) and Blue (30 ms), and g passes the first on to b.
All clocks are perfect, and nothing fails. g has traffic of its own to b.
--control: h sends on Red alone. --live uses probes and collectors."""

from rig.branching_journeys import CONTROL, Net, main, rows_of, send


def case():
    n = Net(
        {"a": ["h"], "b": ["g"], "h": [], "g": []},
        "a-green:1 h-green:1 h-red:2 g-red:2 h-blue:3 g-blue:3 g-gold:4 b-gold:4",
        seconds=16,
    )
    n.ms["h-blue", "g-blue"] = 30
    way = "a-green h-green h-red g-red g-gold b-gold" + ", a-green h-green h-blue g-blue" * (not CONTROL)
    send(n, (n.host("a"), n.host("b"), 20000, 5000), way, 50)
    n.both_ways("g-gold b-gold", 50)
    rows = [r for r in rows_of(n) if not r["flow"] and (r["src_site"], r["segment"]) == ("g", "wan") and r["delay_us"]]
    assert len(rows) > 12
    n.show(rows)
    bad = sum(row["delay_us"]["degraded"] for row in rows)
    return bad, f"{bad} of {len(rows)} rows of g's own path are degraded"


main(case)
