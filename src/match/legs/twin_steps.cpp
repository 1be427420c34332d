#include "match/legs/twin_steps.h"

#include "match/fate/loss/packet_balance.h"
#include "match/fate/twins/habits.h"
#include "match/legs/unicast_steps.h"

namespace sojourn::match {
namespace {

bool is_one_sure_frame(const Journey& side) { return frames_in(side) == 1 && !side.front().is_guess; }

}  // namespace

void TwinSteps::follow(const Burst& burst, const RuledSenders& senders) {
  const auto arrived = [](const RuledSender& one) { return one.ruling.fate == Fate::delivered; };
  const auto is_sure = [&](const RuledSender& one) { return !one.ruling.is_repeat || arrived(one); };
  // Of copies that went two ways, one may have been lost on a step though the packet arrived.
  const bool all_arrived = std::ranges::count_if(senders, arrived) == std::ranges::count_if(senders, is_sure) &&
                           std::ranges::any_of(senders, arrived) &&
                           (senders.size() >= burst.sent.size() || !may_have_gone_two_ways(burst));
  // A hub may swap carriers, so the repeat that did not arrive may have left by either.
  const bool may_be_swapped = !std::ranges::all_of(senders, is_sure) && passes_abreast(route_, burst.on_the_way);
  for (const RuledSender& sender : senders)
    book_.add_twin(burst, sender.sent, sender.ruling.count, !is_sure(sender), all_arrived && !may_be_swapped);
  const Journey journey = itinerary_.put_in_order(burst, &senders.front().sent, burst.on_the_way,
                                                  burst.arrived.empty() ? nullptr : &burst.arrived.front());
  const ptrdiff_t sure = std::ranges::count_if(senders, is_sure);
  // A tap's copies could make up for a twin that went another way, or that it missed.
  const auto has_all = [&](const Journey& side) {
    return all_arrived && frames_in(side) == frames_in(burst.sent) && !has_two_views(burst, side) &&
           std::ranges::none_of(side, [&](const Visit& one) { return makes_copies(one.node()); });
  };
  const std::vector<Journey> sides = sides_of(burst, journey);
  for (const Journey& side : sides) {
    if (add_lone_transit(burst, side, sides) || add_lone_drop(burst, side, senders)) continue;
    const NodeSet site = route_.taps[side.front().node()].site;
    const auto shows_a_gap = [&](const Journey& other) {
      return site.contains(other.front().node()) && has_all(other);
    };
    if (frames_in(side) < frames_in(burst.sent) && sure == std::ssize(senders) &&
        std::ranges::any_of(sides, shows_a_gap))
      itinerary_.note_gap(burst.sent.front(), burst.on_the_way.back(), site & route_.on_the_way);
    ptrdiff_t packets = side.front().is_guess ? 0 : 1;
    if (has_all(side)) packets = sure;
    // A repeat may be a lost packet, so it must be in the same row as those that are called delivered.
    const bool is_one_row = std::ranges::all_of(side, [&](const Visit& one) {
      return one.node() == side.front().node() && book_.is_own(one) == book_.is_own(side.front());
    });
    // And the one that arrived must not be one that the site missed.
    const bool sees_all = (itinerary_.leaky() & site) == 0 &&
                          itinerary_.blindness().find(burst.sent.front().at(), journey.back().at(), site) == nullptr;
    // Nor one that went direct, while the site passed none on.
    const bool passes_on = std::ranges::any_of(sides, [&](const Journey& other) {
      return other.front().role == Role::goes && site.contains(other.front().node());
    });
    // Or while it never had them all.
    const auto has_each = [&](const Journey& other) {
      return site.contains(other.front().node()) && frames_in(other) >= frames_in(burst.sent);
    };
    const bool may_be_bypassed = !burst.arrived.empty() && std::ranges::none_of(sides, has_each) &&
                                 itinerary_.may_come_direct(burst.arrived.front());
    // A frame too many may be a twin that left while the source was blind, and was lost.
    const bool knows_all =
        sure == std::ssize(senders) &&
        (frames_in(side) <= frames_in(burst.sent) ||
         itinerary_.ends_blind()[0].find(side.front().at() - usual_longest_delay, side.back().at()) == nullptr);
    add_frames(burst, side, packets,
               all_arrived && !has_an_unseen_copy(burst) &&
                   ((is_one_row && sees_all && passes_on && !may_be_bypassed) || knows_all));
  }
}

bool TwinSteps::makes_copies(Node node) const {
  return doubles_other_lanes(window_, node) || copy_lag_of(window_, node) > 0;
}

bool TwinSteps::has_copies_apart(const Journey& visits, Time gap) const {
  return std::ranges::any_of(visits, [&](const Visit& one) {
    return std::ranges::any_of(visits, [&](const Visit& other) {
      return &other > &one && other.hop_limit == one.hop_limit && other.at() - one.at() > gap &&
             route_.taps[one.node()].site.contains(other.node());
    });
  });
}

bool TwinSteps::may_have_gone_two_ways(const Burst& burst) const {
  const auto is_elsewhere = [&](const Visit& one) { return one.node() != burst.sent.front().node(); };
  const Time gap = in_micros(batch::fold_window);
  return std::ranges::any_of(burst.sent, is_elsewhere) &&
         (has_copies_apart(burst.on_the_way, gap) || has_copies_apart(burst.arrived, gap));
}

bool TwinSteps::has_an_unseen_copy(const Burst& burst) {
  return passes_abreast(route_, burst.on_the_way) &&
         itinerary_.ends_blind()[0].find(burst.on_the_way.front().at() - usual_longest_delay,
                                         burst.on_the_way.back().at()) != nullptr;
}

std::vector<Journey> TwinSteps::sides_of(const Burst& burst, const Journey& journey) const {
  std::vector<Journey> sides;
  for (Visit twin : burst.on_the_way) {
    const NodeSet site = route_.taps[twin.node()].site;
    const auto likeness = [&](const Visit& visit) {
      return std::tuple(site.contains(visit.node()), -std::abs(visit.hop_limit - twin.hop_limit),
                        visit.nodes.contains(twin.node()));
    };
    const Visit& alike = *std::ranges::max_element(journey, {}, likeness);
    if (!site.contains(alike.node())) continue;
    const bool is_routed = std::ranges::any_of(
        journey, [&](const Visit& one) { return site.contains(one.node()) && one.hop_limit != alike.hop_limit; });
    const std::optional<Role> known = is_routed ? std::nullopt : itinerary_.customs().role_of(burst.group->flow, twin);
    // Twins that came by two carriers look like one packet that the site bridged.
    const bool came_by_itself = !is_routed && !alike.is_guess && left_by_its_carrier(burst, twin) &&
                                itinerary_.customs().usual_role_of(twin) != Role::goes;
    twin.role = known.value_or(came_by_itself ? Role::comes : alike.role);
    // It did not, if other packets that come by that tap pass a router.
    if (!is_routed && left_by_its_carrier(burst, twin) && itinerary_.customs().before_the_router(twin.node()) != 0 &&
        passes_several_taps(burst, site))
      twin.role = Role::comes;
    twin.is_guess = !known && alike.is_guess;
    const auto side = std::ranges::find_if(
        sides, [&](const Journey& one) { return one.front().role == twin.role && site.contains(one.front().node()); });
    (side != sides.end() ? *side : sides.emplace_back()).push_back(twin);
  }
  return sides;
}

void TwinSteps::add_frames(const Burst& burst, const Journey& side, ptrdiff_t packets, bool are_delivered) {
  for (const Visit& twin : side) {
    if (const auto why = doubt_of_its_side(itinerary_, burst, twin, window_.slack)) {
      book_.add_to_both_segments(burst, twin, *why, 1 + twin.extra_copies + route_.through->unrecorded(*twin.seen));
      continue;
    }
    for (uint32_t frame = 0; frame <= twin.extra_copies; ++frame)
      book_.add_twin(burst, twin, 1, packets-- <= 0, are_delivered);
    if (const uint32_t more = route_.through->unrecorded(*twin.seen); more > 0)
      book_.add_twin(burst, twin, more, true, false);
  }
}

/// Whichever twin it was, one frame that came to a sound hub and one that left it are one transit. False otherwise.
bool TwinSteps::add_lone_transit(const Burst& twins, const Journey& side, std::span<const Journey> sides) {
  const Visit& coming = side.front();
  const auto going = std::ranges::find_if(sides, [&](const Journey& other) {
    return other.front().role == Role::goes && route_.taps[coming.node()].site.contains(other.front().node());
  });
  if (going == sides.end() || !is_one_sure_frame(*going) || going->front().hop_limit >= coming.hop_limit ||
      std::abs(going->front().at() - coming.at()) > usual_longest_delay || !came_once_to_a_sound_hub(twins, side))
    return false;
  if (book_.is_own(coming)) book_.add_step(twins, coming, nullptr, &got_across);
  return true;
}

/// Likewise, if `wan` lost them all and nothing saw that frame again, the transit has one packet with their fate.
bool TwinSteps::add_lone_drop(const Burst& twins, const Journey& side, const RuledSenders& senders) {
  const auto is_lost = [](const RuledSender& one) { return one.ruling.fate == Fate::lost; };
  const auto is_lost_or_repeat = [&](const RuledSender& one) {
    return is_lost(one) || (one.ruling.is_repeat && one.ruling.fate == Fate::unknown);
  };
  const auto lost = std::ranges::find_if(senders, is_lost);
  if (twins.on_the_way.size() != 1 || !twins.arrived.empty() || twins.has_twins || lost == senders.end() ||
      !std::ranges::all_of(senders, is_lost_or_repeat) || lost->ruling.later_fragments > 0 ||
      !came_once_to_a_sound_hub(twins, side))
    return false;
  if (book_.is_own(side.front())) book_.add_step(twins, side.front(), nullptr, &lost->ruling);
  return true;
}

bool TwinSteps::came_once_to_a_sound_hub(const Burst& twins, const Journey& side) const {
  const Visit& coming = side.front();
  const NodeSet hub = route_.taps[coming.node()].site;
  return coming.role == Role::comes && is_one_sure_frame(side) && !makes_copies(coming.node()) &&
         book_.later_fragments(coming) == 0 && !twins.may_be_scattered && (itinerary_.leaky() & hub) == 0 &&
         itinerary_.blindness().find(coming.at() - usual_longest_delay, coming.at() + usual_longest_delay, hub) ==
             nullptr;
}

/// Whether two taps saw the bytes at once, though the twins all left by one hand-off. That is one frame.
bool TwinSteps::has_two_views(const Burst& twins, const Journey& side) const {
  const auto is_elsewhere = [&](const Visit& one) { return one.node() != twins.sent.front().node(); };
  const auto are_at_once = [&](const Visit& one, const Visit& other) {
    return one.node() != other.node() && std::abs(one.at() - other.at()) <= in_micros(batch::fold_window);
  };
  return std::ranges::none_of(twins.sent, is_elsewhere) &&
         std::ranges::find_first_of(side, side, are_at_once) != side.end();
}

/// Whether one twin left by the carrier of a hub's sighting, and another did not.
bool TwinSteps::left_by_its_carrier(const Burst& burst, const Visit& seen) const {
  const auto fits = [&](const Visit& sent) { return affinity(route_, sent.node(), seen.node()) > 0; };
  return std::ranges::any_of(burst.sent, fits) && !std::ranges::all_of(burst.sent, fits);
}

bool TwinSteps::passes_several_taps(const Burst& burst, NodeSet site) {
  NodeSet taps = 0;
  for (const Visit& one : burst.on_the_way) taps |= only(one.node());
  return size_of(taps & site) > 1;
}

}  // namespace sojourn::match
