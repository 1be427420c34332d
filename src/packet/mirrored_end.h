// A packet that a tap has only from a mirror which otherwise just passes it (packet/passing_mirrors.h) may or may not
// have reached the tap's own point. It gets no record, and is named among its batch's `outside` instead.
#pragma once

#include "packet/outside.h"

namespace sojourn::packet {

/// Counts all such packets. It is so small that a batch always names it.
inline constexpr uint32_t any_mirrored_end = 2;

/// It is stored, so it must never change. Of the digest it takes only what the matcher has of every record: its
/// leading zeros up to 40, and its bits 41 to 46.
inline uint32_t mirrored_end(const FlowKey& flow, int leading_zeros, uint64_t digest) {
  const uint64_t packet = static_cast<uint64_t>(std::min(leading_zeros, 40)) << 6 | (digest >> 18 & 63);
  const uint64_t ends = uint64_t{end_of(flow, Side::source)} << 32 | end_of(flow, Side::destination);
  return std::max<uint32_t>((ends ^ packet) * 0x9e3779b97f4a7c15 >> 32, any_mirrored_end + 1);
}

}  // namespace sojourn::packet
