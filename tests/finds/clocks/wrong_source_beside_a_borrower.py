#!/usr/bin/python3 -B
# bug: delays-12, slow
"""North's live source is 400 ms behind, and the status says that it is far from the collectors' time. North sends a
one-way feed to ops, whose hand-off borrows its edge's source. `wan` is 400 ms off within 60 µs, and the carrier is
breached.
--control: ops' hand-off has a source of its own."""
from rig.clocked_wan import CONTROL, Net, main, timed, usual_bound


def body():
    n = Net(
        {"north": [], "ops": [], "west": []},
        "north-red ops-red ops-edge west-red",
        {} if CONTROL else {"ops-red": "none"},
        default="file",
        seconds=25,
        more='[[sla]]\ncarrier = "Red"\nmax_p99_delay_ms = 45\n',
    )
    n.reading["north-red"] = lambda t: (-0.4, 3e-6)
    n.flow("north-red ops-red ops-edge")
    n.both_ways("west-red ops-red ops-edge")
    rows = [r for r in n.live() if 5 <= r["time"] - n.t0 < 22 and r["src_site"] == "north"]
    n.show(rows)
    wan, wrong, outcome = timed(rows, segment="wan"), n.wrong(rows, 0.5), n.report("--carrier", "Red")[-1]["outcome"]
    return (
        wrong or outcome == "breached" or len(wan) < 15,
        f"{len(wrong)} rows lie outside their bound, off by up to "
        f"{max((by for *_, by in wrong), default=0) / 1000:.0f} ms; wan has a bound of "
        f"{usual_bound(wan):.0f} µs; Red takes 10 ms, against a threshold of 45, and is {outcome}",
    )


main(body)
