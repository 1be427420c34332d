// Under which names a watch's seconds were recorded in a period.
//
// A watch's counts are summed from flows, so they exist for any time. Its availability was recorded as each second was
// judged, under the name that its flows had then, and not at all if they had none.
#pragma once

#include <set>

#include "config/network.h"
#include "results/row.h"

namespace sojourn::reports {

using WatchFlows = std::set<std::pair<config::FlowFilter, std::optional<uint8_t>>>;
/// By name.
[[nodiscard]] std::map<std::string, WatchFlows> watches_of(const config::Network& network);

class WatchRecord {
 public:
  /// An empty `watch` stands for the whole path.
  WatchRecord(const config::History& history, const std::string& watch, SlotRange period);

  /// `path` is a report's row of the period, which lacks `left_out`. Time that was not recorded is never available.
  [[nodiscard]] results::WatchTime time_on(const results::Row& path, const RangeSet& left_out) const;
  /// How many of its available seconds had none of its packets.
  [[nodiscard]] uint64_t silent_on(const results::Row& path, const RangeSet& left_out) const;

 private:
  std::map<std::string, RangeSet> recorded_;  // By name.
  RangeSet unrecorded_;
};

}  // namespace sojourn::reports
