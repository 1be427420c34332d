// While one of the source's hand-offs is blind, the first copy of a packet that takes several carriers may leave
// unseen. `egress` would then be timed to a later copy, and `end_to_end` from one (journal/bugs/fixed/thatcher-8.md).
#pragma once

#include "match/fate/packet.h"
#include "match/fate/spells.h"
#include "match/fate/twins/passage.h"

namespace sojourn::match {

class UnseenDepartures {
 public:
  /// While such a hand-off is blind, the segment waits for the far site's hand-offs, which show the copies.
  explicit UnseenDepartures(Window& window);

  [[nodiscard]] bool empty() const { return copied_.empty(); }
  /// Delivered packets lose their delay. Missing ones are unknown if the far stage saw them, even before they left.
  void doubt(std::span<Packet> packets) const;

 private:
  const Window& window_;
  Spells blind_;
  FlowSet copied_;  // These came by more carriers than they were seen to leave by.
};

/// How many carriers' probes saw the group at a stage.
[[nodiscard]] size_t carriers_at(const Window& window, const Group& group, Stage stage);

}  // namespace sojourn::match
