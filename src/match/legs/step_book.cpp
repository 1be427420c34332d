#include "match/legs/step_book.h"

#include "match/fate/loss/partners.h"
#include "match/notices/heed.h"

namespace sojourn::match {
namespace {

/// The probes at the two ends of `wan` that lowered the rate of any of its flows.
NodeSet ends_that_thinned(const Route& route, SlotRange slots) {
  NodeSet nodes = 0;
  for (const Stage stage : {route.departure_stage(), route.arrival_stage()}) {
    for (const Block& block : route.track->blocks(stage, slots)) {
      if (block.shed_bits > 0 || block.most_thinned > 0) nodes |= only(block.node);
    }
  }
  return nodes & (route.departures() | route.arrivals());
}

}  // namespace

void StepBook::add_twin(const Burst& burst, const Visit& from, uint32_t count, bool is_repeat, bool is_delivered) {
  if (!is_own(from)) return;
  Packet& packet = packets_of(from).emplace_back(
      Packet{.sent = from.seen, .group = burst.group, .count = count, .fate = Fate::delivered, .is_repeat = is_repeat});
  if (is_repeat || !is_delivered) packet.mark_unknown(burst.why_not_one_packet(), only(from.node()));
}

void StepBook::add_doubt(const Burst& burst, const Visit& from, const Blindness& why, bool is_repeat,
                         const Packet* ruling) {
  if (!is_own(from)) return;
  Packet& packet =
      packets_of(from).emplace_back(Packet{.sent = from.seen, .group = burst.group, .is_repeat = is_repeat});
  packet.mark_unknown(why.reason, why.nodes);
  // More input could yet change the ways.
  const Time deadline = deadline_of(window_, from.at());
  await(packet, burst.arrived.empty() ? deadline : std::clamp(burst.arrived.back().at(), from.at(), deadline));
  if (ruling != nullptr && ruling->fate == Fate::pending) packet.fate = Fate::pending;
}

void StepBook::add_steps(const Burst& burst, const Journey& journey, const Packet* ruling) {
  const bool is_in_order = runs_forwards(journey, window_.slack);
  for (size_t index = 0; index < journey.size(); ++index) {
    const Visit& from = journey[index];
    if (!is_own(from) || route_.arrivals().contains(from.node())) continue;
    if (from.has_either_role) {
      add_to_both_segments(burst, from, why_it_may_miss(from));
      continue;
    }
    add_step(burst, from, index + 1 < journey.size() ? &journey[index + 1] : nullptr, ruling, is_in_order);
  }
}

void StepBook::add_step(const Burst& burst, const Visit& from, const Visit* to, const Packet* ruling,
                        bool is_in_order) {
  Packet& packet = packets_of(from).emplace_back(
      Packet{.sent = from.seen, .group = burst.group, .duplicates = from.extra_copies, .fate = Fate::delivered});
  packet.later_fragments = later_fragments(from);
  if (to != nullptr && to->at() - from.at() <= window_.loss_wait + window_.slack) {
    arrive(packet, from, *to, is_in_order);
  } else if (to == nullptr && ruling != nullptr && ruling->fate == Fate::delivered) {
    packet.seen_later = true;
  } else if (await(packet, deadline_of(window_, from.at()))) {
    missing_.push_back({from, packets_of(from).size() - 1, ruling != nullptr ? std::optional(*ruling) : std::nullopt});
  }
}

void StepBook::add_spare_copy(const Burst& burst, const Visit& from) {
  const size_t known = missing_.size();
  add_step(burst, from, nullptr, nullptr);
  if (missing_.size() > known) missing_.back().is_spare = true;
}

void StepBook::close() {
  for (Followed& followed : steps_.by_role) {
    followed.shedding = itinerary_.shedding();
    for (Packet& packet : followed.packets) doubt_a_direct_leg(packet);
  }
  for (const Missing& missing : missing_) decide(missing);
  for (Followed& followed : steps_.by_role) {
    for (Packet& packet : followed.packets) doubt_own_traffic(packet);
  }
}

Blindness StepBook::why_it_may_miss(const Visit& from) const {
  const NodeSet site = route_.taps[from.node()].site & route_.on_the_way;
  const Blindness* blind = itinerary_.blindness().find(window_.begin(), window_.end(), site);
  return blind != nullptr ? *blind : Blindness{.reason = Reason::tap_missed_packets, .nodes = site};
}

void StepBook::add_to_both_segments(const Burst& burst, const Visit& from, const Blindness& why, uint32_t count) {
  if (!is_own(from)) return;
  Packet packet{.sent = from.seen, .group = burst.group, .count = count, .is_repeat = true};
  packet.mark_unknown(why.reason, why.nodes);
  for (Followed& followed : steps_.by_role) followed.packets.push_back(packet);
}

uint8_t StepBook::later_fragments(const Visit& visit) const {
  if (route_.on_the_way.contains(visit.node())) return visit.later_fragments;
  const auto blocks = route_.track->blocks(visit.role == Role::goes ? route_.departure_stage() : route_.arrival_stage(),
                                           {visit.seen->slot, visit.seen->slot + 1});
  if (std::ranges::none_of(blocks, [](const Block& block) { return block.remarks.most_later_fragments() > 0; }))
    return 0;
  const Remark* remark = remark_on(blocks, *visit.group, *visit.seen);
  return remark != nullptr ? remark->later_fragments : 0;
}

void StepBook::arrive(Packet& packet, const Visit& from, const Visit& to, bool is_in_order) {
  const bool is_one_site = route_.taps[from.node()].site.contains(to.node());
  const bool is_next = to.role != from.role && is_one_site == (from.role == Role::comes) &&
                       (is_one_site || !skips_a_site(route_, from.node(), to.node()));
  const Time deadline = deadline_of(window_, from.at());
  if (!await(packet, is_slow(from, to) ? deadline : std::min(std::max(from.at(), to.at()), deadline))) return;
  packet.seen_later = !is_next || !is_in_order || to.is_guess || from.is_guess;
  if (packet.seen_later) return;
  packet.arrival = to.seen;
  packet.to = only(to.node());
  packet.probes = to.nodes;
  // If it passed a hub unseen, they may have been made on a later leg.
  if (itinerary_.hubs_see_all() || itinerary_.may_have_passed_unseen(*from.seen, *to.seen) == 0)
    packet.duplicates += to.extra_copies;
  if (is_slow(from, to)) {
    packet.fate = Fate::borderline;
  } else if (from.role == Role::goes && from.extra_copies > to.extra_copies && is_single(from.nodes) &&
             is_multicast(route_, packet.group->flow) && has_other_receivers(route_, packet.group->flow)) {
    const bool is_at_a_hub = route_.on_the_way.contains(from.node());
    if (fan_out_.may_explain(window_, is_at_a_hub ? *route_.through : *route_.track,
                             is_at_a_hub ? passing_stage : route_.departure_stage(), from.node(),
                             1 + from.extra_copies))
      packet.arrival = nullptr;
  }
}

/// False if the window ends too soon.
bool StepBook::await(Packet& packet, Time time) {
  steps_.open_until = std::max(steps_.open_until, time);
  if (time >= patience_.closed_before()) packet.fate = Fate::pending;
  return packet.fate != Fate::pending;
}

/// A site whose taps saw neither side of a packet leaves two legs looking like one.
void StepBook::doubt_a_direct_leg(Packet& packet) const {
  if (packet.arrival == nullptr) return;
  const NodeSet between = itinerary_.may_have_passed_unseen(*packet.sent, *packet.arrival);
  if (between == 0) return;
  packet.arrival = nullptr;
  packet.to = 0;
  packet.seen_later = true;
  if (packet.fate == Fate::borderline) packet.mark_unknown(Reason::inconclusive, between);
}

/// With some of its sightings left out, neither a packet's loss nor its delay can be put on one step.
void StepBook::doubt_own_traffic(Packet& packet) const {
  if (packet.fate == Fate::pending || !itinerary_.is_disputed(packet.group->flow)) return;
  packet = {.sent = packet.sent, .group = packet.group, .count = packet.count, .is_repeat = packet.is_repeat};
  packet.mark_unknown(Reason::settings_differ, only(packet.sent->node));
}

void StepBook::decide(const Missing& missing) {
  const Visit& from = missing.from;
  Packet& packet = packets_of(from)[missing.index];
  const Tap& tap = route_.taps[from.node()];
  const NodeSet ahead = from.role == Role::goes ? tap.partners : tap.site;
  const NodeSet next = (from.is_guess ? tap.partners | tap.site : ahead) & (route_.on_the_way | route_.arrivals());
  // A sighting that was taken for a packet's coming may have been its going, if the site's taps missed the first.
  const Time since = from.at() - window_.slack - (from.role == Role::comes ? copy_spacing : 0);
  const Time until = from.at() + window_.loss_wait + window_.slack;
  const Fate ruled = missing.ruling ? missing.ruling->fate : Fate::unknown;
  if (ruled == Fate::pending) {
    packet.fate = Fate::pending;
  } else if (const Blindness* blind = itinerary_.blindness().find(since, until, next)) {
    packet.mark_unknown(blind->reason, blind->nodes);
  } else if (const NodeSet leaky = next & route_.on_the_way & (itinerary_.leaky() | noticed())) {
    packet.mark_unknown(Reason::tap_missed_packets, leaky);
  } else if (ruled == Fate::lost) {
    packet.fate = Fate::lost;
    packet.lost_fragments = missing.ruling->lost_fragments;
  } else {
    decide_without_wan(packet, missing, next, {since, until});
  }
  if (packet.fate == Fate::lost) {
    // `wan` may have ruled on another copy. It has weighed the far taps' silences, though.
    const auto hides_it = [&](const Blindness& span) {
      return (span.nodes & next) != 0 && span.reason != Reason::tap_silent;
    };
    if (const Blindness* blind = itinerary_.ends_blind()[1].find(since, until, hides_it)) {
      packet.lost_fragments = 0;
      packet.mark_unknown(blind->reason, blind->nodes);
    }
  }
  if (packet.fate == Fate::lost && (next & route_.on_the_way) != 0) {
    if (const NodeSet leaky = next & route_.on_the_way & suspected()) {
      packet.lost_fragments = 0;
      packet.mark_unknown(Reason::inconclusive, leaky);
    }
  }
  if (packet.fate == Fate::lost && from.role == Role::comes && !has_a_tapped_exit(from.node())) {
    packet.lost_fragments = 0;
    packet.mark_unknown(Reason::inconclusive, only(from.node()));
  }
  if (packet.fate != Fate::lost) packet.later_fragments = 0;
}

/// Whether the packets or the network file show a tap that would see what came to this one leave its hub. If not, the
/// next leg may have lost it.
bool StepBook::has_a_tapped_exit(Node entrance) const {
  const NodeSet hub = route_.taps[entrance].site;
  const NodeSet beyond = (route_.on_the_way | with_standbys(route_, route_.arrival_stage())) & ~hub;
  return (hub & ~route_.unusable & ~only(entrance)) != 0 || itinerary_.customs().mates_of(entrance) != 0 ||
         best_affinity(route_, only(entrance), beyond) >= 0;
}

/// While one of the path's ends is blind, `wan` says nothing. A step between probes that can see still loses a packet
/// if its flow gets across there, which shows that nothing hides it.
void StepBook::decide_without_wan(Packet& packet, const Missing& missing, NodeSet next, DelayRange wait) {
  const auto& [source_blind, destination_blind] = itinerary_.ends_blind();
  const Blindness* end_blind =
      missing.ruling ? destination_blind.find(wait.least, wait.most, missing.ruling->blamed)
                     : source_blind.find(wait.least - window_.loss_wait, missing.from.at() + window_.slack);
  if (const Blindness* blind = destination_blind.find(wait.least, wait.most, next))
    return packet.mark_unknown(blind->reason, blind->nodes);
  if (!window_.run_alike(next | only(missing.from.node()), window_.slots))
    return packet.mark_unknown(Reason::settings_differ, next);
  // It left in an earlier second, whose `wan` was compared at a lower rate.
  const auto left = packet.group->within(route_.departure_stage(), window_.slots);
  const bool was_thinned = !missing.ruling && route_.through->groups().find(packet.group->key) != packet.group &&
                           left.size() == 1 && left[0].slot < window_.own_slots.begin;
  // Nothing from its probe gets across in this second, and `wan` has lost all the others that it ruled on.
  const auto is_in_an_outage = [&] {
    const Node node = missing.from.node();
    const auto was_ruled = [&](Fate fate) {
      return std::ranges::any_of(missing_, [&](const Missing& one) {
        return one.from.node() == node && one.ruling && one.ruling->fate == fate;
      });
    };
    const auto got_across = [&](const Packet& one) { return one.sent->node == node && one.arrival != nullptr; };
    const auto plain = steps_.by_role[static_cast<size_t>(missing.from.role)].plain.entries();
    return std::ranges::count(plain, node, &PlainEntry::node) == 0 && was_ruled(Fate::lost) &&
           !was_ruled(Fate::unknown) && std::ranges::none_of(packets_of(missing.from), got_across);
  };
  // A hub may drop a spare copy on purpose.
  const bool is_beyond_wan = missing.is_spare ? missing.from.role == Role::goes : end_blind != nullptr || was_thinned;
  if (is_beyond_wan && !missing.from.is_guess && (next & noticed()) == 0 &&
      (itinerary_.customs().goes_on(packet.group->flow, missing.from) ||
       (!missing.ruling && nothing_hides(packet, missing.from, next)) || (was_thinned && is_in_an_outage()))) {
    const bool ends_there = (next & route_.arrivals()) != 0;
    if (ends_there) window_.require(route_.stages[destination_edges], window_.slots);
    packet.seen_later = ends_there && !packet.group->within(destination_edges, window_.slots).empty();
    packet.fate = packet.seen_later ? Fate::delivered : Fate::lost;
  } else if (missing.ruling && missing.ruling->fate == Fate::unknown) {
    const Reason reason = missing.ruling->reason;
    packet.mark_unknown(reason, missing.ruling->blamed);
    // Its host may be at this hub, so that it began no transit.
    const bool may_have_moved =
        (reason == Reason::address_moved || reason == Reason::inconclusive || reason == Reason::unlisted_tunnel) &&
        missing.from.role == Role::comes && !itinerary_.was_to_cross(packet.group->flow, {missing.from});
    packet.is_repeat |= missing.ruling->is_repeat || may_have_moved;
  } else if (end_blind != nullptr && !missing.ruling) {
    packet.mark_unknown(end_blind->reason, end_blind->nodes);
  } else {
    const bool is_over_budget = was_thinned && !missing.is_spare;
    const NodeSet thinners = is_over_budget ? ends_that_thinned(route_, window_.slots) : NodeSet();
    const NodeSet ahead = next != 0 ? next : only(missing.from.node());
    packet.mark_unknown(is_over_budget ? Reason::over_budget : Reason::inconclusive, thinners != 0 ? thinners : ahead);
  }
}

/// For a unicast packet that is missing on its last leg: whether the far taps saw nothing at all that it could have
/// become, and yet see the packets that go the other way.
bool StepBook::nothing_hides(const Packet& packet, const Visit& from, NodeSet next) {
  if (from.role != Role::goes || next == 0 || (next & ~route_.arrivals()) != 0 ||
      from.hop_limit <= packet::low_hop_limit || is_multicast(route_, packet.group->flow))
    return false;
  const SlotRange since{slot_holding(from.at() - window_.slack), window_.slots.end};
  const StageTraces traces(route_, next, since);
  if (!traces.would_list(*from.group, *from.seen) ||
      traces.find(*route_.through, *from.group, *from.seen, since).node != 0)
    return false;
  const auto [known, is_new] = quiet_since_.try_emplace({from.node(), since.begin}, true);
  bool& is_quiet = known->second;
  if (!is_new) return is_quiet;
  for_each_node(next, [&](Node node) {
    for (const Held& held : route_.taps[node].holdings->batches(since)) {
      const batch::Header& header = *held.header;
      is_quiet &= header.tunnels.empty() && header.outside == batch::OutsideTraffic() &&
                  header.outside_answers == batch::OutsideTraffic();
    }
  });
  // How many packets that one track has at a stage the other lacks.
  const auto count_strangers = [&](const Track& track, Stage stage, const Track& before, Stage earlier) {
    size_t strangers = 0;
    for (const Block& block : track.blocks(stage, since)) {
      strangers += std::ranges::count_if(block.groups, [&](const Group* group) {
        const Group* seen = before.groups().find(group->key);
        return seen == nullptr || seen->within(earlier, window_.slots).empty();
      });
    }
    return strangers;
  };
  const Stage back = opposite(route_.arrival_stage());
  return is_quiet = is_quiet && records_in(route_.reverse->blocks(back, since)) > 0 &&
                    count_strangers(*route_.track, route_.arrival_stage(), *route_.through, passing_stage) == 0 &&
                    count_strangers(*route_.through_back, passing_stage, *route_.reverse, back) == 0;
}

/// The probes that seem to miss many packets. It waits for the reviews of those that were out of touch.
NodeSet StepBook::suspected() {
  if (suspected_) return *suspected_;
  NodeSet nodes = 0;
  for (const Blindness& leak : noticed_leaks(window_, window_.to)) nodes |= leak.nodes;
  return suspected_.emplace(nodes);
}

/// The probes that other lanes have caught missing packets (docs/leaky-taps.md).
NodeSet StepBook::noticed() {
  if (noticed_) return *noticed_;
  const auto is_caught = [&](const batch::Notice& notice) {
    using enum batch::Notice::Kind;
    return (notice.kind == misses || notice.kind == lacks_flows) && seconds_of(notice).contains(window_.second);
  };
  NodeSet nodes = 0;
  for_each_node(route_.on_the_way | route_.arrivals(), [&](Node node) {
    for (const Held& held : route_.taps[node].holdings->batches(window_.slots))
      nodes |= std::ranges::any_of(held.header->notices, is_caught) ? only(node) : 0;
  });
  return noticed_.emplace(nodes);
}

}  // namespace sojourn::match
