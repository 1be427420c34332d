#!/usr/bin/python3 -B
# bug: delays-14, slow
"""North's edge contradicts its hand-off's source, so collectors drop it, and every path of north has a bound of 10
ms. The two gauges that SojournProbeClock reads stay healthy on every collector, and no supplied alert reads the
metrics of degraded delay.
--control: the source itself says that it is good to only 2 ms."""
import re
import urllib.request

from rig.clocked_wan import CONTROL, Net, main, timed


def body():
    way = "north-edge north-red ops-red ops-edge"
    n = Net({"north": [], "ops": []}, way, default="file", seconds=25)
    n.error["north-red"], n.reading["north-red"] = lambda t: 0.002, lambda t: (0, 0.0021 if CONTROL else 3e-6)
    n.both_ways(way)
    n.start()
    n.until(20)
    pages = "".join(
        urllib.request.urlopen(c["api"] + "/metrics", timeout=10).read().decode() for c in n.cluster["collectors"]
    )

    def gauge(name):
        return [
            float(v) for v in re.findall(rf'^sojourn_cluster_probe_clock_{name}{{.*site="north".*}} (\S+)', pages, re.M)
        ]

    trusted, error = min(gauge("trusted")), max(gauge("error_seconds"))
    has_another_rule = re.search(r"sojourn_\w*degraded", open("deploy/prometheus/rules.yml").read())
    n.until(26)
    wan = timed(n.final_rows(), segment="wan")
    return (
        trusted and error <= 200e-6 and not has_another_rule,
        f"{sum(d['degraded'] for d in wan)} of {len(wan)} wan rows are degraded; north's clock_trusted is "
        f"{trusted:.0f}, and its clock_error is {error * 1e6:.0f} µs",
    )


main(body)
