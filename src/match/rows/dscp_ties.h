// The order of a flow's packets that left in one microsecond under different DSCPs, from the probes' lists of them
// (batch/ties.h).
#pragma once

#include <set>

#include "match/input/window.h"

namespace sojourn::match {

/// For the packets with no twin that entered a segment at one probe in the window's second.
class DscpTies {
 public:
  DscpTies(const Window& window, Node from);

  /// Whether a packet that left after it in the same microsecond came before it. Ask once for each packet.
  [[nodiscard]] bool is_overtaken(MarkedFlow flow, const Place& sent, const Place& arrival) {
    return !overtaken_.empty() && take(flow, sent, arrival);
  }

 private:
  /// A flow, and the instants at which its packet left and came.
  using Key = std::tuple<uint32_t, Time, Time>;

  bool take(MarkedFlow flow, const Place& sent, const Place& arrival);

  std::multiset<Key> overtaken_;
};

}  // namespace sojourn::match
