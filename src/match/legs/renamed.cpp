#include "match/legs/renamed.h"

#include "match/fate/loss/packet_balance.h"
#include "match/input/lookalikes.h"
#include "match/input/translation.h"
#include "match/legs/hop_limits.h"
#include "match/legs/wan_outcome.h"

namespace sojourn::match {

std::vector<std::pair<const Group*, const Group*>> renamed_in_hubs(const Route& route, SlotRange slots) {
  const Track& through = *route.through;
  const auto first_of_it = [&](const Group* group) -> auto& { return group->within(passing_stage, slots).front(); };
  const auto content_of = [&](const Group* group) {
    return packet::portable_part_of(through.groups().digest_of(*group, first_of_it(group)));
  };
  std::vector<const Group*> groups;
  boost::unordered_flat_map<uint64_t, boost::container::small_vector<const Group*, 2>> by_content;
  for (const Block& block : through.blocks(passing_stage, slots)) {
    for_each_group(block.groups, [&](const Group& group) {
      if (block.holds(first_of_it(&group))) by_content[content_of(&group)].push_back(groups.emplace_back(&group));
    });
  }
  std::vector<std::pair<const Group*, const Group*>> pairs;
  for (const Group* came : groups) {
    const auto& alike = by_content.at(content_of(came));
    if (alike.size() != 2) continue;
    const Group* went = alike[alike[0] == came ? 1 : 0];
    const Sighting& coming = *std::ranges::min_element(came->within(passing_stage, slots), {}, hop_limit_of);
    const Sighting& going = *std::ranges::max_element(went->within(passing_stage, slots), {}, hop_limit_of);
    // One that crossed the hub under its own name is a packet by itself.
    const auto has_one_side = [&](const Group* group, const Sighting& side) {
      return std::ranges::none_of(group->within(passing_stage, slots), [&](const Sighting& one) {
        return route.taps[side.node].site.contains(one.node) && hop_limit_of(one) != hop_limit_of(side);
      });
    };
    if (!has_one_side(came, coming) || !has_one_side(went, going)) continue;
    if (came->flow != went->flow && route.taps[coming.node].site.contains(going.node) &&
        hop_limit_of(going) < hop_limit_of(coming) && std::abs(going.at() - coming.at()) <= usual_longest_delay)
      pairs.emplace_back(came, went);
  }
  return pairs;
}

RenamedOnTheWay::RenamedOnTheWay(const Route& route, const Window& way, Time slack) : route_(route), slots_(way.slots) {
  if (const Translation* ends = route.track->translation()) {
    for (const Translation::Move& move : ends->moves()) {
      if (move.stage != route.arrival_stage()) continue;
      if (const Group* passing = route.through->groups().find(move.source->key)) add(*move.target, *passing);
    }
  }
  const Window wan(route, route.departure_stage(), route.arrival_stage(), way.second, slots_.end);
  Shedding shedding(*route.track, {wan.from}, slots_);
  shedding.include(*route.through, passing_stage);
  const std::vector<Blindness> blind = unseen_spans(wan, wan.from);
  const LookRules rules{slack, blind, route.track->has_aliases(), shedding.base_bits};
  // A packet may have yet other headers at each probe, and may not arrive.
  for_each_node(route.on_the_way, [&](Node node) { pair_strangers_at(node, rules); });
  if (blind.empty()) return;
  pair_within_hubs();
  shedding.include(*route.track, wan.to);
  pair_last_legs({slack, unseen_spans(way, passing_stage), route.track->has_aliases(), shedding.base_bits});
}

const Group* RenamedOnTheWay::arrival_of(const Group& passing) const {
  const auto found = arrivals_.find(&passing);
  return found != arrivals_.end() ? &found->second : nullptr;
}

const Group* RenamedOnTheWay::coming_of(const Group& passing) const {
  const auto found = comings_.find(&passing);
  return found != comings_.end() ? &found->second : nullptr;
}

const Group* RenamedOnTheWay::going_of(const Group& passing) const {
  const auto found = goings_.find(&passing);
  return found != goings_.end() ? found->second : &passing;
}

/// With no departure to pair them with, the two sides of a hub's NAT are paired with each other.
void RenamedOnTheWay::pair_within_hubs() {
  const auto has_a_sender = [&](const Group* passing) {
    const Group* own = route_.track->groups().find(passing->key);
    return has(*passing) || (own != nullptr && !own->within(route_.departure_stage(), slots_).empty());
  };
  for (const auto& [came, went] : renamed_in_hubs(route_, slots_)) {
    if (has_a_sender(came) || has_a_sender(went)) continue;
    goings_.emplace(came, went);
    const Group copy = copy_alike(*came, passing_stage, went->within(passing_stage, slots_).front());
    name_after(*came, comings_.emplace(went, copy).first->second);
  }
}

/// Notes that the sightings of `copy` had the flow of `passing`, and gives a group with only that.
const Group& RenamedOnTheWay::name_after(const Group& passing, const Group& copy) {
  Group& stand_in = stand_ins_.emplace_front();
  stand_in.flow = route_.track->id_of(route_.through->flow(passing.flow));
  stand_in.leading_zeros = passing.leading_zeros;
  for (const Sighting& one : copy.within(passing_stage, slots_)) names_[&one] = &stand_in;
  return stand_in;
}

/// With only that stage's sightings, which count as the same bytes as `model`.
Group RenamedOnTheWay::copy_alike(const Group& group, Stage stage, const Sighting& model) {
  const auto seen = group.within(stage, slots_);
  Crowd& crowd = crowds_.emplace_front(seen.begin(), seen.end());
  for (Sighting& one : crowd) make_alike(one, model);
  Group copy = group;
  copy.sole = 0;
  copy.crowded = 1U << stage;
  copy.cells[stage].crowd = &crowd;
  return copy;
}

std::span<const Group> RenamedOnTheWay::of(const Group& at_ends) const {
  const auto found = copies_.find(&at_ends);
  if (found == copies_.end()) return {};
  return {found->second.data(), found->second.size()};
}

void RenamedOnTheWay::add(const Group& at_ends, const Group& passing) {
  const auto seen = passing.within(passing_stage, slots_);
  if (seen.empty() || !origins_.emplace(&passing, &at_ends).second) return;
  const Sighting& sent = at_ends.within(route_.departure_stage(), slots_).front();
  const Group& copy = copies_[&at_ends].emplace_back(copy_alike(passing, passing_stage, sent));
  route_.track->add_alias(at_ends.flow, sent, name_after(passing, copy).flow, seen[0]);
}

void RenamedOnTheWay::doubt_unruled_losses(std::vector<Packet>& packets) const {
  const Track& track = *route_.track;
  for (Packet& packet : packets) {
    const FlowId flow = packet.group->flow;
    if (packet.fate != Fate::lost || track.aliases_of(track.origin_of(flow)).empty()) continue;
    const auto lost_it = [&](const auto& outcome) {
      return std::ranges::any_of(outcome.second.on(*packet.group),
                                 [](const Ruling& ruling) { return ruling.packet.fate == Fate::lost; });
    };
    if (std::ranges::any_of(*route_.outcomes, lost_it)) continue;
    packet.mark_unknown(Reason::inconclusive, only(packet.sent->node));
    packet.later_fragments = 0;
  }
}

void RenamedOnTheWay::name_flows(std::vector<Packet>& packets) const {
  Track& track = *route_.track;
  for (Packet& packet : packets) {
    const auto named = names_.find(packet.sent);
    if (named == names_.end() || named->second->flow == packet.group->flow) continue;
    // Its row must state the rate at which it was followed: the lowest under any of its names.
    const FlowId origin = std::exchange(packet.group, named->second)->flow;
    track.add_alias(packet.group->flow, *packet.sent, origin, *packet.sent);
    for (const Alias& alias : track.aliases_of(origin))
      track.add_alias(packet.group->flow, *packet.sent, alias.flow, *packet.sent);
  }
}

void RenamedOnTheWay::pair_strangers_at(Node node, const LookRules& rules) {
  const Track& ends = *route_.track;
  const Stage source = route_.departure_stage();
  std::vector<Look> looks;
  bool has_new = false;
  for (const Block& block : route_.through->blocks(passing_stage, slots_)) {
    if (block.node != node) continue;
    for_each_group(block.groups, [&](const Group& group) {
      const Group* own = ends.groups().find(group.key);
      if (own != nullptr && !own->within(source, slots_).empty()) return;
      const auto seen = group.within(passing_stage, slots_);
      const Sighting& first = *std::ranges::find_if(seen, [&](const Sighting& one) { return one.node == node; });
      if (!block.holds(first)) return;
      looks.emplace_back(route_.through->groups(), group, first, Look::came, ends.groups().flows().size());
      has_new |= !has(group);
    });
  }
  if (!has_new) return;
  for (const Block& block : ends.blocks(source, slots_)) {
    for_each_group(block.groups, [&](const Group& group) {
      const Sighting& sent = group.within(source, slots_).front();
      const bool is_unchanged =
          !group.within(route_.arrival_stage(), slots_).empty() && ends.aliases_of(group.flow).empty();
      if (block.holds(sent)) looks.emplace_back(ends.groups(), group, sent, is_unchanged ? Look::crossed : Look::left);
    });
  }
  for (const auto [left, came] : pair_lookalikes(looks, rules)) add(*left->group, *came->group);
}

/// While the source is blind, only a hub's sighting can be paired with an arrival.
void RenamedOnTheWay::pair_last_legs(const LookRules& rules) {
  Track& ends = *route_.track;
  const Stage far = route_.arrival_stage();
  std::vector<Look> looks;
  const auto look_at_strays = [&](Stage stage, Stage other, Look::Sides sides) {
    for (const Block& block : ends.blocks(stage, slots_)) {
      for_each_group(block.groups, [&](const Group& group) {
        const Sighting& seen = group.within(stage, slots_).back();
        if (!block.holds(seen) || !group.within(other, slots_).empty()) return;
        const Group* passing = route_.through->groups().find(group.key);
        if (passing == nullptr || passing->within(passing_stage, slots_).empty())
          looks.emplace_back(ends.groups(), group, seen, sides);
      });
    }
  };
  look_at_strays(far, route_.departure_stage(), Look::came);
  if (looks.empty()) return;
  // Those that went direct account for their own arrivals, which would otherwise make every pair doubtful.
  look_at_strays(route_.departure_stage(), far, Look::left);
  std::erase_if(looks, [&](const Look& look) { return !of(*look.group).empty(); });
  const size_t at_ends = looks.size();
  for (const Block& block : route_.through->blocks(passing_stage, slots_)) {
    for_each_group(block.groups, [&](const Group& group) {
      const Sighting& seen = group.within(passing_stage, slots_).front();
      const Group* own = ends.groups().find(group.key);
      const bool arrived = own != nullptr && !own->within(far, slots_).empty();
      if (!block.holds(seen) || has(group) || goings_.contains(&group) ||
          (arrived && !ends.aliases_of(own->flow).empty()))
        return;
      looks.emplace_back(route_.through->groups(), group, seen, arrived ? Look::crossed : Look::left,
                         ends.groups().flows().size());
    });
  }
  for (const auto [left, came] : pair_lookalikes(looks, rules)) {
    if (left < looks.data() + at_ends) continue;
    arrivals_.emplace(left->group, copy_alike(*came->group, far, *left->seen));
    ends.add_alias(ends.id_of(route_.through->flow(left->group->flow)), *left->seen, came->group->flow, *came->seen);
  }
}

}  // namespace sojourn::match
