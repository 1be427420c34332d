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

  /// Stops at the end of what is held, so that any later read finds too little.
  [[nodiscard]] Rest after(uint32_t bytes) const {
    const uint32_t taken = std::min(bytes, held);
    return {at + taken, held - taken, wire - std::min(bytes, wire)};
  }
  /// Why fewer than `bytes` are held.
  [[nodiscard]] Found lacking(uint32_t bytes) const { return bytes <= wire ? Found::cut_short : Found::malformed; }
};

inline constexpr uint32_t ipv4_header_bytes = 20;
inline constexpr uint32_t ipv6_header_bytes = 40;

[[nodiscard]] Found read_ipv4(Rest rest, IpPacket& out);
[[nodiscard]] Found read_ipv6(Rest rest, IpPacket& out);

}  // namespace sojourn::packet
