#!/usr/bin/python3 -B
# bug: public-2
"""Multicast crosses the WAN in GRE between the sites' routers. The receiver prunes, inside that tunnel, and the
feed stops reaching it.

The source's edge goes on seeing the feed, and nothing is lost. Both hand-offs see the prune. Options: --control
(the same with no GRE), --ip-option (the prune has an IP option, and is then read), --one-in N (16), --seed N. """
import sys

from rig.analyzed_taps import (
    CONTROL,
    MULTICAST,
    Taps,
    ip,
    join_prune,
    network,
    option,
    pack,
    routed,
    run,
    total,
    udp,
    with_router_alert,
)


def main():
    source, group, way = "10.1.0.5", "239.1.1.1", ("a-e", "a-h", "b-h")

    def tunnel(src, dst, packet, n):
        return packet if CONTROL else ip(src, dst, 47, b"\0\0\x08\0" + packet, n, ttl=255)

    taps = Taps(40)
    taps.background(way)
    for time, joins in ((0.5, True), (12, False)):
        message = join_prune("10.2.254.2", "10.2.254.1", group, **{"joins" if joins else "prunes": [(source, 4)]})
        if "--ip-option" in sys.argv:
            message = with_router_alert(message)
        message = tunnel("10.2.255.1", "10.1.255.1", message, int(time))
        taps.see("b-h", time, message)
        taps.see("a-h", time + 0.02, message)
    for n, time in enumerate(taps.times(200)):
        packet = udp(source, group, 5004, 5004, pack("!BBHII", 128, 33, n, n * 450, 7) + taps.random.randbytes(100), n)
        taps.see("a-e", time, packet)
        if time < 12.02:
            taps.carry(time + 0.0001, tunnel("10.1.255.1", "10.2.255.1", routed(packet, 1), n), way[1:])
    got = total(taps.analyze(network(option("--one-in", 16), way, MULTICAST)), "end_to_end", dst=group)
    return (
        got["delivered"] > 50 and not got["lost"],
        f"the receiver left, and nothing was lost; end_to_end has {dict(got)}",
    )


run(main)
