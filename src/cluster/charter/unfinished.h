// What a shard's span holds that is not final. etcd has both, so that if every copy of the newest blocks is lost,
// rows that still waited can be judged from the input that survives (docs/cluster.md).
#pragma once

#include "cluster/charter/network_timeline.h"
#include "store/final_ranges.h"

namespace sojourn::cluster {

struct Unfinished {
  config::Lane lane;  ///< With its sites swapped if the entry is about legs and transits.
  uint8_t segments =
      0;  ///< The low byte of a match::SegmentSet, or else the high one. These are open in all of `seconds`.
  RangeSet seconds;
};

/// Without its newest seconds.
[[nodiscard]] RangeSet older_part_of(const RangeSet& span);

/// It may leave some out, and always those of the newest seconds: a healthy shard then has nothing to write.
[[nodiscard]] std::vector<Unfinished> unfinished_in(const store::FinalRanges& final, const RangeSet& span,
                                                    std::span<const LaneLife> lanes);

/// Makes all else in `seconds` of the lane final, and returns the seconds in which any of that was open.
RangeSet close_all_but(std::span<const Unfinished> unfinished, config::Lane lane, const RangeSet& seconds,
                       store::FinalRanges& final);

}  // namespace sojourn::cluster
