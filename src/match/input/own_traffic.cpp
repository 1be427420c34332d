#include "match/input/own_traffic.h"

namespace sojourn::match {

batch::OwnTrafficMark DisputedOwnTraffic::mark() const {
  if (mark_) return *mark_;
  batch::OwnTrafficMark in_any = 0;
  batch::OwnTrafficMark in_all = UINT64_MAX;
  for (const auto& end : ends_) {
    for_each_node(end.first, [&](Node node) {
      for (const Held& held : route_.taps[node].holdings->batches(end.second)) {
        in_any |= held.header->own_traffic;
        in_all &= held.header->own_traffic;
      }
    });
  }
  return mark_.emplace(in_any == in_all ? 0 : in_any);
}

}  // namespace sojourn::match
