#!/usr/bin/python3 -B
# bug: public-1
"""A multicast feed crosses a NAT whose public address is in no site. Every packet arrives, and the far tap sees it.

Options: --control (the same feed and NAT, as unicast), --one-in N (16), --seed N, and --kind:
  source   the NAT gives the feed a source address of no site (the default)
  local    the receiver's firewall gives it a source address of the receiver's own
  group    the receiver's router maps the group to one that no table lists
  reflect  a unicast feed is turned into a group that no table lists
"""
from rig.analyzed_taps import CONTROL, MULTICAST, Taps, igmp2, network, option, pack, run, total, udp


def main():
    source, group, host = "10.1.0.5", "239.1.1.1", "10.2.0.5"
    kinds = {
        "source": (group, "192.0.2.9", group),
        "local": (group, "10.2.9.9", group),
        "group": (group, source, "239.7.9.9"),
        "reflect": (host, source, "239.7.9.9"),
    }
    dst, far_src, far_dst = (host, "192.0.2.9", host) if CONTROL else kinds[option("--kind", "source")]
    taps = Taps(30)
    taps.background()
    taps.see("b-h", 0.5, igmp2("10.2.0.5", group, True))
    for n, time in enumerate(taps.times(200)):
        data = pack("!BBHII", 128, 33, n, n * 450, 7) + taps.random.randbytes(100)
        taps.see("a-h", time, udp(source, dst, 5004, 5004, data, n))
        taps.see("b-h", time + taps.delay(), udp(far_src, far_dst, 5004, 5004, data, n, ttl=61))
    got = total(taps.analyze(network(option("--one-in", 16), more=MULTICAST)), src=source)
    return got["sent"] > 100 and not got["lost"], f"all 5000 packets arrived; the feed's wan rows have {dict(got)}"


run(main)
