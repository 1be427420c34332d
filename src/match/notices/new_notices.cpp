#include "match/notices/new_notices.h"

#include "match/notices/contradictions.h"

namespace sojourn::match {
namespace {

/// Unless all of its site have reported, and do not contradict its source.
bool may_be_accused_at_home(const Window& window, Node node) {
  const Route& route = window.route;
  if (!has_hops(route, node)) return false;
  const SlotRange compared{first_slot_of(window.second - notice_seconds), first_horizon(window.second)};
  bool may_be = false;
  for_each_node(route.taps[node].site,
                [&](Node other) { may_be |= route.taps[other].holdings->first_lacking(compared) < compared.end; });
  for (Second second = window.second - notice_seconds; !may_be && second <= window.second; ++second)
    may_be = lie_within_site(route, node, second) > 0;
  return may_be;
}

}  // namespace

Reach reach_of(const Window& window) {
  return at_source(window.from) == at_source(window.to) ? Reach::within_site : Reach::between_sites;
}

bool was_out_of_touch(const Window& window, Node node) {
  return std::ranges::any_of(window.route.taps[node].holdings->batches({window.own_slots.begin, window.slots.end}),
                             [](const Held& held) { return held.header->out_of_touch; });
}

boost::container::small_vector<NoticeRoom, 8> await_new_notices(Window& window, NodeSet probes, Reach reach) {
  const Route& route = window.route;
  boost::container::small_vector<NoticeRoom, 8> rooms;
  if (route.open_review == OpenReview::none) return rooms;
  const bool hears_third_sites = reach == Reach::between_sites && route.network->sites.size() > 2;
  const Slot loss_wait_end = full_window(window.second, window.loss_wait, window.slack).end;
  for_each_node(probes, [&](Node node) {
    if (route.taps[node].holdings->batches(window.own_slots).empty() || source_of(window, node) == Source::none ||
        was_out_of_touch(window, node))
      return;
    const bool may_be_accused = may_be_accused_at_home(window, node);
    if (!may_be_accused && !hears_third_sites) return;
    const Slot end = std::max(end_of_new_notices(window.second), may_be_accused ? loss_wait_end : earliest_slot);
    rooms.push_back({node, {window.slots.end, std::max(window.slots.end, end)}});
    window.require(only(node), rooms.back().slots);
  });
  return rooms;
}

}  // namespace sojourn::match
