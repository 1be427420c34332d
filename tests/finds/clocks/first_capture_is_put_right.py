#!/usr/bin/python3 -B
# bug: farrier-4
"""P222: the first capture's clock is 5 s behind for 6 s, and is then right again. Both captures stamp a later outage
in second 25, and `analyze A B` puts it in second 30, with no `time_error_ms`. --control: the second clock does so."""

from rig.flapping_taps import CONTROL, Net, main


def body():
    n = Net(seconds=30)
    n.background("a-h1 b-h1", pps=50, hops=2, loss=lambda t: 25.2 < t < 25.8)
    n.background("b-h1 a-h1", pps=50, hops=2)
    n.error["b-h1" if CONTROL else "a-h1"] = lambda t: -5 * (8 < t < 14)
    n.write()
    rows = n.run_analyze(f"{n.dir}/a-h1.pcap", f"{n.dir}/b-h1.pcap")
    worst = max((row for row in rows if not row["flow"]), key=lambda row: row["lost"])
    assert worst["lost"] > 10
    second, error = worst["time"] - n.t0, worst.get("time_error_ms")
    return abs(second - 25) * 1000 > (error or 0), f"the outage of second 25 is in {second}; time_error_ms is {error}"


main(body)
