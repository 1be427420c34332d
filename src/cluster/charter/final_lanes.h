// Questions about all of a shard's lanes, answered from its sites' final seconds wherever those tell.
#pragma once

#include <functional>

#include "cluster/charter/network_timeline.h"
#include "store/final_ranges.h"

namespace sojourn::cluster {

/// Gives each site the seconds that are final in all of its lanes, and shortens the ranges. No lane's seconds change.
void move_to_sites(const NetworkTimeline& timeline, Shard shard, store::FinalRanges& final);

/// In order: at least the lanes in which some of `seconds` are not final.
[[nodiscard]] std::vector<LaneLife> lanes_open_in(const NetworkTimeline& timeline, Shard shard,
                                                  const store::FinalRanges& final, const RangeSet& seconds);

/// Those of `near` in which the lane exists and is not final.
[[nodiscard]] inline RangeSet open_seconds(const LaneLife& life, const store::FinalRanges& final,
                                           const RangeSet& near) {
  return (near & life.seconds) - final.seconds(life.lane);
}

/// The seconds that are open in a shard's lanes.
struct OpenSeconds {
  std::vector<std::pair<RangeSet, size_t>> by_kind;  ///< With how many lanes have just those.
  std::vector<RangeSet> by_site;                     ///< By place: in the lanes that read the site.
  RangeSet any;
};

/// A lane's second is open if it is not final, and `near` gives it for one of the lane's ends.
[[nodiscard]] OpenSeconds open_seconds(const NetworkTimeline& timeline, Shard shard, const store::FinalRanges& final,
                                       const std::function<const RangeSet&(config::SiteId)>& near);

}  // namespace sojourn::cluster
