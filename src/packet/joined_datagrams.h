// Offload of UDP joins whole datagrams under one header. In a tunnel the first packet inside then looks ordinary, and
// the rest would pass unseen behind it (docs/frames.md#merged-frames).
#pragma once

#include "packet/ip_header.h"

namespace sojourn::packet {

/// Whether more of the tunnel's datagrams follow `inner`, which is the packet at the start of this one.
[[nodiscard, gnu::always_inline]] inline bool holds_more_datagrams(const IpPacket& tunnel, const IpPacket& inner) {
  constexpr uint32_t udp_header_bytes = 8;
  const size_t end = inner.transport - tunnel.transport + inner.length;
  if (tunnel.proto != protocol::udp || tunnel.length <= end + longest_trailer) [[likely]]
    return false;
  // A mirror's frame may have a long trailer, which does not begin as the tunnel's header does.
  return end + sizeof(uint16_t) > tunnel.held ||
         load<uint16_t>(tunnel.transport + end) == load<uint16_t>(tunnel.transport + udp_header_bytes);
}

}  // namespace sojourn::packet
