#include "packet/ip_header.h"

namespace sojourn::packet {
namespace {

constexpr int most_extensions = 16;
constexpr uint32_t shortest_extension = 8;

bool is_extension(const IpPacket& packet) {
  return packet.proto == protocol::authentication ||
         (packet.ipv6 && std::ranges::count(protocol::extensions, packet.proto) > 0);
}

/// The destination field changes at each waypoint, but the last address of the route does not.
void follow_route(const uint8_t* header, uint32_t size, IpPacket& packet) {
  enum RouteType : uint8_t { source_route = 0, mobile = 2, segments = 4 };
  if (header[3] == 0 || size < shortest_extension + sizeof(Address)) return;
  if (header[2] == segments) packet.dst = header + shortest_extension;
  if (header[2] == source_route || header[2] == mobile) packet.dst = header + size - sizeof(Address);
}

[[gnu::noinline]] Found skip_extensions(IpPacket& packet) {
  for (int count = 0; is_extension(packet) && packet.fragment != Fragment::later; ++count) {
    if (count == most_extensions || packet.length < shortest_extension) return Found::malformed;
    const uint8_t* header = packet.transport;
    uint32_t size = shortest_extension;
    if (packet.held >= size && packet.proto != protocol::fragmentation)
      size += header[1] * (packet.proto == protocol::authentication ? 4 : 8);
    if (size > packet.length) return Found::malformed;
    if (size > packet.held) {
      // The addresses are known, so the caller can still tell whether the missing bytes matter.
      packet.held = 0;
      break;
    }
    if (packet.proto == protocol::routing) follow_route(header, size, packet);
    if (packet.proto == protocol::fragmentation) {
      packet.fragment = fragment_of(load_be16(header + 2) >> 3, (header[3] & 1) != 0);
      packet.fragment_header = header;
    }
    packet.proto = header[0];
    packet.transport += size;
    packet.length -= size;
    packet.held -= size;
  }
  return Found::ip;
}

bool looks_like_ipv4(Rest rest) {
  const uint32_t header_bytes = (rest.at[0] & 0xf) * 4;
  const uint32_t length = load_be16(rest.at + 2);
  if (header_bytes < ipv4_header_bytes || header_bytes > std::min(rest.held, length)) return false;
  // Offload leaves the checksum blank on the machine that sends.
  if (header_bytes == ipv4_header_bytes && (length == rest.wire || load<uint16_t>(rest.at + 10) == 0)) return true;
  uint32_t sum = 0;
  for (uint32_t at = 0; at < header_bytes; at += 2) sum += load<uint16_t>(rest.at + at);
  return sum % UINT16_MAX == 0;
}

/// It has no checksum, so three of four signs must do: its length, its next header, and each address.
bool looks_like_ipv6(Rest rest) {
  constexpr uint32_t longest_jumbo = 9216;
  constexpr std::array usual{protocol::tcp, protocol::udp, protocol::icmp6, protocol::esp, protocol::sctp};
  const auto is_allocated = [](uint8_t first) { return (first >= 0x20 && first <= 0x2c) || first >= 0xfc; };
  const uint32_t length = ipv6_header_bytes + load_be16(rest.at + 4);
  const bool has_usual_next = std::ranges::count(usual, rest.at[6]) +
                                  std::ranges::count(protocol::tunnels, rest.at[6]) +
                                  std::ranges::count(protocol::extensions, rest.at[6]) >
                              0;
  const int signs =
      int{length == rest.wire} + int{has_usual_next} + int{is_allocated(rest.at[8])} + int{is_allocated(rest.at[24])};
  return length <= longest_jumbo && signs >= 3;
}

}  // namespace

bool looks_like_ip(Rest rest) {
  if (rest.held >= ipv4_header_bytes && rest.at[0] >> 4 == 4) return looks_like_ipv4(rest);
  return rest.held >= ipv6_header_bytes && rest.at[0] >> 4 == 6 && looks_like_ipv6(rest);
}

Found read_ipv4(Rest rest, IpPacket& out) {
  const Found found = read_base_header<false>(rest, out);
  return found == Found::ip && is_extension(out) ? skip_extensions(out) : found;
}

Found read_ipv6(Rest rest, IpPacket& out) {
  const Found found = read_base_header<true>(rest, out);
  return found == Found::ip && is_extension(out) ? skip_extensions(out) : found;
}

}  // namespace sojourn::packet
