#include "match/legs/group_steps.h"

namespace sojourn::match {

void GroupFollower::follow(const Burst& burst) {
  const Heard heard = hear(burst);
  if (!is_owed(burst, heard)) return;
  if (may_be_several(burst, heard)) return add_repeats(burst, heard, {.reason = burst.why_not_one_packet()});
  if (const Blindness* blind = hiding_a_twin(burst, heard)) return add_repeats(burst, heard, *blind);
  OwnCopies copies = arrivals_of(burst, heard);
  add_missing_copies(burst, heard, copies);
  follow(copies);
  if (!burst.arrived.empty() && copies.size() <= burst.arrived.size()) add_second_copies(burst);
}

void GroupFollower::add_second_copies(const Burst& burst) {
  NodeSet served = 0;
  for (const Visit& arrival : burst.arrived) served |= arrival.nodes;
  const std::span passings(burst.on_the_way.data(), burst.on_the_way.size());
  for (Visit one : passings) {
    one.role = Role::goes;
    if (!book_.is_own(one) || !itinerary_.way_finder().may_be_a_second_copy(burst.group->flow, one, passings, served))
      continue;
    // It may be on the way to another hub, and have been booked as that.
    const std::vector<Packet>& booked = book_.packets_of(one);
    const auto latest = std::span(booked).last(std::min(booked.size(), passings.size() + burst.sent.size()));
    if (std::ranges::count(latest, one.seen, &Packet::sent) == 0)
      book_.add_doubt(burst, one, {.reason = Reason::way_unknown, .nodes = one.nodes}, true, nullptr);
  }
}

GroupFollower::Heard GroupFollower::hear(const Burst& burst) {
  Heard heard;
  for (std::optional<Second> asked; const Visit& sent : burst.sent) {
    const Second second = second_of(sent.seen->slot);
    if (std::exchange(asked, second) == second) continue;
    const WanOutcome* wan = steps_.consult(outcomes_, window_, second);
    heard.is_pending |= wan == nullptr;
    for (const Ruling& ruling : wan != nullptr ? wan->on(*burst.group) : std::span<const Ruling>()) {
      if (find_at(burst.sent, ruling.sent) != nullptr) heard.rulings.push_back(&ruling);
    }
  }
  return heard;
}

/// False if it left only for other receivers. `wan` then has no ruling, but nor has it on a packet that it thinned out,
/// or whose own copy may have left unseen.
bool GroupFollower::is_owed(const Burst& burst, const Heard& heard) {
  if (burst.sent.empty()) return !burst.on_the_way.empty();
  if (!heard.rulings.empty() || !burst.arrived.empty() || itinerary_.blind_as_it_left(burst) != 0) return true;
  return (heard.is_pending || !book_.is_own(burst.sent.front())) &&
         !itinerary_.way_finder().left_only_for_others(burst);
}

bool GroupFollower::may_be_several(const Burst& burst, const Heard& heard) {
  const auto is_several = [&](const Ruling* one) {
    const auto left_with_it = [&](const Ruling* other) { return other != one && other->sent.node == one->sent.node; };
    return one->packet.count > 1 || one->packet.stands_in || std::ranges::any_of(heard.rulings, left_with_it);
  };
  if (!is_one_tree(burst) || burst.may_be_scattered || std::ranges::any_of(heard.rulings, is_several)) return true;
  // With no departure to count them by, one tap's copies may be identical packets that were sent back to back.
  return burst.sent.empty() && std::ranges::max_element(burst.on_the_way, {}, &Visit::hop_limit)->extra_copies > 0;
}

/// A twin may have left while the source was blind, and be what a hub saw at an unusual time.
const Blindness* GroupFollower::hiding_a_twin(const Burst& burst, const Heard& heard) {
  const auto has_no_arrival = [](const Ruling* one) { return !one->arrival; };
  if (burst.on_the_way.empty() || std::ranges::none_of(heard.rulings, has_no_arrival)) return nullptr;
  const Visit& sent = burst.sent.front();
  const Visit& next = burst.on_the_way.front();
  const Blindness* blind = itinerary_.ends_blind()[0].find(sent.at(), next.at(), sent.nodes);
  return blind != nullptr && itinerary_.is_unusual(sent, next) ? blind : nullptr;
}

/// Taps that see each other's frames do so at once, so only arrivals that are apart, or that `wan` told apart, are of
/// different copies.
GroupFollower::OwnCopies GroupFollower::arrivals_of(const Burst& burst, const Heard& heard) const {
  OwnCopies copies;
  const auto add = [&](const Visit& arrival) -> OwnCopy& {
    OwnCopy& copy = copies.emplace_back(OwnCopy{burst});
    copy.burst.arrived.assign(1, arrival);
    return copy;
  };
  for (const Ruling* ruling : heard.rulings) {
    const Visit* arrival = ruling->arrival ? find_at(burst.arrived, *ruling->arrival) : nullptr;
    if (arrival == nullptr) continue;
    OwnCopy& copy = add(*arrival);
    copy.ruling = ruling->packet;
    if (heard.rulings.size() > 1) copy.left_by = +ruling->sent.node;
  }
  const bool is_vouched_for = !copies.empty();
  for (const Visit& arrival : burst.arrived) {
    const auto is_it = [&](const OwnCopy& one) { return one.burst.arrived[0].seen == arrival.seen; };
    if (std::ranges::any_of(copies, is_it)) continue;
    const auto together = std::ranges::find_if(copies, [&](const OwnCopy& one) {
      return std::abs(one.burst.arrived[0].at() - arrival.at()) <= in_micros(batch::fold_window) + window_.slack;
    });
    if (together != copies.end()) {
      together->burst.arrived[0].add_copy(arrival);
      continue;
    }
    OwnCopy& copy = add(arrival);
    if (heard.rulings.size() == 1 && !is_vouched_for) {
      copy.ruling = heard.rulings[0]->packet;
      copy.burst.has_loose_arrival = copy.ruling->fate != Fate::lost;
    } else if (burst.sent.empty() && may_pass_on(route_, burst.group->flow)) {
      const Time reach = window_.slack + copy_spacing;
      copy.burst.has_loose_arrival = itinerary_.ends_blind()[1].find(arrival.at() - reach, arrival.at()) != nullptr;
    }
  }
  return copies;
}

void GroupFollower::add_missing_copies(const Burst& burst, const Heard& heard, OwnCopies& copies) const {
  const size_t arrived = copies.size();
  if (arrived == 0 && heard.rulings.empty())
    copies.push_back({burst, heard.is_pending ? std::optional(Packet{.fate = Fate::pending}) : std::nullopt});
  // An arrival that `wan` left unpaired stands for a copy of which it is least sure that it is missing.
  auto rulings = heard.rulings;
  std::ranges::stable_sort(rulings, {}, [](const Ruling* one) {
    return std::tuple(!one->arrival, one->packet.fate == Fate::lost, one->packet.fate);
  });
  // Of copies that may be one packet, `wan` counts one and repeats the others. That does not say whose way it was.
  const bool has_a_choice =
      rulings.size() > 1 && std::ranges::any_of(rulings, [](const Ruling* one) { return one->packet.is_repeat; });
  for (size_t index = arrived; index < rulings.size(); ++index) {
    OwnCopy& copy = copies.emplace_back(OwnCopy{burst, rulings[index]->packet});
    copy.burst.arrived.clear();
    for (const Visit& arrival : burst.arrived) copy.burst.served |= arrival.nodes;
    if (rulings.size() > 1) copy.left_by = +rulings[index]->sent.node;
    copy.may_be_anothers = copy.ruling->fate != Fate::lost && (index > 0 || has_a_choice);
  }
}

PossibleWays GroupFollower::ways_of(const OwnCopy& copy) {
  PossibleWays ways = itinerary_.possible_ways(copy.burst);
  if (!copy.left_by || !copy.burst.arrived.empty()) return ways;
  const auto left_otherwise = [&](const PossibleWay& way) {
    return way.seen.empty() || way.seen[0].node() != *copy.left_by;
  };
  if (!std::ranges::all_of(ways, left_otherwise)) {
    ways.erase(std::remove_if(ways.begin(), ways.end(), left_otherwise), ways.end());
  } else if (copy.may_be_anothers) {
    // The signs of the tree lead only to its other copies.
    Burst alone = copy.burst;
    alone.sent.assign(1, *std::ranges::find(copy.burst.sent, *copy.left_by, &Visit::node));
    return itinerary_.possible_ways(alone, false);
  }
  return ways;
}

/// Copies share the steps before they part, so each sighting is booked once, by the copy that says the most of it.
void GroupFollower::follow(const OwnCopies& copies) {
  struct Claim {
    SharedStep step;
    const OwnCopy* copy = nullptr;
    Blindness why;
  };
  boost::container::small_vector<Claim, 6> claims;
  for (const OwnCopy& copy : copies) {
    const PossibleWays ways = ways_of(copy);
    if (itinerary_.began_at_a_hub(copy.burst, ways)) return;
    const bool is_torn = is_torn_datagram(copy);
    if (is_torn && copies.size() == 1 && ways.size() == 1) return follow_torn(copy, ways[0].seen);
    const Blindness why = why_several(itinerary_, ways);
    for (SharedStep& step : shared_steps(route_, copy.burst, ways)) {
      if (copy.may_be_anothers || is_torn) step.kind = SharedStep::Kind::unshared;
      const auto known =
          std::ranges::find_if(claims, [&](const Claim& one) { return one.step.from.is_the_same(step.from); });
      if (known == claims.end()) {
        claims.push_back({step, &copy, why});
      } else if (step.kind < known->step.kind) {
        *known = {step, &copy, why};
      }
    }
  }
  for (const auto& [step, copy, why] : claims) {
    const auto is_surer = [&](const Claim& other) {
      return other.step.from.seen == step.from.seen && other.step.kind < SharedStep::Kind::unshared &&
             std::pair(other.step.kind, other.step.from.role) < std::pair(step.kind, step.from.role);
    };
    if (std::ranges::none_of(claims, is_surer))
      book_shared_step(book_, copy->burst, step, copy->ruling ? &*copy->ruling : nullptr, why);
  }
}

bool GroupFollower::is_torn_datagram(const OwnCopy& copy) {
  const Burst& burst = copy.burst;
  if (copy.ruling) return copy.ruling->fate == Fate::lost && copy.ruling->later_fragments > 0;
  return burst.sent.empty() && !burst.arrived.empty() && datagrams_.arrives_torn(burst, burst.arrived[0]);
}

void GroupFollower::follow_torn(const OwnCopy& copy, Journey journey) {
  if (!copy.burst.arrived.empty()) journey.pop_back();
  if (journey.empty()) return;
  Packet unsure;
  unsure.mark_unknown(Reason::inconclusive, only(journey.back().node()));
  datagrams_.follow(copy.burst, journey, copy.ruling.value_or(unsure));
}

/// Each frame that may have begun a step of one of the twins is a repeat of that step.
void GroupFollower::add_repeats(const Burst& burst, const Heard& heard, const Blindness& why) {
  Burst tree{.group = burst.group};
  const auto is_alike = [](const Visit& one, const Visit& other) {
    return one.node() == other.node() && one.hop_limit == other.hop_limit;
  };
  for (const auto part : {&Burst::sent, &Burst::on_the_way}) {
    for (const Visit& one : burst.*part) {
      if (std::ranges::none_of(tree.*part, std::bind_front(is_alike, one))) (tree.*part).push_back(one);
    }
  }
  PossibleWays ways;
  const auto add_ways = [&] { std::ranges::move(itinerary_.possible_ways(tree, false), std::back_inserter(ways)); };
  const auto has_arrived = [](const Ruling* one) { return one->packet.fate == Fate::delivered; };
  if (burst.arrived.empty() || burst.sent.empty() || !std::ranges::all_of(heard.rulings, has_arrived)) add_ways();
  for (const Visit& arrival : burst.arrived)
    tree.arrived.empty() ? tree.arrived.push_back(arrival) : tree.arrived[0].add_copy(arrival);
  if (!tree.arrived.empty()) {
    // The last is late enough for any of the twins.
    tree.arrived[0].seen = burst.arrived.back().seen;
    add_ways();
  }
  for (const SharedStep& step : shared_steps(route_, tree, ways)) {
    Blindness cause = step.kind == SharedStep::Kind::unshared ? Blindness{.reason = Reason::way_unknown} : why;
    if (cause.nodes == 0) cause.nodes = only(step.from.node());
    const bool is_at_a_hub = route_.on_the_way.contains(step.from.node());
    for (Visit twin : is_at_a_hub ? burst.on_the_way : burst.sent) {
      twin.role = step.from.role;
      if (!is_alike(twin, step.from) || !book_.is_own(twin)) continue;
      book_.add_doubt(burst, twin, cause, true, nullptr);
      book_.packets_of(twin).back().count =
          1 + twin.extra_copies + (is_at_a_hub ? route_.through : route_.track)->unrecorded(*twin.seen);
    }
  }
}

}  // namespace sojourn::match
