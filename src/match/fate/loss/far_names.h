// Probes count packets under the addresses that they see. Across a NAT, two stages' counts can be compared only once
// the far stage's are under the near stage's names too (journal/bugs/fixed/chaos-2.md).
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "match/fate/loss/volumes.h"
#include "match/input/window.h"

namespace sojourn::match {

/// The far site's subnets with sampled answers that its stage saw under no name. Part of their traffic takes another
/// way, so what the stage traces of them says nothing of the rest.
class StrangeSubnets {
 public:
  explicit StrangeSubnets(const Window& window) : window_(window) {}

  [[nodiscard]] bool has(const Address& host);

 private:
  void find();

  const Window& window_;
  std::optional<boost::unordered_flat_set<uint64_t>> subnets_;
};

/// What the window's far stage saw of either track. A sample that it saw under another name, or traced, counts under
/// the near stage's name too, for as many packets as it stands for.
[[nodiscard]] Volumes far_volumes(const Window& window, const Track& track, SlotRange slots, bool by_samples);

/// Calls `visit(near, far)` with the two names of each flow that the window has paired across a rewriting device. The
/// flows of the way back are reversed, so a source is always at the near end.
void for_each_translation(const Window& window, const std::function<void(const FlowKey&, const FlowKey&)>& visit);

}  // namespace sojourn::match
