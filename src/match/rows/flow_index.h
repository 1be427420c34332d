// Numbers the flows of one verdict in the order in which its rows first name them.
#pragma once

#include "match/input/track.h"

namespace sojourn::match {

class FlowIndex {
 public:
  /// `flows` is the verdict's list, which must start empty.
  FlowIndex(const Track& track, std::vector<FlowKey>& flows) : track_(track), flows_(flows) {}

  /// Call before number() whenever the track may have joined more.
  void catch_up();

  uint32_t number(FlowId flow, uint8_t dscp) {
    const Usual usual = usual_[flow];
    return usual.dscp == dscp ? usual.number : number_anew(flow, dscp);
  }
  [[nodiscard]] size_t size() const { return flows_.size(); }

 private:
  static constexpr uint8_t no_dscp = UINT8_MAX;

  struct Usual {
    uint32_t number = 0;
    uint8_t dscp = no_dscp;
  };

  uint32_t number_anew(FlowId flow, uint8_t dscp);
  uint32_t assign(FlowId flow, uint8_t dscp, uint32_t number);

  const Track& track_;
  std::vector<FlowKey>& flows_;
  std::optional<uint64_t> version_;
  std::vector<Usual> usual_;                              // By flow id, for the first DSCP that it was seen with.
  boost::unordered_flat_map<uint64_t, uint32_t> others_;  // By flow id and DSCP.
};

}  // namespace sojourn::match
