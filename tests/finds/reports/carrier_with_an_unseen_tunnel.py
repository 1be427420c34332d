#!/usr/bin/python3 -B
# bug: sums-14
"""P110, P126, P279: the report of a hub's second carrier leaves out a path that is in a tunnel, and is `met`.

north --Red-- hub --Blue-- ops. All of north -> ops is in a tunnel that no hand-off can read, and a third of it is lost
on the way. north -> hub and hub -> ops are plain and well. --control asks for Red's report.
"""

from rig.replayed_cluster import CONTROL, T0, Traffic, datagram, main, network

SITES = {
    "north": {"north-e": None, "north-red": "Red"},
    "hub": {"hub-red": "Red", "hub-blue": "Blue"},
    "ops": {"ops-blue": "Blue", "ops-e": None},
}


def sealed(number, ttl):
    """An ESP packet between addresses of no site."""
    packet = bytearray(datagram("198.51.100.1", "203.0.113.1", 7, number, ttl=ttl))
    packet[9], packet[24:28] = 50, number.to_bytes(4, "big")
    packet += number.to_bytes(8, "big") * 8
    packet[2:4] = len(packet).to_bytes(2, "big")
    return bytes(packet)


def test(rig):
    text = network(SITES).replace('name = "north"\n', 'name = "north"\nvia = ["hub"]\n')
    rig.start(text + "[[sla]]\nmax_loss_percent = 1\n")
    traffic = Traffic()
    for tick in range(3000):
        at = tick / 10
        through = ["north-e", "north-red", "hub-red", "hub-blue"] + ["ops-blue", "ops-e"] * (tick % 3 > 0)
        for way, src, dst in ((through, 1, 3), (through[:3], 1, 2), (["hub-blue", "ops-blue", "ops-e"], 2, 3)):
            for hop, probe in enumerate(way):
                plain = datagram(f"10.{src}.0.1", f"10.{dst}.0.1", 443, 100 * tick + 10 * src + dst, ttl=64 - hop)
                is_sealed = way is through and not probe.endswith("-e")
                traffic.see(probe, at + 0.004 * hop, sealed(tick + 1, 64 - hop) if is_sealed else plain)
    rig.play(traffic, 0, 300)
    whole = rig.final_report(start=T0, end=T0 + 300, segment="end_to_end", src_site="north", dst_site="ops")["lines"][0]
    assert whole["sent"] == 3000, whole
    carrier = "Red" if CONTROL else "Blue"
    report = rig.final_report(start=T0, end=T0 + 300, carrier=carrier)
    total = report["total"]
    assert total["sent"] == 3000, total
    lines = [line for line in report["lines"] if (line["src_site"], line["dst_site"]) == ("north", "ops")]
    return total["outcome"] == "met" and not lines and not report["unavailable"], (
        f"north -> ops lost {whole['lost']} of 3000 in its tunnel; {carrier}'s report has {len(lines)} lines "
        "for it, and its total "
        f"is {total['outcome']} with {total['unseen_percent']}% unseen and {total['coverage_percent']}% coverage"
    )


main(test)
