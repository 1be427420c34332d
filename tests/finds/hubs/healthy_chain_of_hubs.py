#!/usr/bin/python3 -B
# bug: proofer-11
"""No fault. The hub g receives a group and passes it to the hub h, which passes it to b over the carrier that g uses.
a lists both hubs. Control: g is no receiver."""
from rig.tap_graphs import CONTROL, graph_of, main, send, table


def shows():
    g = graph_of("a-green:1 g-green:1 g-blue:2 h-blue:2 h-green:1 b-green:1", "b" if CONTROL else "bg", a="gh", h="g")
    send(g, lambda _: "a-green g-green g-blue h-blue h-green b-green")
    rows, warnings = g.analyze()
    table(rows, "g")
    print(warnings)
    return "sooner than they can" in warnings or "though their circuits" in warnings


main(shows)
