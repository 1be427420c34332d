#include "match/fate/loss/hub_sightings.h"

#include "batch/hub_traces.h"
#include "match/input/affinity.h"
#include "match/legs/hop_limits.h"

namespace sojourn::match {

HubSightings::HubSightings(Window& window) : window_(window), through_(*window.route.through), earlier_likes_(window) {
  const Route& route = window.route;
  if (!window.require(route.on_the_way, window.slots)) return;
  route.through->join(window.second, window.slots);
  traces_.emplace(route, route.on_the_way, window.slots);
  for_each_node(route.on_the_way,
                [&](Node node) { traces_by_tap_.emplace_back(node, StageTraces(route, only(node), window.slots)); });
  Route way = route;
  way.stages = {route.on_the_way};
  way.track = route.through;
  const Window at_hubs(way, passing_stage, passing_stage, window.second, window.slots.end);
  blind_ = Spells(at_hubs.blindness(passing_stage, window.slots));
  rates_ = Shedding(*route.track, {}, window.slots);
  rates_.include(through_, passing_stage);
  for (Slot slot = window.slots.begin; slot < window.slots.end; ++slot) {
    if (is_cut_off_in(slot)) cut_off_.push_back(slot);
  }
  for (const Block& block : through_.blocks(passing_stage, window.slots)) {
    for_each_group(block.groups, [&](const Group& group) {
      const Sighting& seen = group.within(passing_stage, window.slots).front();
      if (!block.holds(seen)) return;
      sees_both_sides_ = sees_both_sides_ || came_and_went(group);
      if (const StageTraces::Found like = like_beside(group); like.is_sure) {
        Likes& likes = sent_twice_[through_.flow(group.flow)];
        ++likes.all;
        likes.whole += like.is_whole ? 1 : 0;
      }
      if (!came_and_went(group) && traces_->find(through_, group, seen, window.slots).is_sure)
        moved_.insert(through_.flow(group.flow));
      const Group* own = route.track->groups().find(group.key);
      if (own == nullptr || own->within(window.from, window.slots).empty())
        by_core_[packet::core_of(through_.groups().digest_of(group, seen))].push_back(&group);
    });
  }
}

bool HubSightings::may_have_moved(const Group& group, const Sighting& sent, bool has_another_id) const {
  if (!traces_) return true;
  const FlowKey& flow = window_.route.track->flow(group.flow);
  const bool has_arrived = !group.within(window_.route.arrival_stage(), window_.slots).empty();
  // One of the two may be the hub's own, but not both.
  if (!has_arrived && has_a_second_like(group.flow)) return true;
  const bool went_on = has_arrived && group.within(window_.from, window_.slots).size() == 1;
  if (!went_on && flow.proto != tcp && earlier_likes_.have_a_new_sender(flow)) return true;
  const auto is_sent_twice = [&](const FlowKey& key) {
    const auto found = sent_twice_.find(key);
    // A heartbeat that is moved is like those that were not in all but its IP ID.
    return found != sent_twice_.end() && (has_another_id ? found->second.all : found->second.whole) > 1;
  };
  if (is_sent_twice(flow)) return false;
  if (const Group* passing = passing_of(group))
    return !like_beside(*passing).is_sure && !(came_and_went(*passing) && earlier_likes_.came_among(group));
  // A device before the hub may have changed it already.
  if (const Group* stranger = stranger_like(group, sent)) return !is_sent_twice(through_.flow(stranger->flow));
  // A tap may miss packets unawares, so its word needs a second sign.
  return moved_.contains(flow) || !would_have_seen_it_come(group, sent) ||
         !(has_another_id || std::ranges::binary_search(cut_off_, Slot{sent.slot}) || earlier_likes_.came_beside(flow));
}

bool HubSightings::may_have_moved_untraced(const Group& group, const Sighting& sent) const {
  if (!traces_) return true;
  const Group* passing = passing_of(group);
  if (passing == nullptr) passing = stranger_like(group, sent);
  return passing != nullptr ? !came_and_went(*passing) : !would_have_seen_it_come(group, sent);
}

const Sighting* HubSightings::end_of_the_way(const Group& group) const {
  const Group* passing = traces_ ? passing_of(group) : nullptr;
  if (passing == nullptr || came_and_went(*passing)) return nullptr;
  return &*std::ranges::min_element(passing->within(passing_stage, window_.slots), {}, hop_limit_of);
}

bool HubSightings::is_traced_twice(uint64_t digest) const {
  return std::ranges::any_of(traces_by_tap_, [&](const auto& one) {
    const Tap& tap = window_.route.taps[one.first];
    const uint64_t marked = batch::marked_for_hub(digest, tap.probe->site, batch::Direction::outbound);
    return std::ranges::any_of(tap.holdings->batches(window_.slots), [&](const Held& held) {
      return held.traces && held.traces->tags_with(marked).size() > 1;
    });
  });
}

bool HubSightings::has_a_second_like(FlowId flow) const {
  if (with_second_likes_) return with_second_likes_->contains(flow);
  const Route& route = window_.route;
  boost::unordered_flat_set<FlowId>& flows = with_second_likes_.emplace();
  // Packets that arrive beside two likes show that both are the hub's own.
  for (const bool has_arrived : {false, true}) {
    for (const Block& block : route.track->blocks(route.departure_stage(), window_.slots)) {
      for_each_group(block.groups, [&](const Group& group) {
        if (flows.contains(group.flow) != has_arrived ||
            group.within(route.arrival_stage(), window_.slots).empty() == has_arrived)
          return;
        const Sighting& sent = group.within(route.departure_stage(), window_.slots).front();
        if (!is_traced_twice(route.track->groups().digest_of(group, sent))) return;
        has_arrived ? void(flows.erase(group.flow)) : void(flows.insert(group.flow));
      });
    }
  }
  return flows.contains(flow);
}

const Group* HubSightings::passing_of(const Group& group) const {
  const Group* passing = through_.groups().find(group.key);
  return passing != nullptr && !passing->within(passing_stage, window_.slots).empty() ? passing : nullptr;
}

const Group* HubSightings::stranger_like(const Group& group, const Sighting& sent) const {
  const auto alike = by_core_.find(packet::core_of(window_.route.track->groups().digest_of(group, sent)));
  if (alike == by_core_.end()) return nullptr;
  const Group* last = alike->second.back();
  return last->within(passing_stage, window_.slots).back().at() >= sent.at() - window_.slack ? last : nullptr;
}

bool HubSightings::is_cut_off_in(Slot slot) const {
  const Track& track = *window_.route.track;
  bool lacks_a_trace = false;
  for (const Block& block : track.blocks(window_.from, {slot, slot + 1})) {
    for (const Group* group : block.groups) {
      if (passing_of(*group) != nullptr) return false;
      const Sighting& sent = group->within(window_.from, {slot, slot + 1}).front();
      lacks_a_trace = lacks_a_trace || (group->within(window_.to, window_.slots).empty() &&
                                        traces_->would_list_from_a_hub(*group, sent) &&
                                        traces_->find(track, *group, sent, window_.slots).node == 0);
    }
  }
  return lacks_a_trace;
}

/// Two taps on one side of the hub's router see the same hop limit.
bool HubSightings::came_and_went(const Group& passing) const {
  const auto seen = passing.within(passing_stage, window_.slots);
  // It is the last hub to have seen it that may have moved it.
  const Sighting& last = *std::ranges::min_element(seen, {}, hop_limit_of);
  const auto is_its_coming = [&](const Sighting& one) {
    return window_.route.taps[last.node].site.contains(one.node) && hop_limit_of(one) > hop_limit_of(last);
  };
  return std::ranges::any_of(seen, is_its_coming) || through_.fall_of(passing, passing_stage, last).copies > 0;
}

StageTraces::Found HubSightings::like_beside(const Group& passing) const {
  const Sighting& seen = passing.within(passing_stage, window_.slots).front();
  return came_and_went(passing) ? traces_->find(through_, passing, seen, slots_of_likes(passing))
                                : StageTraces::Found{};
}

SlotRange HubSightings::slots_of_likes(const Group& passing) const {
  const Group* own = window_.route.track->groups().find(passing.key);
  const auto sent = own != nullptr ? own->within(window_.from, window_.slots) : std::span<const Sighting>();
  if (sent.empty() || sent.back().at() - sent.front().at() < slot_time) return window_.slots;
  const auto seen = passing.within(passing_stage, window_.slots);
  const auto lowest = hop_limit_of(*std::ranges::min_element(seen, {}, hop_limit_of));
  SlotRange between{latest_slot, earliest_slot};
  for (const Sighting& one : seen) {
    if (hop_limit_of(one) == lowest)
      between = {std::min<Slot>(between.begin, one.slot + 1), std::max<Slot>(between.end, one.slot)};
  }
  return between;
}

bool HubSightings::would_have_seen_it_come(const Group& group, const Sighting& sent) const {
  const Route& route = window_.route;
  if (!window_.slots.contains(sent.slot) || !rates_.keeps(group, sent) ||
      !window_.run_alike(route.on_the_way | only(sent.node), window_.slots) ||
      blind_.find(sent.at() - window_.slack, sent.at() + window_.loss_wait + window_.slack) != nullptr)
    return false;
  // A hub may be tapped only beyond its NAT. A tap with no trace of the packet is not there.
  const auto is_before_the_nat = [&](const auto& tap) {
    const auto& [node, traces] = tap;
    return affinity(route, sent.node, node) >= 0 && traces.would_list_from_a_hub(group, sent) &&
           traces.find(*route.track, group, sent, window_.slots).node == 0 &&
           (traces_->find(*route.track, group, sent, window_.slots).node & route.taps[node].site) != 0;
  };
  return sees_both_sides_ || std::ranges::any_of(traces_by_tap_, is_before_the_nat);
}

}  // namespace sojourn::match
