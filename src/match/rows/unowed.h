// Unsampled packets of a group that the path's receiver was not owed, by the rules that samples follow.
#pragma once

#include <functional>

#include "match/fate/loss/owed_copies.h"

namespace sojourn::match {

class Unowed {
 public:
  explicit Unowed(Window& window);

  /// For a witness in one of the near stage's blocks, which that probe's own far probes lack: whether it is a copy for
  /// another receiver, or its receiver had left or never joined. `came` has the other far probes that list it.
  [[nodiscard]] bool has(const Block& block, const batch::Witness& witness, NodeSet came);
  /// The probes at which it has found copies for others.
  [[nodiscard]] NodeSet mixed() const { return mixed_; }

 private:
  Window& window_;
  GroupWays ways_;
  Claims claims_;
  std::function<bool(FlowId, Time)> had_left_;
  std::map<const Block*, std::map<uint32_t, FlowKey>> groups_;
  NodeSet mixed_ = 0;
};

/// The near probes that list a packet with this id, in the second or next to it.
[[nodiscard]] NodeSet listers_of(const Window& window, uint32_t id);

}  // namespace sojourn::match
