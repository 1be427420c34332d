#include "packet/ip_header.h"

namespace sojourn::packet {
namespace {

enum Extension : uint8_t { hop_by_hop = 0, routing = 43, fragmentation = 44, authentication = 51, destination = 60 };
constexpr int most_extensions = 16;
constexpr uint32_t shortest_extension = 8;

bool is_extension(const IpPacket& packet) {
  constexpr uint64_t of_ipv4 = 1ULL << authentication;
  constexpr uint64_t of_ipv6 =
      of_ipv4 | 1ULL << hop_by_hop | 1ULL << routing | 1ULL << fragmentation | 1ULL << destination;
  return packet.proto < 64 && ((packet.ipv6 ? of_ipv6 : of_ipv4) >> packet.proto & 1) != 0;
}

Fragment fragment_of(uint32_t offset, bool more_follow) {
  if (offset != 0) return Fragment::later;
  return more_follow ? Fragment::first : Fragment::whole;
}

/// The destination field changes at each waypoint, but the last address of the route does not.
void follow_route(const uint8_t* header, uint32_t size, IpPacket& packet) {
  enum RouteType : uint8_t { source_route = 0, mobile = 2, segments = 4 };
  if (header[3] == 0 || size < shortest_extension + sizeof(Address)) return;
  if (header[2] == segments) packet.dst = header + shortest_extension;
  if (header[2] == source_route || header[2] == mobile) packet.dst = header + size - sizeof(Address);
}

Found skip_extensions(IpPacket& packet) {
  for (int count = 0; is_extension(packet) && packet.fragment != Fragment::later; ++count) {
    if (count == most_extensions || packet.length < shortest_extension) return Found::malformed;
    const uint8_t* header = packet.transport;
    uint32_t size = shortest_extension;
    if (packet.held >= size && packet.proto != fragmentation)
      size += header[1] * (packet.proto == authentication ? 4 : 8);
    if (size > packet.length) return Found::malformed;
    if (size > packet.held) {
      // The addresses are known, so the caller can still tell whether the missing bytes matter.
      packet.held = 0;
      break;
    }
    if (packet.proto == routing) follow_route(header, size, packet);
    if (packet.proto == fragmentation) packet.fragment = fragment_of(load_be16(header + 2) >> 3, (header[3] & 1) != 0);
    packet.proto = header[0];
    packet.transport += size;
    packet.length -= size;
    packet.held -= size;
  }
  return Found::ip;
}

Found find_transport(Rest payload, uint32_t length, IpPacket& packet) {
  packet.transport = payload.at;
  packet.length = packet.unsized ? payload.wire : length;
  packet.held = std::min(packet.length, payload.held);
  return is_extension(packet) ? skip_extensions(packet) : Found::ip;
}

void copy_address(const uint8_t* from, bool ipv6, Address& to) {
  if (ipv6) {
    std::memcpy(to.data(), from, sizeof to);
  } else {
    to[10] = to[11] = 0xff;
    std::memcpy(&to[12], from, 4);
  }
}

}  // namespace

FlowKey IpPacket::flow() const {
  FlowKey key{.src_port = src_port(), .dst_port = dst_port(), .proto = proto, .dscp = dscp};
  copy_address(src, ipv6, key.src);
  copy_address(dst, ipv6, key.dst);
  return key;
}

Found read_ipv4(Rest rest, IpPacket& out) {
  if (rest.held < ipv4_header_bytes) return rest.lacking(ipv4_header_bytes);
  const uint8_t* header = rest.at;
  const uint32_t header_bytes = (header[0] & 0xf) * 4;
  const uint32_t total = load_be16(header + 2);
  const uint16_t fragment = load_be16(header + 6);
  out.src = header + 12;
  out.dst = header + 16;
  out.id = load_be16(header + 4);
  out.proto = header[9];
  out.dscp = header[1] >> 2;
  out.ipv6 = false;
  out.unsized = total == 0 && (out.proto == protocol::tcp || rest.wire > UINT16_MAX);
  out.fragment = fragment_of(fragment & 0x1fff, (fragment & 0x2000) != 0);
  if (header[0] >> 4 != 4 || header_bytes < ipv4_header_bytes || (total < header_bytes && !out.unsized)) {
    return Found::malformed;
  }
  return find_transport(rest.after(header_bytes), total - header_bytes, out);
}

Found read_ipv6(Rest rest, IpPacket& out) {
  if (rest.held < ipv6_header_bytes) return rest.lacking(ipv6_header_bytes);
  const uint8_t* header = rest.at;
  if (header[0] >> 4 != 6) return Found::malformed;
  const uint32_t length = load_be16(header + 4);
  out.src = header + 8;
  out.dst = header + 24;
  out.id = 0;
  out.proto = header[6];
  out.dscp = load_be16(header) >> 6 & 0x3f;
  out.ipv6 = true;
  out.unsized = length == 0 && (out.proto == protocol::tcp || rest.wire > UINT16_MAX);
  out.fragment = Fragment::whole;
  return find_transport(rest.after(ipv6_header_bytes), length, out);
}

}  // namespace sojourn::packet
