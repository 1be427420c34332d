#!/usr/bin/python3 -B
# bug: sifter-5
"""a sends each packet to hub h over Red and Blue. h passes the first on over Green, which drops every tenth.
The hub loses nothing. --control: Green drops none. --live uses probes and collectors."""

from rig.branching_journeys import CONTROL, Net, main, rows_of, send, table


def way(t):
    return "a-blue h-blue, a-red h-red h-green" + " b-green" * (CONTROL or int(100 * t) % 10 != 5)


def case():
    n = Net({"a": ["h"], "b": ["h"], "h": []}, "a-red:1 h-red:1 a-blue:2 h-blue:2 h-green:3 b-green:3", seconds=20)
    n.ms["a-blue", "h-blue"] = 30
    send(n, (n.host("a"), n.host("b"), 20000, 5000), way, 100, even=True)
    n.flow("b-green h-green h-red a-red", 30)
    sums = table([r for r in rows_of(n) if not r["flow"] and r["src_site"] == "a" and 2 <= r["time"] - n.t0 < 18])
    hub = sum(one["lost"] for name, one in sums.items() if name[2] == "transit")
    return hub, f"Green's leg has {sums['a', 'b', 'leg', 'h-green']['lost']} lost, and the healthy hub has {hub}"


main(case)
