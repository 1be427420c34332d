// Reads IPv4 and IPv6 headers, with their options and extension headers.
#pragma once

#include <algorithm>

#include "packet/dissect.h"

namespace sojourn::packet {

/// What is left of a frame.
struct Rest {
  const uint8_t* at = nullptr;
  uint32_t held = 0;  ///< In the capture.
  uint32_t wire = 0;  ///< On the wire. Never less than `held`.

  static Rest of(const Frame& frame) {
    const auto held = static_cast<uint32_t>(frame.bytes.size());
    return {frame.bytes.data(), held, std::max(held, frame.wire_length)};
  }

  /// Stops at the end of what is held, so that any later read finds too little.
  [[nodiscard, gnu::always_inline]] Rest after(uint32_t bytes) const {
    const uint32_t taken = std::min(bytes, held);
    return {at + taken, held - taken, wire - std::min(bytes, wire)};
  }
  /// Why fewer than `bytes` are held.
  [[nodiscard]] Found lacking(uint32_t bytes) const { return bytes <= wire ? Found::cut_short : Found::ends_early; }
};

inline constexpr uint32_t ipv4_header_bytes = 20;
inline constexpr uint32_t ipv6_header_bytes = 40;
inline constexpr uint32_t longest_trailer = 64;

/// Whether an IP header starts here and accounts for the rest of the frame, less padding and trailers.
[[gnu::always_inline]] inline bool fills_frame(Rest rest) {
  if (rest.held < 6) return false;
  uint32_t length = 0;
  if (rest.at[0] >> 4 == 4 && (rest.at[0] & 0xf) >= 5) length = load_be16(rest.at + 2);
  if (rest.at[0] >> 4 == 6) length = ipv6_header_bytes + load_be16(rest.at + 4);
  return length >= ipv4_header_bytes && length <= rest.wire && rest.wire - length <= longest_trailer;
}

/// Whether what follows MPLS labels is plainly IP. A pseudowire's first address can pass for a header that fills the
/// frame, but then an EtherType stands where the source address should.
[[gnu::always_inline]] inline bool is_labelled_ip(Rest rest) {
  if (rest.held < ethernet_bytes || !fills_frame(rest)) return false;
  const uint16_t type = load_be16(rest.at + ethernet_bytes - 2);
  return type != ethertype::ipv4 && (type < ethertype::vlan || type > ethertype::other_old_service_vlan);
}

/// Whether an IP header starts here, on its own evidence. Random bytes pass about once in a million tries.
[[nodiscard]] bool looks_like_ip(Rest rest);

inline Fragment fragment_of(uint32_t offset, bool more_follow) {
  if (offset != 0) return Fragment::later;
  return more_follow ? Fragment::first : Fragment::whole;
}

/// Reads one header, leaving any extension headers as the start of the transport.
template <bool Ipv6>
[[nodiscard, gnu::always_inline]] inline Found read_base_header(Rest rest, IpPacket& out) {
  constexpr uint32_t least_bytes = Ipv6 ? ipv6_header_bytes : ipv4_header_bytes;
  if (rest.held < least_bytes) return rest.lacking(least_bytes);
  const uint8_t* header = rest.at;
  const uint32_t header_bytes = Ipv6 ? least_bytes : (header[0] & 0xf) * 4;
  const uint32_t length_field = load_be16(header + (Ipv6 ? 4 : 2));
  out.ipv6 = Ipv6;
  if constexpr (Ipv6) {
    out.src = header + 8;
    out.dst = header + 24;
    out.id = 0;
    out.proto = header[6];
    out.dscp = load_be16(header) >> 6 & 0x3f;
    out.fragment = Fragment::whole;
    out.length = length_field;
  } else {
    out.src = header + 12;
    out.dst = header + 16;
    out.id = load_be16(header + 4);
    out.proto = header[9];
    out.dscp = header[1] >> 2;
    out.fragment = fragment_of(load_be16(header + 6) & 0x1fff, (header[6] & 0x20) != 0);
    out.length = length_field - header_bytes;
  }
  out.unsized = length_field == 0 && (out.proto == protocol::tcp || rest.wire > least_bytes + longest_ordinary);
  if (header[0] >> 4 != (Ipv6 ? 6 : 4) || header_bytes < least_bytes) return Found::malformed;
  if (!Ipv6 && length_field < header_bytes && !out.unsized) return Found::malformed;
  const Rest payload = rest.after(header_bytes);
  if (out.unsized) [[unlikely]]
    out.length = payload.wire;
  out.transport = payload.at;
  out.held = std::min(out.length, payload.held);
  return Found::ip;
}

[[nodiscard]] Found read_ipv4(Rest rest, IpPacket& out);
[[nodiscard]] Found read_ipv6(Rest rest, IpPacket& out);

[[nodiscard, gnu::always_inline]] inline uint8_t hop_limit_of(const IpPacket& packet) {
  return packet.src[packet.ipv6 ? -1 : -4];
}

}  // namespace sojourn::packet
