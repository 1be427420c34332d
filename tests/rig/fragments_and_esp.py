"""two_sites.py, and a few more packets."""
import struct

from rig import two_sites as rig  # noqa: F401


def piece(packet, begin, end):
    """One fragment of an IPv4 packet."""
    flags = begin // 8 | (end < len(packet) - 20) << 13
    head = packet[:2] + struct.pack("!H", 20 + end - begin) + packet[4:6] + struct.pack("!H", flags) + packet[8:10]
    check = struct.pack("!H", rig.checksum(head + packet[12:20]))
    return head + check + packet[12:20] + packet[20 + begin : 20 + end]


def esp(net, number, src="203.0.113.7", dst="10.2.9.9"):
    return rig.ip(src, dst, 50, struct.pack("!II", 77, number) + net.random.randbytes(120), ident=number)


HUB_WAY = "a-h1", "b-h1", "b-h2", "c-h2"


def through_hub(net, pps, ends_at, way=HUB_WAY):
    """`ends_at` gives the addresses and ports of the k-th packet at each of the four taps."""
    for k, t in enumerate(net.times(pps)):
        data = net.random.randbytes(64)
        for hop, delay in enumerate((0, 0.02, 0.0201, 0.04)):
            net.see(way[hop], t + delay, rig.udp(*ends_at(hop, k), data, ident=k + 1, ttl=64 - hop))


def hub_net(**more):
    """Sites a and c exchange 50 packets a second through the hub b, which is tapped on both sides."""
    net = rig.Net(" ".join(HUB_WAY), carriers={one: "Blue" if one[-1] == "1" else "Red" for one in HUB_WAY}, **more)
    with open(net.config, "w") as file:
        file.write(net.text.replace('name = "a"\n', 'name = "a"\nvia = ["b"]\n'))
    through_hub(net, 50, lambda hop, k: ("10.1.0.10", "10.3.0.10", 7100, 7100))
    through_hub(net, 50, lambda hop, k: ("10.3.0.10", "10.1.0.10", 7100, 7100), HUB_WAY[::-1])
    return net
