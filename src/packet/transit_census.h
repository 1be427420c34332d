// Counts the frames that pass through a site, kept or not. A hub may carry any of a million paths, so unlike Census
// it has room only for those that are in use.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "packet/census.h"
#include "packet/declared_ways.h"

namespace sojourn::packet {

class TransitCensus {
 public:
  [[gnu::noinline]] void count(Route route, uint32_t packets, uint32_t bytes, uint8_t hop_limit) {
    LaneFrame& sum = sums_[uint64_t{route.src} << 32 | route.dst];
    sum.packets += packets;
    sum.bytes += bytes;
    sum.most_hops = std::max(sum.most_hops, hops_taken(hop_limit));
  }

  /// Appends what has passed since the last call, with this stamp.
  void sum_up(const DeclaredWays& ways, Nanos stamp, Sampled& out) {
    for (auto [route, sum] : sums_) {
      sum.stamp = stamp;
      std::tie(sum.peer, sum.direction) =
          ways.filing_in_transit({static_cast<SiteTable::Index>(route >> 32), static_cast<SiteTable::Index>(route)});
      out.lane_frames.push_back(sum);
    }
    sums_.clear();
  }

 private:
  boost::unordered_flat_map<uint64_t, LaneFrame> sums_;
};

}  // namespace sojourn::packet
