#include "match/fate/loss/earlier_likes.h"

#include <boost/container/flat_set.hpp>

#include "batch/hub_traces.h"

namespace sojourn::match {
namespace {

/// A like comes this close to its packet.
constexpr Slot slots_beside = slots_per_second;

/// The slots in which packets left that never came, in order, by their core.
boost::unordered_flat_map<uint32_t, std::vector<Slot>> missing_in(const Window& window, SlotRange slots) {
  const Track& track = *window.route.track;
  boost::unordered_flat_map<uint32_t, std::vector<Slot>> missing;
  for (const Block& block : track.blocks(window.from, slots)) {
    for_each_group(block.groups, [&](const Group& group) {
      if (!group.within(window.to, slots).empty()) return;
      const Sighting& sent = group.within(window.from, slots).front();
      missing[packet::core_of(track.groups().digest_of(group, sent))].push_back(block.slot);
    });
  }
  return missing;
}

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
    const SlotRange beside{seen.slot - slots_beside, seen.slot + slots_beside};
    return traces_->find(*window_.route.track, *group, seen, beside).is_whole;
  });
}

bool EarlierLikes::came_among(const Group& twins) {
  if (!traces_) read();
  if (!traces_) return false;
  const auto seen = twins.within(window_.to, window_.deep_slots(window_.longest_memory()));
  return !seen.empty() &&
         traces_->find(*window_.route.track, twins, seen[0], {seen.front().slot + 1, seen.back().slot}).is_sure;
}

bool EarlierLikes::have_a_new_sender(const FlowKey& flow) {
  if (!traces_) read();
  if (traces_ && !with_new_senders_) read_senders();
  return traces_ && with_new_senders_->contains(from_any_port(flow));
}

void EarlierLikes::read_senders() {
  const Route& route = window_.route;
  const SlotRange deep = window_.deep_slots(window_.longest_memory());
  // The tags of those that sent the data of missing packets, and of those that sent the data of arrivals beforehand.
  struct Senders {
    boost::container::flat_set<uint16_t> now;
    boost::container::flat_set<uint16_t> before;
  };
  boost::unordered_flat_map<FlowKey, Senders> flows;
  for (const Block& block : route.track->blocks(window_.from, deep)) {
    for_each_group(block.groups, [&](const Group& group) {
      const Sighting& sent = group.within(window_.from, deep).front();
      const uint64_t marked = batch::marked_for_its_sender(route.track->groups().digest_of(group, sent));
      const auto seen = group.within(window_.to, deep);
      // Some of a heartbeat's twins may have arrived, and the later ones not.
      const Slot last_arrival = seen.empty() ? earliest_slot : Slot{seen.back().slot};
      const bool lacks_some = seen.size() < group.within(window_.from, deep).size();
      const SlotRange beside{std::max(block.slot - slots_beside, deep.begin),
                             std::min(block.slot + 2 * slots_beside, deep.end)};
      for_each_node(route.stages[window_.to], [&](Node node) {
        for (const Held& held : route.taps[node].holdings->batches(beside)) {
          for (const uint16_t tag : held.traces ? held.traces->tags_with(marked) : std::vector<uint16_t>()) {
            Senders& senders = flows[from_any_port(route.track->flow(group.flow))];
            if (held.slot < last_arrival || !lacks_some) senders.before.insert(tag);
            if (held.slot >= last_arrival && lacks_some) senders.now.insert(tag);
          }
        }
      });
    });
  }
  with_new_senders_.emplace();
  for (const auto& [flow, senders] : flows) {
    if (!senders.before.empty() && !std::ranges::includes(senders.before, senders.now)) with_new_senders_->insert(flow);
  }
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
  const auto missing = missing_in(window_, deep);
  // A trace beside an arrival shows nothing if it may be of a missing packet with the same data, which a NAT moved.
  const auto has_a_missing_like = [&](const Group& group) {
    const Sighting& seen = group.within(window_.to, deep).front();
    if (seen.slot - 2 * slots_beside < deep.begin) return true;
    const auto slots = missing.find(packet::core_of(route.track->groups().digest_of(group, seen)));
    if (slots == missing.end()) return false;
    const auto next = std::ranges::lower_bound(slots->second, seen.slot - 2 * slots_beside);
    return next != slots->second.end() && *next <= seen.slot + slots_beside + window_.slack / slot_time;
  };
  for (const Block& block : route.track->blocks(window_.to, deep)) {
    for_each_group(block.groups, [&](const Group& group) {
      if (group.within(window_.from, deep).empty() || has_a_missing_like(group)) return;
      auto& [before_last, last] = last_arrivals_[from_any_port(route.track->flow(group.flow))];
      if (last != &group) before_last = std::exchange(last, &group);
    });
  }
}

}  // namespace sojourn::match
