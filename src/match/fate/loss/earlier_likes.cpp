#include "match/fate/loss/earlier_likes.h"

namespace sojourn::match {
namespace {

FlowKey from_any_port(FlowKey flow) {
  flow.src_port = 0;
  return flow;
}

}  // namespace

bool EarlierLikes::came_beside(const FlowKey& flow) {
  if (!traces_) read();
  const auto arrivals = last_arrivals_.find(from_any_port(flow));
  if (!traces_ || arrivals == last_arrivals_.end()) return false;
  const SlotRange deep = window_.deep_slots(window_.longest_memory());
  return std::ranges::all_of(arrivals->second, [&](const Group* group) {
    if (group == nullptr) return false;
    const Sighting& seen = group->within(window_.to, deep).front();
    const SlotRange beside{seen.slot - slots_per_second, seen.slot + slots_per_second};
    return traces_->find(*window_.route.track, *group, seen, beside).is_sure;
  });
}

void EarlierLikes::read() {
  const Route& route = window_.route;
  const Time memory = window_.longest_memory();
  // A leg's window cannot reach back.
  if ((route.stages[window_.to] & route.on_the_way) != 0 || !window_.require_deep(*route.track, window_.from, memory) ||
      !window_.require_deep(*route.track, window_.to, memory))
    return;
  const SlotRange deep = window_.deep_slots(memory);
  traces_.emplace(route, route.stages[window_.to], deep);
  for (const Block& block : route.track->blocks(window_.to, deep)) {
    for_each_group(block.groups, [&](const Group& group) {
      if (group.within(window_.from, deep).empty()) return;
      auto& [before_last, last] = last_arrivals_[from_any_port(route.track->flow(group.flow))];
      if (last != &group) before_last = std::exchange(last, &group);
    });
  }
}

}  // namespace sojourn::match
