#include "packet/invariant.h"

#include <optional>

namespace sojourn::packet {
namespace {

constexpr uint32_t modulus = 0xffff;

/// A ones' complement sum gives the same result in either byte order, so words are added as they lie in memory.
[[gnu::always_inline]] inline uint64_t sum_of(const uint8_t* bytes, uint32_t size) {
  unsigned __int128 words = 0;
  for (; size >= 8; bytes += 8, size -= 8) words += load<uint64_t>(bytes);
  uint64_t sum = (static_cast<uint64_t>(words) & UINT32_MAX) + (static_cast<uint64_t>(words) >> 32) +
                 static_cast<uint64_t>(words >> 64);
  if (size >= 4) sum += load<uint32_t>(bytes);
  if ((size & 2) != 0) sum += load<uint16_t>(bytes + (size & 4));
  return sum + ((size & 1) != 0 ? bytes[size - 1] : 0);
}

std::optional<uint32_t> checksum_position(uint8_t proto) {
  if (proto == protocol::tcp) return 16;
  if (proto == protocol::udp) return 6;
  if (proto == protocol::icmp || proto == protocol::icmp6) return 2;
  return std::nullopt;
}

uint64_t pseudo_header_sum(const IpPacket& packet) {
  if (packet.proto == protocol::icmp) return 0;
  const uint64_t addresses =
      packet.ipv6 ? sum_of(packet.src, 16) + sum_of(packet.dst, 16) : sum_of(packet.src, 4) + sum_of(packet.dst, 4);
  return addresses + __builtin_bswap16(packet.proto) + __builtin_bswap16(packet.length);
}

std::optional<uint16_t> checksum_field(const IpPacket& packet) {
  const auto position = checksum_position(packet.proto);
  if (!position || packet.held < *position + 2) return std::nullopt;
  return load<uint16_t>(packet.transport + *position);
}

}  // namespace

bool has_unfinished_checksum(const IpPacket& packet) {
  const auto field = checksum_field(packet);
  return field && *field % modulus == pseudo_header_sum(packet) % modulus;
}

bool has_finished_checksum(const IpPacket& packet) {
  return checksum_field(packet).value_or(0) != 0 && !has_unfinished_checksum(packet);
}

uint16_t check_of(const IpPacket& packet, uint32_t udp_bytes) {
  const auto position = checksum_position(packet.proto);
  const bool has_field = position && packet.held >= *position + 2;
  // MSS clamping rewrites the checksum of a SYN.
  if (has_field && packet.proto == protocol::tcp && (packet.transport[13] & 0x02) != 0) return 0;
  const uint16_t field = has_field ? load<uint16_t>(packet.transport + *position) : 0;
  if (packet.proto == protocol::udp && packet.held >= udp_bytes)
    return (sum_of(packet.transport, udp_bytes) % modulus + modulus - field) % modulus;
  if (packet.held < packet.length || packet.fragment != Fragment::whole) return __builtin_bswap16(field % modulus);
  const uint64_t sum = sum_of(packet.transport, packet.length) + (has_field ? pseudo_header_sum(packet) : 0);
  return __builtin_bswap16((modulus + field - sum % modulus) % modulus);
}

}  // namespace sojourn::packet
