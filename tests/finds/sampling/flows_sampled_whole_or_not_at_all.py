#!/usr/bin/python3 -B
# bug: cases-7
"""Flows of 480 distinct packets get no sample at 1 in 16, and no row says so. The path's must count the packets that
had no draw of their own as `undrawn`, or its `companions` must allow for those that were drawn together.

Options: --control, --cluster, --seed N, and --kind:
  acks   IPv6 ACKs, twelve in each tick of their timestamp. The control is IPv4.
  pings  IPv6 pings with fixed data, each with a new ID and sequence number 1 (the default). The control numbers them.
  tail   datagrams with no IP ID, whose counter is in their last bytes. The control has it first.
"""
from rig.analyzed_taps import CONTROL, Taps, ip, network, option, pack, raw, routed, run, summed, tcp, total, udp

KIND = option("--kind", "pings")


def main():
    taps, flows = Taps(26), 60
    taps.background()
    for flow in range(flows):
        for n in range(480):
            time = 1 + n // 12 / 2 + flow / 200 + n % 12 * 0.00002
            src, dst = f"10.1.3.{1 + flow}", "10.2.7.2"
            if KIND == "acks":
                ends = (src, dst) if CONTROL else (f"2001:db8:1::{1 + flow}", "2001:db8:2::2")
                packet = tcp(
                    *ends, 42000 + flow, 443, 1, 2856 * n, ident=1 + n, stamps=(flow * 10**6 + n // 12 * 500, 7)
                )
            elif KIND == "pings":
                src, dst = f"2001:db8:1::{1 + flow}", "2001:db8:2::2"
                echo = (
                    pack("!BBHHH", 128, 0, 0, 480 * flow + n, n if CONTROL else 1) + b"abcdefghijklmnopqrstuvwabcdefghi"
                )
                time, packet = 1 + n / 24 + flow / 2000, ip(
                    src, dst, 58, summed(echo, 2, raw(src) + raw(dst) + pack("!HH", 58, len(echo)))
                )
            else:
                parts = [bytes([flow, 0x55]) * 100, pack("!I", n)]
                time, packet = 1 + n / 24 + flow / 2000, udp(
                    src, dst, 42000 + flow, 443, b"".join(parts[::-1] if CONTROL else parts)
                )
            taps.see("a-h", time, packet)
            taps.see("b-h", time + 0.02, routed(packet, 3))
    rows = taps.analyze(network(16))
    sums = [total(rows, src=f"10.1.3.{1 + flow}") + total(rows, src=f"2001:db8:1::{1 + flow}") for flow in range(flows)]
    kept = sorted(one["sent"] + one["repeats"] for one in sums)
    paths = [row for row in rows if (row["segment"], row["src_site"], row["flow"]) == ("wan", "a", None)]
    undrawn, companions = (sum(row.get(count, 0) for row in paths) for count in ("undrawn", "companions"))
    if CONTROL:
        is_told = kept[0] >= 5 and kept[-1] <= 70 and undrawn == 0
    elif KIND == "acks":
        is_told = companions == 11 * sum(kept) > 0
    else:
        # A hash counts from its twenty-first repeat on.
        is_told = 0.9 * 480 * kept.count(0) <= undrawn <= 480 * kept.count(0)
    return (
        is_told,
        f"{flows} flows are due 30 samples each, and got {kept[0]} to {kept[-1]}; {kept.count(0)} got none; "
        f"their path has {undrawn} undrawn packets and {companions} companions",
    )


run(main)
