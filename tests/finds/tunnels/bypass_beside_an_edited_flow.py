#!/usr/bin/python3 -B
# bug: miller-12
"""Two hosts of a send to one server and port. A firewall changes the first one's IP IDs. The second one's packets
enter an ESP tunnel before the hand-off, so `wan` lacks them. No row says `unseen`, and nothing warns. --control:
the second host has another server. --live: a cluster."""
from rig.fragments_and_esp import esp, rig


def body():
    n, tunnelled = rig.Net("a-e1 a-h1 b-h1"), 0
    n.background("a-e1 a-h1 b-h1")
    n.background("b-h1 a-h1 a-e1")

    def send(t, at_edge, beyond):
        n.see("a-e1", t, at_edge)
        n.see("a-h1", t + 1e-4, beyond)
        n.see("b-h1", t + 0.01, beyond)

    for k, t in enumerate(n.times(100)):
        flow = "10.1.0.1", "10.2.0.1", 1000, 443, n.random.randbytes(60)
        send(t, rig.udp(*flow, ident=k), rig.udp(*flow, ident=k + 777))
    for tunnelled, t in enumerate(n.times(100), 1):
        flow = "10.1.0.2", "10.2.0.2" if rig.CONTROL else "10.2.0.1", 1001, 443, n.random.randbytes(60)
        send(t, rig.udp(*flow, ident=tunnelled), esp(n, tunnelled, "203.0.113.1", "203.0.113.2"))
    rows = [r for r in n.rows() if r["segment"] == "egress" and r["src_site"] == "a" and not r.get("flow")]
    assert rows
    unseen = sum(r.get("unseen") or 0 for r in rows)
    return unseen < 0.9 * tunnelled, f"{tunnelled} passed no hand-off's tap; `unseen` is {unseen}"


rig.main(body)
