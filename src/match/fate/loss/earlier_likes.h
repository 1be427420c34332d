// In an outage before a hub that sends the same data as a spoke, the captures are those of a hub's NAT after an
// untapped circuit. Only the seconds before it differ: the flow then arrived unchanged, beside its like.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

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
  /// Whether the data of the flow's missing packets came from an address of a hub that sent no like of those that
  /// arrived. The like may then have stopped, and the hub's NAT have taken over.
  [[nodiscard]] bool have_a_new_sender(const FlowKey& flow);

 private:
  void read();
  void read_senders();

  Window& window_;
  std::optional<StageTraces> traces_;  // Unset until the deep slots are read.
  // By flow, less its source port.
  boost::unordered_flat_map<FlowKey, std::array<const Group*, 2>> last_arrivals_;
  std::optional<boost::unordered_flat_set<FlowKey>> with_new_senders_;  // Likewise.
};

}  // namespace sojourn::match
