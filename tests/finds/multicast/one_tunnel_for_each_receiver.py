#!/usr/bin/python3 -B
# bug: public-3
"""A source's router copies a group into one GRE tunnel for each of four receivers, over one 100 Mb/s link.

So the copies leave 114 us apart, and each has its receiver's address on the outside. Each takes exactly 20 ms.
Options: --control (only the last receiver has a tunnel), --one-in N (1), --seed N.
"""
import json

from rig.analyzed_taps import CONTROL, MULTICAST, Taps, ip, network, option, pack, routed, run, total, udp


def main():
    source, group, receivers = "10.1.0.5", "239.1.1.1", "e" if CONTROL else "bcde"
    taps = Taps(20)
    for site in receivers:
        taps.background(("a-h", site + "-h"), rate=50)
    times = taps.times(100)
    for n, time in enumerate(times):
        packet = udp(source, group, 5004, 5004, pack("!BBHII", 128, 33, n, n * 900, 7) + taps.random.randbytes(1316), n)
        for turn, site in enumerate(receivers):
            copy = ip("10.1.255.1", f"10.{ord(site) - 96}.255.1", 47, b"\0\0\x08\0" + packet, n, ttl=255)
            taps.see("a-h", time + turn * 114e-6, copy)
            taps.see(site + "-h", time + turn * 114e-6 + 0.020, routed(copy, 3))
    config = network(
        option("--one-in", 1),
        [site + "-h" for site in "a" + receivers],
        MULTICAST.replace('["b"]', json.dumps(list(receivers))),
    )
    rows = taps.analyze(config)
    mine = [
        row
        for row in rows
        if (row["segment"], row["dst_site"]) == ("wan", "e") and row["flow"] and row["flow"]["src"] != "10.1.0.9"
    ]
    delays = [row["delay_us"] for row in mine if row["delay_us"] and row["delay_us"]["mean"] is not None]
    wrong = [delay for delay in delays if abs(delay["mean"] - 20000) > delay["error_bound"]]
    path = total(rows, dst_site="e")
    shown = "".join(f", such as {d['mean']} +- {d['error_bound']} us for 20000" for d in (wrong or delays)[:1])
    # A row that cannot tell the receivers' copies apart has no `packets`. In the control, every row can.
    has_its_packets = path["packets"] == len(times) + 1000 if CONTROL else path["packets"] <= len(times) + 1000
    is_counted = sum(row["delivered"] for row in mine) > 10 and has_its_packets
    return is_counted and (len(delays) > 10 or not CONTROL) and not wrong, (
        f"{len(wrong)} of {len(delays)} delays to e lie outside their bound{shown}; the path has "
        f"{path['packets']} packets where {len(times) + 1000} went to e, and {path['duplicates']} duplicates"
    )


run(main)
