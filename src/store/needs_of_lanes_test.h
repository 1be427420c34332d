// Needs that are given lane by lane, for tests and benchmarks.
#pragma once

#include "store/input_store.h"

namespace sojourn::store {

using SlotsByLane = std::map<config::Lane, RangeSet>;

inline Needs needs_of_lanes(const SlotsByLane& lanes) {
  Needs needs{.of_lane = [lanes](config::Lane lane) { return lanes.contains(lane) ? lanes.at(lane) : RangeSet(); },
              .appends = UINT64_MAX};
  for (const auto& [lane, slots] : lanes) {
    for (const config::SiteId site : {lane.low, lane.high}) needs.add(site, only(shard_of(lane)), slots);
    needs.by_kind.emplace_back(slots, 1);
  }
  return needs;
}

}  // namespace sojourn::store
