#!/usr/bin/python3 -B
# bug: public-7
"""A host pings a server behind a 1:1 NAT whose public address is in `prefixes`. The WAN drops 5% of the requests.

Options: --control (no NAT), --client (the pinging host is behind the NAT, and replies are dropped), --one-in N (1),
--seed N. """
import sys

from rig.analyzed_taps import CONTROL, Taps, ip, network, option, pack, routed, run, summed, total


def main():
    taps, dropped, at_client, one_in = Taps(30), 0, "--client" in sys.argv, option("--one-in", 1)
    taps.background()

    def echo(probe, is_reply, n, data):
        client = "198.51.100.1" if at_client and probe == "b-h" and not CONTROL else "10.1.0.5"
        server = "203.0.113.1" if not at_client and probe == "a-h" and not CONTROL else "10.2.0.5"
        ends = (server, client) if is_reply else (client, server)
        return ip(*ends, 1, summed(pack("!BBHHH", 0 if is_reply else 8, 0, 0, 9, n) + data), n + 9000 * is_reply)

    for n, time in enumerate(taps.times(20 * one_in)):
        data, is_dropped = taps.random.randbytes(56), taps.random.random() < 0.05
        dropped += is_dropped
        for is_reply, (near, far) in enumerate((("a-h", "b-h"), ("b-h", "a-h"))):
            taps.see(near, time, echo(near, is_reply, n, data))
            if is_dropped and is_reply == at_client:
                break
            time += taps.delay()
            taps.see(far, time, routed(echo(far, is_reply, n, data), 3))
            time += 0.001
    rows = taps.analyze(network(one_in, a=["198.51.100.1/32"], b=["203.0.113.1/32"]))
    got = total(rows, src_site="b" if at_client else "a", proto=1)
    held = got["delivered"] > 100 and (
        got["lost"] == dropped if one_in == 1 else got["lost"] > 0 and not got["unknown"]
    )
    return held, f"{dropped} pings were dropped; the rows have {dict(got)}"


run(main)
