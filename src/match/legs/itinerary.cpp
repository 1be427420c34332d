#include "match/legs/itinerary.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "match/fate/lone.h"
#include "match/fate/loss/packet_balance.h"
#include "match/fate/twins/onward.h"
#include "match/legs/copies.h"
#include "match/legs/flaps.h"
#include "match/legs/hop_limits.h"
#include "match/ways/turned_round.h"

namespace sojourn::match {
namespace {

constexpr size_t most_surveyed = 192;

Route way_of(const Route& route) {
  Route way = route;
  way.track = route.through;
  way.stages = {};
  way.stages[passing_stage] = route.on_the_way;
  return way;
}

Visit visit_of(const Group& group, const Sighting& seen, Role role) {
  return {.seen = &seen,
          .group = &group,
          .extra_copies = static_cast<uint32_t>(seen.copies),
          .role = role,
          .nodes = only(seen.node)};
}

/// One visit for all of them, if they look like one packet.
std::optional<Visit> merged(const Journey& copies, Time spread) {
  if (copies.empty()) return std::nullopt;
  Visit first = copies.front();
  for (const Visit& copy : std::span(copies.data(), copies.size()).subspan(1)) {
    if (first.nodes.contains(copy.node()) || copy.at() - first.at() > spread) return std::nullopt;
    first.add_copy(copy);
  }
  return first;
}

/// Whether they are several, all at one site and with one hop limit. That site bridged it, or its taps overlap.
bool is_seen_abreast_once(const Route& route, const Journey& on_the_way) {
  return on_the_way.size() > 1 && std::ranges::all_of(on_the_way, [&](const Visit& one) {
           return one.hop_limit == on_the_way.front().hop_limit &&
                  route.taps[one.node()].site.contains(on_the_way.front().node());
         });
}

/// Whether a packet can have come to each hub and left it in that order, by the names of their circuits and, if
/// it `heeds_carriers`, of those too.
bool fits_the_file(const Route& route, Node sent, const Journey& on_the_way, bool heeds_carriers) {
  Node last = sent;
  bool comes = true;
  for (const Visit& visit : on_the_way) {
    const Tap& tap = route.taps[last];
    if (!(comes ? tap.partners : tap.site).contains(visit.node()) ||
        (comes && heeds_carriers && affinity(route, last, visit.node()) < 0))
      return false;
    last = visit.node();
    comes = !comes;
  }
  return true;
}

/// A firewall may raise the hop limit, and so may a tunnel's new header. Where the clocks give the hubs' sightings
/// another order that fits the network file, they get their hop limits in that one.
void undo_a_raised_hop_limit(const Route& route, Time slack, Burst& burst) {
  if (burst.sent.size() != 1 || burst.on_the_way.size() < 2 || is_seen_twice(burst) ||
      !fits_the_file(route, burst.sent[0].node(), burst.on_the_way, true))
    return;
  Journey by_hops = burst.on_the_way;
  sort_by_hops(by_hops);
  // Two carriers may meet, so their names count only beside clocks that are sure.
  const auto are_close = [&](const Visit& one, const Visit& next) { return next.at() - one.at() <= slack; };
  const bool is_sure = std::ranges::adjacent_find(burst.on_the_way, are_close) == burst.on_the_way.end();
  const auto is_one_site = [&](const Visit& one, const Visit& other) {
    return route.taps[one.node()].site.contains(other.node());
  };
  // The two sides of a hub that are on one carrier fit the file in either order.
  const bool differs_within_hubs = is_sure && std::ranges::equal(by_hops, burst.on_the_way, is_one_site) &&
                                   !std::ranges::equal(by_hops, burst.on_the_way, {}, &Visit::seen, &Visit::seen);
  if (!differs_within_hubs && fits_the_file(route, burst.sent[0].node(), by_hops, is_sure)) return;
  const uint8_t highest = by_hops.front().hop_limit;
  for (uint8_t fall = 0; Visit & visit : burst.on_the_way)
    visit.hop_limit = highest - std::min<uint8_t>(fall++, highest - 1);
}

}  // namespace

Itinerary::Itinerary(const Route& route, Window& window)
    : route_(route),
      way_(way_of(route)),
      way_window_(way_, passing_stage, passing_stage, window.second, window.slots.end),
      slots_(window.slots),
      slack_(window.slack),
      shedding_(*route.track, {route.departure_stage(), route.arrival_stage()}, slots_),
      ends_window_(route, route.departure_stage(), route.arrival_stage(), window.second, slots_.end),
      way_finder_(route, window, customs_, ends_blind_) {
  way_window_.slots = ends_window_.slots = slots_;
  ends_blind_ = {Spells(ends_window_.blindness(ends_window_.from, slots_)),
                 Spells(ends_window_.blindness(ends_window_.to, slots_))};
  has_fragments_ = std::ranges::any_of(route.through->blocks(passing_stage, slots_),
                                       [](const Block& block) { return block.remarks.most_later_fragments() > 0; });
  shedding_.include(*route.through, passing_stage);
  customs_ = Customs(Spells(find_blindness()));
  if (route.track->has_aliases() || !ends_blind()[0].empty()) renamed_.emplace(route, way_window_, slack_);
  survey();
}

/// A probe with other settings than the source's keeps other packets.
std::vector<Blindness> Itinerary::find_blindness() const {
  std::vector<Blindness> spans = way_window_.blindness(passing_stage, slots_);
  std::ranges::copy(flaps_at_hubs(route_, way_window_, shedding_), std::back_inserter(spans));
  for_each_node(route_.on_the_way, [&](Node node) {
    // No verdict is settled while it is late, so no row gives this reason.
    if (const Slot late = route_.taps[node].holdings->first_lacking(slots_); late < slots_.end)
      spans.push_back({time_of(late), time_of(slots_.end), Reason::not_capturing, only(node)});
    for (const Held& held : route_.taps[node].holdings->batches(slots_)) {
      const SlotRange before{std::max(held.slot - slots_per_second, slots_.begin), std::min(held.slot + 2, slots_.end)};
      bool differs = false;
      for_each_node(route_.departures(), [&](Node source) {
        for (const Held& other : route_.taps[source].holdings->batches(before))
          differs |= other.fingerprint != held.fingerprint;
      });
      if (differs) spans.push_back({time_of(held.slot), time_of(held.slot + 1), Reason::settings_differ, only(node)});
    }
  });
  return spans;
}

Burst Itinerary::gather(const Group* at_ends, const Group* passing) {
  Burst burst{at_ends};
  const auto add = [&](Journey& visits, const Group& group, Stage stage, NodeSet nodes, Role role) {
    for (const Sighting& seen : group.within(stage, slots_)) {
      if (nodes.contains(seen.node)) visits.push_back(visit_of(group, seen, role));
    }
    if (visits.size() > 1)
      std::ranges::sort(visits, {}, [](const Visit& one) { return std::pair(one.at(), one.seen); });
  };
  if (at_ends != nullptr) {
    add(burst.sent, *at_ends, route_.departure_stage(), route_.departures(), Role::goes);
    add(burst.arrived, *at_ends, route_.arrival_stage(), route_.arrivals(), Role::comes);
  } else {
    Group& stand_in = stand_ins_.emplace_back();
    stand_in.flow = route_.track->id_of(route_.through->flow(passing->flow));
    stand_in.leading_zeros = passing->leading_zeros;
    burst.group = &stand_in;
  }
  if (passing != nullptr) add(burst.on_the_way, *passing, passing_stage, route_.on_the_way, Role::comes);
  if (renamed_ && at_ends != nullptr) {
    for (const Group& group : renamed_->of(*at_ends))
      add(burst.on_the_way, group, passing_stage, route_.on_the_way, Role::comes);
  }
  if (const Group* coming = renamed_ && passing != nullptr ? renamed_->coming_of(*passing) : nullptr)
    add(burst.on_the_way, *coming, passing_stage, route_.on_the_way, Role::comes);
  if (const Group* arrival = renamed_ && passing != nullptr ? renamed_->arrival_of(*passing) : nullptr)
    add(burst.arrived, *arrival, route_.arrival_stage(), route_.arrivals(), Role::comes);
  for (Visit& visit : burst.on_the_way) {
    visit.hop_limit = hop_limit_of(*visit.seen);
    if (!has_fragments_) continue;
    const Slot slot = visit.seen->slot;
    const Remark* remark =
        remark_on(route_.through->blocks(passing_stage, {slot, slot + 1}), *visit.group, *visit.seen);
    if (remark == nullptr || remark->later_fragments == 0) continue;
    // A tap counts a datagram's fragments once, however often it passes.
    for (Visit& other : burst.on_the_way) {
      if (other.node() == visit.node())
        other.later_fragments = std::max(other.later_fragments, remark->later_fragments);
    }
  }
  if (!is_multicast(route_, burst.group->flow)) {
    // A hub that it passed unseen may have changed its circuit.
    if (!burst.sent.empty() && !burst.on_the_way.empty() &&
        (blindness().nodes(burst.sent[0].at() - slack_, burst.on_the_way.back().at() + slack_) &
         route_.taps[burst.sent[0].node()].partners) == 0)
      undo_a_raised_hop_limit(route_, slack_, burst);
  } else if (!burst.arrived.empty() && route_.arrival_stage() == destination_handoffs &&
             may_pass_on(route_, burst.group->flow)) {
    drop_copies_beyond(burst);
  }
  routed_mirrors_.drop_copies(route_, burst.on_the_way);
  return burst;
}

/// A receiver that is a hub sees the group go out again, and the hubs beyond have it from there.
void Itinerary::drop_copies_beyond(Burst& burst) const {
  const NodeSet first = first_to_see(ends_window_, *burst.group);
  const auto goes_on = [&](const Visit& one) {
    return !first.contains(one.node()) || is_a_second_frame(ends_window_, *burst.group, *one.seen);
  };
  burst.arrived.erase(std::remove_if(burst.arrived.begin(), burst.arrived.end(), goes_on), burst.arrived.end());
  const int limit = hop_limit_on_arrival(ends_window_, *burst.group);
  const auto is_beyond = [&](const Visit& one) { return one.hop_limit < limit; };
  burst.on_the_way.erase(std::remove_if(burst.on_the_way.begin(), burst.on_the_way.end(), is_beyond),
                         burst.on_the_way.end());
}

Journey Itinerary::put_in_order(const Burst& burst, const Visit* sent, Journey on_the_way, const Visit* arrival) const {
  return trace_journey(route_, customs_, burst.group->flow, slack_, sent, std::move(on_the_way), arrival);
}

PossibleWays Itinerary::possible_ways(const Burst& burst, bool teaches) {
  PossibleWays ways = way_finder_.find(burst);
  const FlowId flow = burst.group->flow;
  if (teaches && ways.size() == 1 && is_multicast(route_, flow) && !is_disputed(flow) && !began_at_a_hub(burst, ways)) {
    customs_.learn(route_, flow, ways[0].seen);
    note_gaps(ways[0].seen);
  }
  return ways;
}

SharedSteps Itinerary::timed_steps(const Burst& burst) {
  const bool left_together = burst.sent.empty() || merged(burst.sent, copy_spacing);
  if (!is_one_tree(burst) || !left_together || burst.arrived.size() > 1) return {};
  SharedSteps steps = shared_steps(route_, burst, possible_ways(burst));
  const auto is_untimed = [](const SharedStep& step) {
    return step.kind != SharedStep::Kind::timed || !same_bytes(*step.from.seen, *step.to.seen);
  };
  steps.erase(std::remove_if(steps.begin(), steps.end(), is_untimed), steps.end());
  return steps;
}

bool Itinerary::began_at_a_hub(const Burst& burst, const PossibleWays& ways) {
  if (!burst.sent.empty() || burst.on_the_way.empty() || is_disputed(burst.group->flow)) return false;
  const auto length = [](const PossibleWay& way) { return way.seen.size(); };
  return began_at_a_hub(burst, ways.empty() ? burst.on_the_way : std::ranges::max_element(ways, {}, length)->seen);
}

/// A flow that is always sent over two carriers has no plain journey to show the second copy's roles. True if there is
/// no more to learn, since the copies must not be read as one journey.
bool Itinerary::learn_from_copies(const Burst& burst) {
  if (burst.sent.empty()) return false;
  const Copies copies = trace_copies(route_, way_window_, slack_, burst, blind_as_it_left(burst));
  const bool are_several = copies.are_apart || (burst.sent.size() > 1 && !copies.steps.empty());
  if (!are_several) return false;
  for (const CopyStep& step : copies.steps) {
    if (route_.on_the_way.contains(step.from.node()) && step.end != CopyStep::End::missing)
      customs_.learn_role(burst.group->flow, step.from);
  }
  const bool are_apart = copies.are_apart;
  copied_packets_ += are_apart ? 1 : 0;
  // Copies that all ended in a hub would pass for one packet that it bridged.
  if (!are_apart && !is_seen_abreast_once(route_, burst.on_the_way)) return false;
  if (!shedding_.keeps(*burst.group, *burst.sent.front().seen)) return true;
  for (const CopyStep& step : copies.steps) {
    const bool is_seen = step.end == CopyStep::End::seen;
    slowest_ = std::max(slowest_, (is_seen ? step.to : step.from).at() - burst.sent.back().at());
    if (!is_seen || !are_apart) continue;
    customs_.learn(route_, burst.group->flow, {step.from, step.to});
    if (merged(burst.sent, copy_spacing) && same_bytes(*step.from.seen, *step.to.seen))
      witnesses_.push_back({*step.from.seen, *step.to.seen});
  }
  return true;
}

NodeSet Itinerary::blind_as_it_left(const Burst& burst) {
  const Time left = burst.sent.front().at();
  NodeSet blind = ends_blind()[0].nodes(left - copy_spacing - slack_, left + copy_spacing + slack_);
  for (const Visit& sent : burst.sent) blind &= ~sent.nodes;
  return blind;
}

/// False unless its journey is plain and whole.
bool Itinerary::survey_plain(GroupPair groups) {
  Stops stops;
  if (has_disputed_flows() || !find_plain(groups, stops) || stops.size() % 2 != 0 ||
      std::ranges::any_of(stops, [](const Sighting* stop) { return stop->copies > 0; }))
    return false;
  // A group's copies for other receivers must be timed too.
  if (groups.passing != nullptr && groups.passing->within(passing_stage, slots_).size() + 2 != stops.size())
    return false;
  if (!shedding_.keeps(*groups.at_ends, *stops[0])) return true;
  learn(*groups.at_ends, stops);
  shortcuts_.learn(stops);
  slowest_ = std::max(slowest_, stops.back()->at() - stops[0]->at());
  for (size_t index = 1; index < stops.size(); ++index) {
    timetable_.learn(*stops[0], *stops[index], stops.size() > 2);
    witnesses_.push_back({*stops[index - 1], *stops[index]});
  }
  return true;
}

void Itinerary::survey(const Burst& burst) {
  if (learn_from_copies(burst)) return;
  const std::optional<Visit> sent = merged(burst.sent, copy_spacing);
  const std::optional<Visit> arrival = merged(burst.arrived, copy_spacing);
  if (sent.has_value() == burst.sent.empty() || arrival.has_value() == burst.arrived.empty()) return;
  if ((!sent && !arrival) || !shedding_.keeps(*burst.group, *(sent ? sent : arrival)->seen)) return;
  const Journey journey = trace(burst, sent ? &*sent : nullptr, burst.on_the_way, arrival ? &*arrival : nullptr);
  if (journey.empty() || !runs_forwards(journey, slack_)) return;
  slowest_ = std::max(slowest_, journey.back().at() - journey.front().at());
  if (sent && !is_seen_twice(burst)) {
    for (const Journey* visits : {&burst.on_the_way, &burst.arrived}) {
      for (const Visit& seen : *visits) timetable_.learn(*sent->seen, *seen.seen, !burst.on_the_way.empty());
    }
  }
  for (size_t index = 0; index + 1 < journey.size(); ++index) {
    const Visit& near = journey[index];
    const Visit& far = journey[index + 1];
    // They may be of different copies.
    if (affinity(route_, near.node(), far.node()) < 0 && passes_abreast(route_, burst.on_the_way)) continue;
    if (same_bytes(*near.seen, *far.seen) && !near.is_guess && !far.is_guess)
      witnesses_.push_back({*near.seen, *far.seen});
  }
}

void Itinerary::survey_tree(const Burst& burst) {
  const Journey& first = !burst.sent.empty() ? burst.sent : burst.arrived;
  if (first.empty() || !is_one_tree(burst) || !shedding_.keeps(*burst.group, *first[0].seen)) return;
  const SharedSteps timed = timed_steps(burst);
  for (const SharedStep& step : timed) witnesses_.push_back({*step.from.seen, *step.to.seen});
  // A group may reach another receiver long after this one.
  const Time began = !burst.sent.empty() || burst.on_the_way.empty() ? first[0].at() : burst.on_the_way[0].at();
  for (const Journey* visits : {&burst.on_the_way, &burst.arrived}) {
    for (const Visit& seen : *visits) {
      slowest_ = std::max(slowest_, seen.at() - began);
      if (burst.sent.size() == 1) timetable_.learn(*first[0].seen, *seen.seen, !burst.on_the_way.empty());
    }
  }
}

/// Traces a sample of the packets that have no twin.
void Itinerary::survey() {
  const auto look = [&](const Group* at_ends, const Group* passing) {
    if (survey_plain({at_ends, passing})) return;
    const Burst burst = gather(at_ends, passing);
    if (is_multicast(route_, burst.group->flow)) return survey_tree(burst);
    const std::vector<Burst> copies = copies_apart(route_, slack_, burst);
    if (copies.empty()) survey(burst);
    copied_packets_ += std::ranges::count_if(
                           copies, [](const Burst& one) { return !one.on_the_way.empty() || !one.arrived.empty(); }) > 1
                           ? 1
                           : 0;
    for (const Burst& copy : copies) survey(copy);
  };
  // A packet that seems alone in the window's first part may have had a twin just before.
  const SlotRange sampled = way_window_.witness_slots();
  for_each_sample(route_.track->blocks(route_.departure_stage(), sampled), most_surveyed,
                  [&](const Group& group, const Block&) { look(&group, route_.through->groups().find(group.key)); });
  for_each_sample(route_.through->blocks(passing_stage, sampled), most_surveyed, [&](const Group& group, const Block&) {
    const Group* at_ends = route_.track->groups().find(group.key);
    if (renamed_ && (renamed_->has(group) || renamed_->going_of(group) != &group)) return;
    // Whether the ends have a group for it may depend on batches beyond the window.
    if (at_ends == nullptr || at_ends->within(route_.departure_stage(), slots_).empty()) look(at_ends, &group);
  });
  std::vector<PlainPacket> sound;
  std::ranges::copy_if(witnesses_, std::back_inserter(sound), [&](const PlainPacket& one) {
    // Such a sighting may be of a twin that left before the window.
    if (delay_of(one) < -slack_ && one.arrival.at() < time_of(slots_.begin) + usual_longest_delay) return false;
    return !is_an_earlier_twin(one.arrival, one.sent);
  });
  witnesses_ = std::move(sound);
  shortcuts_.close(witnesses_, slack_);
}

/// For a sighting that comes before the packet left. A wrong clock would do the same to the packets around either.
bool Itinerary::is_an_earlier_twin(const Place& seen, const Place& sent) const {
  const auto keeps_time = [&](const Place& place, Place PlainPacket::*end) {
    int lead = 0;
    int lead_nearby = 0;
    for (const PlainPacket& one : witnesses_) {
      const Time distance = std::abs((one.*end).at() - place.at());
      if ((one.*end).node != place.node || one.sent.node == one.arrival.node || distance == 0) continue;
      const int vote = delay_of(one) >= -slack_ ? 1 : -2;
      lead += vote;
      lead_nearby += distance <= usual_longest_delay ? vote : 0;
    }
    return (lead_nearby != 0 ? lead_nearby : lead) > 0;
  };
  return seen.at() < sent.at() - slack_ && keeps_time(seen, &PlainPacket::arrival) &&
         keeps_time(sent, &PlainPacket::sent);
}

bool Itinerary::is_unusual(const Visit& from, const Visit& to) {
  if (delays_.empty()) {
    for (const PlainPacket& one : witnesses_) delays_[{+one.sent.node, +one.arrival.node}].push_back(delay_of(one));
    for (auto& [ends, delays] : delays_) std::ranges::sort(delays);
  }
  const auto found = delays_.find({from.node(), to.node()});
  if (found == delays_.end() || found->second.size() < 3) return true;
  const std::vector<Time>& delays = found->second;
  // The witnesses may include it, and a few like it.
  const size_t few = (delays.size() + 7) / 10;
  const auto [least, most] = with_a_margin({delays[few], delays[delays.size() - 1 - few]}, slack_);
  return to.at() - from.at() < least || to.at() - from.at() > most;
}

bool Itinerary::may_come_direct(const Visit& arrival) {
  if (!direct_arrivals_) {
    std::vector<Time>& times = direct_arrivals_.emplace();
    for (const Block& block : route_.track->blocks(route_.arrival_stage(), slots_)) {
      for_each_group(block.groups, [&](const Group& group) {
        const Sighting& seen = group.within(route_.arrival_stage(), slots_).front();
        if (!block.holds(seen) || !shedding_.keeps(group, seen)) return;
        const Group* passing = route_.through->groups().find(group.key);
        if (passing == nullptr || passing->within(passing_stage, slots_).empty()) times.push_back(seen.at());
      });
    }
    std::ranges::sort(times);
  }
  const auto next = std::ranges::lower_bound(*direct_arrivals_, arrival.at() - usual_longest_delay);
  return next != direct_arrivals_->end() && *next <= arrival.at() + usual_longest_delay;
}

const Residents& Itinerary::residents(Role role) {
  std::optional<Residents>& residents = residents_[static_cast<size_t>(role)];
  if (!residents)
    residents.emplace(role == Role::comes ? route_ : route_.reversed(), way_window_.second, slots_, blindness());
  return *residents;
}

bool Itinerary::was_to_cross(FlowId flow, const Journey& journey) {
  return residents(Role::comes).was_to_cross(route_.track->flow(flow).dst, *journey.front().seen, *journey.back().seen);
}

bool Itinerary::lives_there(FlowId flow, const Visit& visit, Role role) {
  const FlowKey& key = route_.track->flow(flow);
  return residents(role).has(role == Role::comes ? key.dst : key.src, *visit.seen,
                             (leaky() & route_.taps[visit.node()].site) != 0 ? more_than_a_leak : 1);
}

Journey Itinerary::trace(const Burst& burst, const Visit* sent, Journey on_the_way, const Visit* arrival) {
  if (is_seen_abreast_once(route_, on_the_way) &&
      ((burst.arrived.empty() && lives_there(burst.group->flow, on_the_way.front(), Role::comes)) ||
       (burst.sent.empty() && lives_there(burst.group->flow, on_the_way.front(), Role::goes)))) {
    if (const std::optional<Visit> one_side = merged(on_the_way, copy_spacing + slack_))
      on_the_way.assign(1, *one_side);
  }
  Journey journey = put_in_order(burst, sent, std::move(on_the_way), arrival);
  if (is_disputed(burst.group->flow)) return journey;
  if (burst.sent.empty() && began_at_a_hub(burst, journey)) return {};
  customs_.learn(route_, burst.group->flow, journey);
  note_gaps(journey);
  return journey;
}

NodeSet Itinerary::unsound_between(const Sighting& from, const Sighting& to) {
  const Tap& tap = route_.taps[from.node];
  if (tap.site.contains(to.node)) return 0;
  const int fit = plain_.fit(from.node, to.node);
  NodeSet between = 0;
  for_each_node(tap.partners & route_.on_the_way & ~route_.taps[to.node].site,
                [&](Node node) { between |= fit <= 0 || plain_.fit(from.node, node) >= fit ? only(node) : 0; });
  const bool may_miss = between != 0 && ((between & leaky()) != 0 ||
                                         blindness().find(from.at() - slack_, to.at() + slack_, between) != nullptr);
  return may_miss ? between : 0;
}

bool Itinerary::is_sound() { return hubs_see_all() && std::ranges::all_of(ends_blind(), &Spells::empty); }

/// Whether the source's taps vouch for the time of such a trip before the sighting, and the window holds it.
bool Itinerary::would_see_it_leave(const Sighting& seen, Time trip) {
  const Time since = seen.at() - trip;
  return since >= time_of(slots_.begin) && ends_blind()[0].find(since, seen.at() + slack_) == nullptr;
}

/// Whether the flow's host sent from the source before that time, and after, as no host that has moved does.
bool Itinerary::leaves_the_source_around(FlowId flow, Time time) {
  if (!departures_) {
    departures_.emplace();
    for (const Block& block : route_.track->blocks(route_.departure_stage(), slots_)) {
      for (const Group* group : block.groups) {
        const Time left = group->within(route_.departure_stage(), slots_).front().at();
        DelayRange& span =
            departures_->try_emplace(route_.track->flow(group->flow).src, DelayRange{left, left}).first->second;
        span = {std::min(span.least, left), std::max(span.most, left)};
      }
    }
  }
  const auto span = departures_->find(route_.track->flow(flow).src);
  return span != departures_->end() && span->second.least < time && time < span->second.most;
}

/// For a packet that the source did not see: whether a hub did not see it come either, though both have sound taps.
bool Itinerary::began_at_a_hub(const Burst& burst, const Journey& journey) {
  if (journey.empty() || !route_.on_the_way.contains(journey.front().node())) return false;
  const FlowId flow = burst.group->flow;
  const Visit& first = journey.front();
  const bool crosses = journey.size() > 1 && route_.taps[first.node()].site.contains(journey[1].node());
  if (!crosses && lives_there(flow, first, Role::goes)) return true;
  if (burst.has_twins || !would_see_it_leave(*first.seen, usual_longest_delay + slack_)) return false;
  source_leaks_ |= crosses;
  // A hub may have held it since before the window.
  if (!crosses && leaves_the_source_around(flow, first.at())) return false;
  return !source_leaks_ && customs_.role_of(flow, first) != Role::comes;
}

/// A packet that was seen later must have passed both sides of each site, and kept to the circuits.
void Itinerary::note_gaps(const Journey& journey) {
  const auto other_side = [&](const Visit& visit, const Visit& beyond, bool may_turn_round) {
    const NodeSet site = route_.taps[visit.node()].site;
    if (const NodeSet mates = customs_.mates_of(visit.node()); mates != 0) {
      // A tap that has long been blind is nobody's mate.
      const NodeSet blind = customs_.unsighted_at(route_, visit, slack_);
      return best_affinity(route_, blind, beyond.nodes) > best_affinity(route_, mates, beyond.nodes) ? blind : mates;
    }
    return (site & ~visit.nodes) != 0 && !may_turn_round ? site & ~visit.nodes : site;
  };
  for (size_t index = 0; index + 1 < journey.size(); ++index) {
    const Visit& near = journey[index];
    const Visit& far = journey[index + 1];
    const Tap& tap = route_.taps[near.node()];
    // One that was seen no more may have ended where it came.
    if (tap.site.contains(far.node()) || (far.is_guess && index + 2 == journey.size())) continue;
    // The hub may have dropped it, while a twin left unseen and went direct.
    if (near.role == Role::comes && route_.arrivals().contains(far.node()) &&
        ends_blind_[0].find(far.at() - usual_longest_delay, far.at()) != nullptr && may_come_direct(far))
      continue;
    const auto fits = [&] { return best_affinity(route_, near.nodes, far.nodes) >= 0; };
    NodeSet missed_by = (near.role == Role::comes ? other_side(near, far, fits()) : 0) |
                        (far.role == Role::goes ? other_side(far, near, fits()) : 0);
    if (missed_by == 0 && skips_a_site(route_, near.node(), far.node()))
      missed_by = tap.partners | route_.taps[far.node()].partners;
    note_gap(near, far, missed_by & route_.on_the_way);
  }
}

void Itinerary::note_gap(const Visit& near, const Visit& far, NodeSet missed_by) {
  // The sighting that seems to be missing may lie just outside the window.
  const Time margin = slack_ + copy_spacing;
  if (missed_by == 0 || near.at() - margin < time_of(slots_.begin) || far.at() + margin >= time_of(slots_.end)) return;
  if (blindness().find(near.at() - slack_, far.at() + slack_, missed_by) == nullptr) customs_.add_leaky(missed_by);
}

bool Itinerary::finds_renamed_among(std::span<const GroupPair> packets) {
  if (renamed_) return false;
  // The source would not have reported later ones yet.
  SlotRange reported = way_window_.witness_slots();
  for_each_node(route_.departures(),
                [&](Node node) { reported.end = route_.taps[node].holdings->first_lacking(reported); });
  const auto is_stranger = [&](GroupPair one) {
    return one.passing != nullptr && !one.passing->within(passing_stage, reported).empty() &&
           one.passing->leading_zeros >= shedding_.base_bits &&
           (one.at_ends == nullptr || one.at_ends->within(route_.departure_stage(), slots_).empty());
  };
  if (std::ranges::any_of(packets, is_stranger)) renamed_.emplace(route_, way_window_, slack_);
  return renamed_.has_value();
}

void Itinerary::for_each_burst(std::span<const GroupPair> packets, const std::function<void(Burst&)>& visit) {
  boost::unordered_flat_set<const Group*> listed;
  for (const GroupPair& one : renamed_ ? packets : std::span<const GroupPair>()) listed.insert(one.at_ends);
  for (const auto [at_ends, passing] : packets) {
    const bool is_anothers = renamed_ && passing != nullptr && renamed_->has(*passing) &&
                             (at_ends == nullptr || at_ends->within(route_.departure_stage(), slots_).empty());
    const Group* going = renamed_ && passing != nullptr ? renamed_->going_of(*passing) : nullptr;
    if (going != nullptr && renamed_->coming_of(*going) != nullptr) {
      // Either of its two groups may be listed, or both.
      if (listed.insert(going).second) split(gather(route_.track->groups().find(going->key), going), visit);
    } else if (!is_anothers) {
      split(gather(at_ends, passing), visit);
    } else if (const Group* origin = renamed_->origin_of(*passing); listed.insert(origin).second) {
      // It left in an earlier second.
      split(gather(origin, route_.through->groups().find(origin->key)), visit);
    }
  }
}

void Itinerary::learn_from_plain(const Group& group) {
  Stops stops;
  if (find_plain({&group, route_.through->groups().find(group.key)}, stops)) learn(group, stops);
}

void Itinerary::learn(const Group& group, const Stops& stops) {
  if (stops.size() == 2 && route_.network->multicast.empty()) return;
  Journey journey;
  for (const Sighting* stop : stops) {
    journey.push_back(visit_of(group, *stop, role_of_stop(journey.size())));
    if (route_.on_the_way.contains(stop->node)) journey.back().hop_limit = hop_limit_of(*stop);
  }
  customs_.learn(route_, group.flow, journey);
}

/// Identical packets are told apart where one leaves long after the last was seen.
void Itinerary::split(const Burst& all, const std::function<void(Burst&)>& visit) {
  boost::container::small_vector<std::pair<const Visit*, Journey Burst::*>, 8> left;
  for (const auto part : {&Burst::sent, &Burst::on_the_way, &Burst::arrived}) {
    for (const Visit& one : all.*part) left.emplace_back(&one, part);
  }
  if (left.empty() || !shedding_.keeps(*all.group, *left.front().first->seen)) return;
  std::ranges::sort(left, {}, [](const auto& one) { return std::pair(one.first->at(), one.first); });
  const Time apart = (witnesses_.empty() ? usual_longest_delay : 2 * slowest_) + slack_ + copy_spacing;
  const bool leaves_once =
      all.sent.size() == 1 || (is_multicast(route_, all.group->flow) && merged(all.sent, copy_spacing));
  boost::container::small_vector<Burst, 1> bursts;
  while (!left.empty()) {
    Burst& burst = bursts.emplace_back(Burst{.group = all.group});
    const Sighting& first = *left.front().first->seen;
    // What is seen before the only sender has a wrong clock, unless a twin can have left unseen.
    const bool is_one_packet =
        leaves_once && (left.front().second == &Burst::sent ||
                        (would_see_it_leave(first, apart) && !is_an_earlier_twin(first, *all.sent.front().seen)));
    Time last = first.at();
    auto* kept = left.data();
    for (const auto& next : left) {
      const auto [one, part] = next;
      if (same_bytes(first, *one->seen) && (is_one_packet || one->at() - last <= apart)) {
        (burst.*part).push_back(*one);
        last = one->at();
      } else {
        *kept++ = next;
      }
    }
    left.resize(kept - left.data());
  }
  const auto has_no_sender = [](const Burst& burst) { return burst.sent.empty(); };
  for (Burst& burst : bursts) {
    burst.has_twins = bursts.size() > 1;
    burst.may_be_scattered = burst.has_twins && std::ranges::any_of(bursts, has_no_sender);
    burst.may_be_one_slow_packet =
        burst.has_twins && all.sent.empty() && !is_seen_twice(all) && !passes_abreast(route_, all.on_the_way);
    visit(burst);
  }
}

bool Itinerary::is_torn(const Visit& visit) {
  if (!fragments_) fragments_.emplace(way_window_);
  return fragments_->is_torn(passing_stage, *visit.group, *visit.seen);
}

}  // namespace sojourn::match
