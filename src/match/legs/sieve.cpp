#include "match/legs/sieve.h"

#include <ranges>

namespace sojourn::match {
namespace {

/// Visits each group of the block, with the one of `table` that has its key, or null.
void for_each_with_its_like(const Block& block, const GroupTable& table, const auto& visit) {
  std::array<const Group*, 64> found{};
  for (std::span left(block.groups.data(), block.groups.size()); !left.empty();) {
    const size_t count = std::min(left.size(), found.size());
    table.find_like(left.first(count), found);
    for (size_t at = 0; at < count; ++at) visit(*left[at], found[at]);
    left = left.subspan(count);
  }
}

/// Visits the index of each of a plain journey's stops that begins a step in the block.
void for_each_step_in(const Block& block, const Stops& stops, const auto& visit) {
  for (size_t index = 0; index + 1 < stops.size(); ++index) {
    if (block.holds(*stops[index])) visit(index);
  }
}

void add_datagrams(const Track& track, Stage stage, SlotRange slots, boost::unordered_flat_set<uint64_t>& keys) {
  for (const Block& block : track.blocks(stage, slots)) {
    if (block.remarks.most_later_fragments() == 0) continue;
    for_each_group(block.groups, [&](const Group& group) {
      for (const Sighting& seen : group.within(stage, {block.slot, block.slot + 1})) {
        const Remark* remark = block.remarks.on(group, seen);
        if (remark != nullptr && remark->later_fragments > 0) keys.insert(group.key);
      }
    });
  }
}

}  // namespace

/// Null unless it is plain. One that passes a hub is kept for its other sightings. Valid until the next call.
Sieve::Plain* Sieve::find_plain(GroupPair groups) {
  if (!itinerary_.find_plain(groups, latest_.stops)) return nullptr;
  latest_.group = groups.at_ends;
  latest_.is_kept = itinerary_.shedding().keeps(*groups.at_ends, *latest_.stops[0]);
  latest_.is_delivered.reset();
  if (latest_.stops.size() <= 2) return &latest_;
  by_passing_group_.emplace(groups.passing, passers_.size());
  return &passers_.emplace_back(latest_);
}

/// Offers each plain packet that the source or a hub saw in these slots, once for each block that has it. Gives the
/// others and those that are not taken, each once.
std::vector<GroupPair> Sieve::sift(SlotRange seen_in, const auto& takes) {
  const Stage source = route_.departure_stage();
  const auto is_done = [&](const Block& block, Plain* plain) {
    return plain != nullptr && (!plain->is_kept || takes(block, *plain));
  };
  std::vector<GroupPair> others;
  for (const Block& block : route_.track->blocks(source, seen_in)) {
    for_each_with_its_like(block, route_.through->groups(), [&](const Group& group, const Group* passing) {
      if (!is_done(block, find_plain({&group, passing})) && block.holds(group.within(source, seen_in).front()))
        others.push_back({&group, passing});
    });
  }
  const auto is_on_the_way = [&](const Sighting& seen) { return route_.on_the_way.contains(seen.node); };
  for (const Block& block : route_.through->blocks(passing_stage, seen_in)) {
    if (!route_.on_the_way.contains(block.node)) continue;
    for (const Group* group : block.groups) {
      const auto known = by_passing_group_.find(group);
      if (known != by_passing_group_.end() && is_done(block, &passers_[known->second])) continue;
      const Group* at_ends = route_.track->groups().find(group->key);
      if (known == by_passing_group_.end() && is_done(block, find_plain({at_ends, group}))) continue;
      if ((at_ends == nullptr || at_ends->within(source, seen_in).empty()) &&
          block.holds(*std::ranges::find_if(group->within(passing_stage, seen_in), is_on_the_way)))
        others.push_back({at_ends, group});
    }
  }
  return others;
}

bool Sieve::is_delivered_plainly(const Group& group, const Stops& stops) {
  if (stops.size() % 2 != 0) return false;
  // A hub's copies may be the rest of a run, which left while the source's tap was blind.
  if (stops.size() > 2 && stops[1]->copies > stops[0]->copies &&
      itinerary_.ends_blind()[0].find(stops[0]->at() - copy_spacing, stops[0]->at() + copy_spacing) != nullptr)
    return false;
  Time closes = INT64_MIN;
  for (size_t index = 0; index + 1 < stops.size(); ++index) {
    const Time from = stops[index]->at();
    const Time to = stops[index + 1]->at();
    if (to - from < timely_.least || to - from > timely_.most || std::max(from, to) >= patience_.closed_before())
      return false;
    if (itinerary_.may_have_passed_unseen(*stops[index], *stops[index + 1]) != 0) return false;
    if (window_.own_slots.contains(stops[index]->slot))
      closes = std::max(closes, std::min(std::max(from, to), deadline_of(window_, from)));
  }
  if (const Second second = second_of(stops[0]->slot); !wan_ || wan_->first != second)
    wan_ = {second, steps_.consult(outcomes_, window_, second)};
  if ((wan_->second != nullptr && wan_->second->doubts(group)) ||
      (!datagrams_.empty() && datagrams_.contains(group.key)))
    return false;
  steps_.open_until = std::max(steps_.open_until, closes);
  return true;
}

/// A block lists packets in the order in which they came. Those that turn round may leave in another.
void Sieve::list(Role role, PairedPacket step) {
  std::vector<PairedPacket>& list = lists_[static_cast<size_t>(role)][step.sent->node];
  list.push_back(step);
  for (auto last = list.end() - 1; last != list.begin(); --last) {
    const PairedPacket& before = last[-1];
    if (before.group->flow != step.group->flow || before.sent->slot != step.sent->slot ||
        before.sent->offset_us <= step.sent->offset_us)
      break;
    std::iter_swap(last - 1, last);
  }
}

std::vector<GroupPair> Sieve::list_plain_steps() {
  for (ByEntrance& lists : lists_) lists.assign(route_.taps.size(), {});
  const size_t likely = records_in(route_.through->blocks(passing_stage, window_.own_slots)) * 3 / 4;
  passers_.clear();
  passers_.reserve(likely);
  by_passing_group_.clear();
  by_passing_group_.reserve(likely);
  const bool any_plain = !itinerary_.has_disputed_flows();
  return sift(window_.own_slots, [&](const Block& block, Plain& plain) {
    const Stops& stops = plain.stops;
    if (!plain.is_delivered) plain.is_delivered = any_plain && is_delivered_plainly(*plain.group, stops);
    if (!*plain.is_delivered) return false;
    for_each_step_in(block, stops, [&](size_t at) { list(role_of_stop(at), {plain.group, stops[at], stops[at + 1]}); });
    return true;
  });
}

/// The other packets are read by what plain ones show: of each two probes, and of their own flows.
void Sieve::teach_customs(std::span<const GroupPair> others) {
  std::vector<bool> by_flow(route_.track->groups().flows().size());
  for (const auto [at_ends, passing] : others) {
    const FlowId flow = at_ends != nullptr ? at_ends->flow : route_.track->id_of(route_.through->flow(passing->flow));
    if (flow < by_flow.size()) by_flow[flow] = true;
  }
  for (const ByEntrance& lists : lists_) {
    for (const std::vector<PairedPacket>& list : lists) {
      if (list.empty()) continue;
      NodeSet known = 0;
      std::vector<bool> is_wanted = by_flow;
      // Only a later packet shows that a flow still gets across.
      for (const PairedPacket& step : std::views::reverse(list)) {
        if (!is_wanted[step.group->flow] && known.contains(step.arrival->node)) continue;
        is_wanted[step.group->flow] = false;
        known |= only(step.arrival->node);
        itinerary_.learn_from_plain(*step.group);
      }
    }
  }
}

void Sieve::hand_over(Role role) {
  Followed& followed = steps_.by_role[static_cast<size_t>(role)];
  PlainRules rules{.delays = timely_, .closed_before = patience_.closed_before(), .shedding = itinerary_.shedding()};
  for_each_node(window_.route.stages[window_.from], [&](Node node) { rules.copies[node] = UINT8_MAX; });
  std::vector<PairedPacket> others;
  followed.plain.pick(window_, rules, lists_[static_cast<size_t>(role)], others);
  followed.packets.reserve(others.size() + others.size() / 8);
  for (const auto [group, sent, arrival] : others) {
    followed.packets.push_back({.sent = sent,
                                .arrival = arrival,
                                .group = group,
                                .to = only(arrival->node),
                                .probes = only(arrival->node),
                                .duplicates = static_cast<uint32_t>(sent->copies + arrival->copies),
                                .fate = Fate::delivered});
  }
}

std::vector<GroupPair> Sieve::add_plain_steps() {
  add_datagrams(*route_.track, route_.departure_stage(), window_.own_slots, datagrams_);
  add_datagrams(*route_.through, passing_stage, window_.own_slots, datagrams_);
  std::vector<GroupPair> others = list_plain_steps();
  if (itinerary_.finds_renamed_among(others)) others = list_plain_steps();
  teach_customs(others);
  for (const Role role : {Role::comes, Role::goes}) hand_over(role);
  return others;
}

void Sieve::add_pursuers() {
  // What overtakes a step begins no more than the spread of its delays later, and ends before the slowest can.
  std::array<ByNode<std::optional<DelayRange>>, 2> delays;
  Time spread = 0;
  for (size_t role = 0; role < delays.size(); ++role) {
    const auto note = [&](Node from, Time delay) {
      std::optional<DelayRange>& range = delays[role][from];
      range =
          range ? DelayRange{std::min(range->least, delay), std::max(range->most, delay)} : DelayRange{delay, delay};
      spread = std::max(spread, range->most - range->least);
    };
    for (const PlainPacket& packet : steps_.by_role[role].plain.extremes()) note(packet.sent.node, delay_of(packet));
    for (const Packet& packet : steps_.by_role[role].packets) {
      if (packet.arrival != nullptr) note(packet.sent->node, delay_of(packet));
    }
  }
  const Time end = time_of(window_.own_slots.end) + window_.slack + copy_spacing;
  const SlotRange after{window_.own_slots.end, std::min(slot_holding(end + spread) + 1, window_.slots.end)};
  const auto add = [&](Role role, const Sighting& from, const Sighting& to, const Group* group) {
    const auto index = static_cast<size_t>(role);
    const std::optional<DelayRange>& range = std::as_const(delays)[index][from.node];
    if (range && to.at() <= end + range->most) steps_.pursuers[index].push_back({&from, &to, group});
  };

  std::vector<GroupPair> others = sift(after, [&](const Block& block, const Plain& plain) {
    const Stops& stops = plain.stops;
    for_each_step_in(block, stops, [&](size_t at) { add(role_of_stop(at), *stops[at], *stops[at + 1], plain.group); });
    return true;
  });
  std::erase_if(others, [&](GroupPair one) {
    const size_t left =
        one.at_ends != nullptr ? one.at_ends->within(route_.departure_stage(), window_.slots).size() : 0;
    return left == 0 || (left > 1 && !is_multicast(route_, one.at_ends->flow));
  });
  itinerary_.for_each_burst(others, [&](Burst& burst) {
    if (burst.has_twins) return;
    if (is_multicast(route_, burst.group->flow)) {
      for (const SharedStep& step : itinerary_.timed_steps(burst)) {
        if (after.contains(step.from.seen->slot)) add(step.from.role, *step.from.seen, *step.to.seen, burst.group);
      }
      return;
    }
    if (burst.sent.size() != 1) return;
    const Journey journey = itinerary_.put_in_order(burst, burst.sent.data(), burst.on_the_way,
                                                    burst.arrived.empty() ? nullptr : burst.arrived.data());
    for (size_t index = 0; index + 1 < journey.size(); ++index) {
      const Visit& from = journey[index];
      const Visit& to = journey[index + 1];
      if (after.contains(from.seen->slot) && from.role != to.role && !from.is_guess && !to.is_guess)
        add(from.role, *from.seen, *to.seen, burst.group);
    }
  });
}

}  // namespace sojourn::match
