// In an outage before a hub that sends the same data as a spoke, the captures are those of a hub's NAT after an
// untapped circuit. Only the seconds before it differ: the flow then arrived unchanged, beside its like.
#pragma once

#include "match/fate/loss/partners.h"

namespace sojourn::match {

class EarlierLikes {
 public:
  explicit EarlierLikes(Window& window) : window_(window) {}

  /// Whether the last packets that arrived from the flow's host to its server had a whole trace at the far stage too.
  /// It reads far back.
  [[nodiscard]] bool came_beside(const FlowKey& flow);
  /// For identical packets: whether the far stage has a trace from between the first and the last that arrived.
  [[nodiscard]] bool came_among(const Group& twins);

 private:
  void read();

  Window& window_;
  std::optional<StageTraces> traces_;  // Unset until the deep slots are read.
  // By flow, less its source port.
  boost::unordered_flat_map<FlowKey, std::array<const Group*, 2>> last_arrivals_;
};

}  // namespace sojourn::match
