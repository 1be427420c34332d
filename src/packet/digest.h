// The layout of a digest, whose leading bits survive the devices that rewrite headers (docs/selection.md#the-digest).
#pragma once

#include <bit>

#include "base/flow.h"
#include "base/time.h"

namespace sojourn::packet {

/// So many leading bits depend on the packet's core alone.
inline constexpr int core_bits = 32;
/// So many depend on no address and no port. Every record carries them.
inline constexpr int portable_bits = 46;

constexpr uint32_t core_of(uint64_t digest) { return digest >> (64 - core_bits); }
constexpr uint64_t portable_part_of(uint64_t digest) { return digest >> (64 - portable_bits); }

/// All that a digest owes to its flow: this is XORed into the bits after the portable ones, and a reader can take it
/// out again. It is stored, so it must never change.
inline uint64_t flow_mark(const FlowKey& flow) {
  constexpr uint64_t odd = 0x9e3779b97f4a7c15;
  const auto src = std::bit_cast<std::array<uint64_t, 2>>(flow.src);
  const auto dst = std::bit_cast<std::array<uint64_t, 2>>(flow.dst);
  uint64_t hash = (uint64_t{flow.src_port} << 16 | flow.dst_port) * odd;
  for (const uint64_t word : {src[0], src[1], dst[0], dst[1]}) hash = (std::rotl(hash, 32) ^ word) * odd;
  return (hash ^ hash >> 32) * odd >> portable_bits;
}

/// Where a frame runs that is on no lane.
enum class OffLane : uint8_t {
  outside,  ///< An address belongs to no site, and the source is not the probe's site. A public NAT gives these.
  leaving,  ///< From the probe's site to an address of none.
  local,    ///< Within the probe's site. A balancer or proxy there gives these.
  transit,  ///< Both addresses are at other sites.
  extra,    ///< Anywhere. Its trace is kept whatever selection says (packet/extra_traces.h).
};
inline constexpr size_t off_lane_kinds = 5;

inline constexpr int port_tag_bits = 10;
/// It is stored, so it must never change.
constexpr uint16_t port_tag(uint16_t port) { return port * 0x9e3779b1U >> (32 - port_tag_bits); }

/// What is kept of a selected frame that is on no lane. It may be a lane's packet under other addresses.
struct Trace {
  Nanos stamp{};
  uint64_t digest = 0;
  uint16_t port = 0;  ///< The one that a NAT or proxy is likeliest to have left alone.
  OffLane kind = OffLane::outside;
};

}  // namespace sojourn::packet
