// Records keep only their microsecond, and a slice lists each DSCP of a flow apart. So where one flow's packets pass
// within a microsecond under different DSCPs, their order is written down beside the records.
#pragma once

#include "batch/batch.h"
#include "batch/repeats.h"

namespace sojourn::batch {

/// The records of one flow and microsecond.
struct Tie {
  uint32_t offset_us = 0;
  std::vector<uint16_t> names;  ///< Each one's name_in_tie(), in the tap's order.

  bool operator==(const Tie&) const = default;
};

/// The last bits that every record carries. They take in the IP ID and TCP's numbers.
[[nodiscard]] constexpr uint16_t name_in_tie(uint64_t digest) { return packet::portable_part_of(digest); }

/// `records` are in order of time, and so is the result.
[[nodiscard]] std::vector<std::pair<Filing, Tie>> ties_among(std::span<const Kept> records, const ClockEvidence& clock);

}  // namespace sojourn::batch
