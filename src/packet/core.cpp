// Where the usual fields would leave nothing to tell a flow's packets apart, the core takes more:
// - A SYN with no IP ID, as in IPv6 or with an ID of 0, adds its timestamps.
// - TCP with no timestamps, no IP ID, and no data but one repeated byte adds its sequence and acknowledgement numbers.
// - UDP with no data but one repeated byte adds its IP ID.
// - Any packet with under 40 bytes to hash, for a short snap length, adds all that the digest has but addresses and
//   ports.
#include "packet/core.h"

#include <bit>
#include <functional>

#include "packet/quotes.h"

namespace sojourn::packet {
namespace {

// In the words of a head.
constexpr uint64_t low_half = UINT32_MAX;
constexpr uint64_t third_quarter = uint64_t{UINT16_MAX} << 32;

/// Where two of a segment's options lie, as far as they are hashed.
struct TcpOptions {
  ByteView timestamps;
  ByteView sack_edges;
};

uint32_t tcp_data_start(ByteView segment) {
  return std::clamp<uint32_t>(4 * (segment[12] >> 4), tcp_header_bytes, segment.size());
}

/// `segment` holds the fixed header.
TcpOptions find_options(ByteView segment) {
  enum Kind : uint8_t { end_of_list = 0, padding = 1, sack = 5, timestamps = 8 };
  constexpr size_t timestamps_bytes = 8;
  TcpOptions found;
  ByteView left = segment.first(tcp_data_start(segment)).subspan(tcp_header_bytes);
  while (left.size() >= 2 && left[0] != end_of_list && (left[0] == padding || left[1] >= 2)) {
    const ByteView option = left.first(left[0] == padding ? 1 : std::min<size_t>(left[1], left.size()));
    if (option[0] == timestamps && option.size() == 2 + timestamps_bytes) found.timestamps = option.subspan(2);
    if (option[0] == sack) found.sack_edges = option.subspan(2);
    left = left.subspan(option.size());
  }
  return found;
}

/// Data of one repeated byte, or none, cannot tell a flow's packets apart.
bool is_varied(ByteView data) { return std::ranges::adjacent_find(data, std::not_equal_to()) != data.end(); }

bool is_echo(const IpPacket& packet, ByteView hashed) {
  if (hashed.size() < shape_of(packet.proto).bytes) return false;
  if (packet.proto == protocol::icmp) return hashed[0] == 0 || hashed[0] == 8;
  return packet.proto == protocol::icmp6 && (hashed[0] == 128 || hashed[0] == 129);
}

bool may_be_spared_error(const IpPacket& packet, Hashing hashing) {
  return (packet.proto == protocol::icmp || packet.proto == protocol::icmp6) && hashing.spares_quotes;
}

Core without_flow(const IpPacket& packet, ByteView hashed) {
  IpPacket over_those_bytes = packet;
  over_those_bytes.transport = hashed.data();
  const Invariant words = invariant_of(over_those_bytes, hashed.size());
  Core core{{words.head[0], words.head[1], words.head[2]}, words.body};
  if (packet.has_ports()) core.head[0] &= ~low_half;
  return core;
}

Core tcp_core(const IpPacket& packet, ByteView hashed) {
  const TcpOptions options = find_options(hashed);
  std::array<uint8_t, most_hashed_bytes> blanked;
  if (!options.sack_edges.empty()) {
    std::ranges::copy(hashed, blanked.begin());
    std::fill_n(blanked.begin() + (options.sack_edges.data() - hashed.data()), options.sack_edges.size(), 0);
    hashed = ByteView(blanked).first(hashed.size());
  }
  Core core = without_flow(packet, hashed);
  const bool is_syn = (core.head[1] & tcp_syn) != 0;
  const bool is_stamped = !options.timestamps.empty();
  // A middlebox may strip a SYN's timestamps, so they count only where no ID can stand in for them.
  if (is_syn && is_stamped && packet.id == 0) core.body[0] = load<uint64_t>(options.timestamps.data());
  if (is_stamped || packet.id != 0 || (!is_syn && is_varied(hashed.subspan(tcp_data_start(hashed))))) {
    core.head[0] = 0;
    core.head[1] &= ~low_half;
  }
  return core;
}

}  // namespace

Core read_core(const IpPacket& packet, Hashing hashing) {
  const uint32_t limit = hashing.limit;
  const ByteView hashed(packet.transport, std::min(packet.length, limit));
  const uint32_t header_bytes = shape_of(packet.proto).bytes;
  if (may_be_spared_error(packet, hashing)) {
    if (const auto error = bare_error(packet.proto, hashed))
      return without_flow(packet, ByteView(error->bytes).first(hashed.size()));
  }
  if (limit < least_limit_for_sparing || hashed.size() < header_bytes) return without_flow(packet, hashed);
  if (packet.proto == protocol::tcp) return tcp_core(packet, hashed);
  Core core = without_flow(packet, hashed);
  // A NAT changes an echo's ID. Offload changes UDP's length, which lies in the same place.
  if (packet.proto == protocol::udp || is_echo(packet, hashed)) core.head[0] &= ~third_quarter;
  // A proxy gives a datagram a new IP ID.
  if (packet.proto == protocol::udp && is_varied(hashed.subspan(header_bytes))) core.head[2] &= low_half;
  return core;
}

Trimmings read_trimmings(const IpPacket& packet, Hashing hashing) {
  const ByteView hashed(packet.transport, std::min(packet.length, hashing.limit));
  Trimmings trimmings{.id = packet.id};
  if (hashed.size() < shape_of(packet.proto).bytes) return trimmings;
  if (packet.proto == protocol::udp || is_echo(packet, hashed)) trimmings.numbers = load_be16(&hashed[4]);
  if (may_be_spared_error(packet, hashing)) {
    if (const auto error = bare_error(packet.proto, hashed)) trimmings.numbers = error->numbers;
  }
  if (packet.proto != protocol::tcp) return trimmings;
  trimmings.numbers = __builtin_bswap64(load<uint64_t>(&hashed[4]));
  if ((load<uint64_t>(&hashed[8]) & tcp_syn) != 0) {
    trimmings.is_syn_without_id = packet.id == 0;
    return trimmings;
  }
  // Nearly all segments have no options, or only two bytes of padding and their timestamps.
  const uint32_t option_bytes = tcp_data_start(hashed) - tcp_header_bytes;
  if (option_bytes == 0 || (option_bytes == 12 && load<uint32_t>(&hashed[tcp_header_bytes]) == 0x0a080101)) [[likely]]
    return trimmings;
  constexpr uint64_t odd = 0x9e3779b97f4a7c15;
  for (const uint8_t byte : find_options(hashed).sack_edges)
    trimmings.numbers = (std::rotl(trimmings.numbers, 32) ^ byte) * odd;
  return trimmings;
}

bool has_varied_datagram(const IpPacket& packet, Hashing hashing) {
  const ByteView hashed(packet.transport, std::min(packet.length, hashing.limit));
  const uint32_t header_bytes = shape_of(packet.proto).bytes;
  return packet.proto == protocol::udp && hashing.limit >= least_limit_for_sparing && hashed.size() >= header_bytes &&
         is_varied(hashed.subspan(header_bytes));
}

bool is_bare_syn(const IpPacket& packet, uint32_t limit) {
  const ByteView hashed(packet.transport, std::min(packet.length, limit));
  return packet.proto == protocol::tcp && packet.id == 0 && hashed.size() >= tcp_header_bytes &&
         (load<uint64_t>(&hashed[8]) & tcp_syn) != 0 && find_options(hashed).timestamps.empty();
}

}  // namespace sojourn::packet
