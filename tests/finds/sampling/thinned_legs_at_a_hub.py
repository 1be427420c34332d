#!/usr/bin/python3 -B
# bug: lockman-9
"""P126, P184, P274: a carrier's report has a line for each of its legs, and is `met` if those are.

north reaches ops on Red to hub, and on Blue from there. ops has an idle standby on Red. Nothing is lost.
`auto` thins the flows to fit the links. --control: the same flows are sampled at a fixed 1 in 4.
"""


from rig.replayed_cluster import CONTROL, T0, Traffic, datagram, main, network

WAY = {"north-red": 0, "hub-red": 0.01, "hub-blue": 0.0101, "ops-blue": 0.02}
SECONDS, RATE = 20, 3000


def test(rig):
    sites = {"north": {"north-red": "Red"}} | {s: {f"{s}-red": "Red", f"{s}-blue": "Blue"} for s in ("ops", "hub")}
    text = network(sites, one_in=4 if CONTROL else '"auto"').replace("\nprefixes", "\nlink_mbps = 20\nprefixes")
    rig.start(text.replace('name = "north"\n', 'name = "north"\nvia = ["hub"]\n') + "[[sla]]\nmax_loss_percent = 1\n")
    traffic = Traffic()
    for number in range(SECONDS * RATE):
        for hop, (probe, delay) in enumerate(WAY.items()):
            packet = datagram("10.1.0.1", "10.2.0.1", 7001 + number % 20, number, ttl=64 - hop)
            traffic.see(probe, number / RATE + delay, packet)
    rig.play(traffic, 0, SECONDS)
    report = rig.final_report(start=T0, end=T0 + SECONDS, carrier="Red")
    lines = [tuple(line[k] for k in ("from", "sent", "lost", "outcome")) for line in report["lines"]]
    total = report["total"]
    saw = f"Red's lines are {lines}, and its total is {total['outcome']} at {total['coverage_percent']}% coverage"
    return total["outcome"] != "met" or len(lines) != 1, saw


main(test)
