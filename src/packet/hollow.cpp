#include "packet/hollow.h"

#include <utility>

namespace sojourn::packet {
namespace {

/// EIGRP, OSPF, PIM and VRRP.
constexpr std::array<uint8_t, 4> router_protocols{88, 89, 103, 112};
/// RIP, RIPng, LDP, HSRP and its IPv6 form, and BFD with its echo, multihop and per-link forms.
constexpr std::array<uint16_t, 9> router_ports{520, 521, 646, 1985, 2029, 3784, 3785, 4784, 6784};

/// LLDP, spanning tree, LACP and their kin, and Cisco's forms of them. The switch speaks them on the tap's own port.
bool is_for_the_bridge(const Frame& frame) {
  constexpr std::array<uint8_t, 5> reserved{0x01, 0x80, 0xc2, 0, 0};
  constexpr std::array<uint8_t, 5> cisco{0x01, 0x00, 0x0c, 0xcc, 0xcc};
  if (frame.link_type != link::ethernet || frame.bytes.size() < ethernet_bytes) return false;
  const ByteView start = frame.bytes.first(reserved.size());
  return (std::ranges::equal(start, reserved) && frame.bytes[5] < 0x10) || std::ranges::equal(start, cisco);
}

/// What a host says on a link where it has no address: solicitations, DHCP, group reports and mDNS.
bool is_for_the_link(const IpPacket& packet) {
  if (packet.ipv6) return packet.is_multicast() && (packet.dst[1] & 0xf) <= 2;
  return load_be32(packet.dst) >> 8 == 0xe00000 || load_be32(packet.dst) == UINT32_MAX;
}

}  // namespace

bool is_greeting(const IpPacket& packet) {
  return std::ranges::count(router_protocols, packet.proto) > 0 ||
         (packet.proto == protocol::udp && std::ranges::count(router_ports, packet.dst_port()) > 0);
}

bool HollowFrames::is_hollow(const Frame& frame, const IpPacket* packet) {
  if (packet != nullptr && is_greeting(*packet)) return false;
  if (frame.own || is_for_the_bridge(frame) || (packet != nullptr && is_for_the_link(*packet))) return true;
  // A cooked header keeps no destination address.
  const bool is_cooked = frame.link_type == link::cooked || frame.link_type == link::cooked2;
  if (!reaches_any_port(frame) && !(packet != nullptr ? packet->is_multicast() : is_cooked)) return false;
  // A file does not say which frames are its host's. But one host's ARP comes seldom, and a mirrored LAN's all the
  // time.
  constexpr Nanos longest_gap = 1s;
  const auto stamp = static_cast<uint64_t>(frame.stamp.count());
  return stamp - std::exchange(last_broadcasts_[frame.interface], stamp) > longest_gap.count();
}

}  // namespace sojourn::packet
