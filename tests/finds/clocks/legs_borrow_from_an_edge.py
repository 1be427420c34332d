#!/usr/bin/python3 -B
# bug: delays-6, slow
"""North and ops have a source on their edge probes, and 45 µs hops with 100 packets a second each way. Their `wan`
through a hub is good to under 200 µs. Each leg has a bound of 10 ms, and the status says that no probe lends the
hand-offs a source.
--control: the path goes direct, with no `via`."""
from rig.clocked_wan import CONTROL, Net, main, timed, usual_bound


def body():
    way = (
        "north-edge north-blue ops-blue ops-edge"
        if CONTROL
        else "north-edge north-red hub-red hub-blue ops-blue ops-edge"
    )
    free = way.split()[1], "ops-blue"
    n = Net(
        {"north": [] if CONTROL else ["hub"], "hub": [], "ops": []},
        way,
        dict.fromkeys(free, "none"),
        seconds=25,
        more='[[sla]]\ncarrier = "Blue"\nmax_p99_delay_ms = 8\n',
    )
    n.error.update({free[0]: lambda t: 0.002 + 10e-6 * t, free[1]: lambda t: -0.001 - 5e-6 * t})
    n.both_ways(way)
    rows = [r for r in n.live() if 3 <= r["time"] - n.t0 < 22 and r["segment"] in ("wan", "leg")]
    n.show(rows)
    blue, wan = timed(rows, carrier="Blue"), timed(rows, segment="wan")
    degraded = sum(d["degraded"] for d in blue)
    return (
        degraded > 4 or len(blue) < 30,
        f"wan has a bound of {usual_bound(wan):.0f} µs; {degraded} of Blue's {len(blue)} rows are degraded, "
        f"with {usual_bound(blue):.0f} µs, "
        f"and its 10 ms against a threshold of 8 is {n.report('--carrier', 'Blue')[-1]['outcome']}",
    )


main(body)
