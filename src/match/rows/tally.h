// From judged packets to a segment's rows.
#pragma once

#include "match/fate/follow.h"
#include "match/rows/timing.h"
#include "match/verdict.h"

namespace sojourn::match {

/// Numbers the flows of one verdict in the order in which its rows first name them.
class FlowIndex {
 public:
  FlowIndex(const Track& track, std::vector<FlowKey>& flows) : track_(track), flows_(flows) {}

  uint32_t number(FlowId flow, uint8_t dscp);
  [[nodiscard]] size_t size() const { return flows_.size(); }

 private:
  const Track& track_;
  std::vector<FlowKey>& flows_;
  boost::unordered_flat_map<uint64_t, uint32_t> numbers_;
};

/// The rows of the packets that entered at `from`, whose own blindness during the second is `blind`. A packet that is
/// not yet delivered, lost or unknown counts as pending. `clock_blame` is set if it is empty and a bound is degraded.
[[nodiscard]] Entry tally_entry(const Window& window, Node from, const Followed& followed, const Timing& timing,
                                std::span<const Blindness> blind, FlowIndex& flows, std::string& clock_blame);

}  // namespace sojourn::match
