#!/usr/bin/python3 -B
# bug: mason-8, slow, open
"""On a cluster, a hub's firewall drops one flow, and one of the hub's probes is frozen at 4 s. The `wan` rows of the
path through the hub stop turning final, though both its ends report. --control: no such flow."""
import signal
import sys

from rig.steady_lanes import CONTROL, carry, main, steady, through_hub_c


def body():
    n = through_hub_c(seconds=30)
    steady(n, "a-h1 c-h1 c-h2 b-h1", 100)
    for k, t in enumerate(() if CONTROL else n.times(2)):
        carry(n, t, "a-h1 c-h1", "10.1.0.5", "10.2.0.5", 20000, 514, n.random.randbytes(64), ident=k)
    n.start()
    n.until(4)
    n.pipes["c-h2"].send_signal(signal.SIGSTOP)
    n.until(28)
    path = "a", "b", "wan"
    rows = [row for row in n.lines("paths") if (row["src_site"], row["dst_site"], row["segment"]) == path]
    due = [row for row in rows if 6 <= row["time"] - n.t0 < 16]
    assert len(due) == 10
    late = [row for row in due if row["state"] != "final"]
    return late, f"{len(late)} of 10 seconds are not final after 12 s or more: {late and late[0]['waiting_for']}"


sys.argv.append("--live")
main(body)
