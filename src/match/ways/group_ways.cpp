#include "match/ways/group_ways.h"

#include "batch/multicast.h"
#include "match/input/affinity.h"

namespace sojourn::match {
namespace {

using SignsByTap = std::map<Node, Signs>;

NodeSet taps_where(const SignsByTap& by_tap, NodeSet among, const auto& holds) {
  NodeSet taps = 0;
  for_each_node(among, [&](Node tap) { taps |= holds(by_tap.at(tap)) ? only(tap) : 0; });
  return taps;
}

/// Those for which no other of them is a `better(other, own)`.
NodeSet unbeaten(const SignsByTap& by_tap, NodeSet among, const auto& better) {
  return taps_where(by_tap, among, [&](const Signs& own) {
    return taps_where(by_tap, among, [&](const Signs& other) { return better(other, own); }) == 0;
  });
}

/// Whether a hub had the group from the first tap for as long as it sent it on by the second.
bool feeds(const Signs& in, const Signs& out) {
  return out.hop_limit != 0 && in.hop_limit > out.hop_limit &&
         in.last_arrival() + in_micros(batch::life_of_a_hop_limit) >= out.last_arrival();
}

bool has_had_arrivals(const Signs& signs) { return !signs.arrivals.empty(); }

bool outlives(const Signs& one, const Signs& other) { return one.last_wanted() > other.last_wanted() + life_of_a_join; }

/// A probe of an older release lists none, and one that is short of room may not have come to them.
bool lists_a_channel_of(const Window& window, const Address& group, Node tap) {
  std::set<uint32_t> tags;
  for (const config::Site& site : window.route.network->sites) tags.insert(batch::channel_tag(group, site.id));
  const auto is_one = [&](const batch::Membership& entry) {
    return tags.contains(entry.group & ~batch::hop_limit_bits);
  };
  return std::ranges::any_of(window.route.taps[tap].holdings->batches(window.slots),
                             [&](const Held& held) { return std::ranges::any_of(held.header->memberships, is_one); });
}

/// Whether the receiver's edge had the group later than any hand-off remembers, as after a restart of one's probe.
bool came_by_a_forgotten_way(Window& window, const Address& group, NodeSet taps, const SignsByTap& by_tap) {
  const NodeSet edges = window.route.stages[destination_edges];
  if (edges == 0 || (taps & window.route.on_the_way) != 0) return false;
  window.require(edges, window.slots);
  Time last = signs_of_group(window, group, taps).last_arrival();
  for (const auto& [tap, signs] : by_tap) last = std::max(last, signs.last_wanted());
  return signs_of_group(window, group, edges).last_arrival() > last + in_micros(batch::time_to_leave);
}

}  // namespace

const GroupWays::Takers& GroupWays::takers_among(FlowId flow, NodeSet taps) {
  const Address& group = route_->track->flow(flow).dst;
  const auto [known, is_new] = takers_.try_emplace({group, taps});
  Takers& takers = known->second;
  if (!is_new) return takers;
  window_->require(taps, window_->slots);
  const Time now = time_of(window_->own_slots.end);
  const config::SiteId source = route_->taps[first_of(route_->departures())].probe->site;
  SignsByTap& by_tap = takers.signs;
  takers.is_sure = true;
  takers.absent = absent_among(*window_, taps);
  for_each_node(taps, [&](Node tap) {
    by_tap[tap] = signs_of_channel(*window_, group, source, tap);
    takers.joins_for_all[tap] = signs_of_channel(*window_, group, 0, tap);
    takers.is_sure &= lists_every_channel(*window_, tap, window_->slots);
    if (!lists_every_channel(*window_, tap, {window_->slots.begin, window_->own_slots.begin}))
      takers.listed_late |= only(tap);
    if (by_tap[tap].last_wanted() > 0) return;
    Signs of_group = signs_of_group(*window_, group, only(tap));
    if (of_group.last_wanted() == 0 || lists_a_channel_of(*window_, group, tap)) return;
    by_tap[tap] = std::move(of_group);
    takers.is_sure = false;
  });
  const auto wanted_since = [&](Time since) {
    return taps_where(by_tap, taps, [&](const Signs& signs) { return signs.last_wanted() > since; });
  };
  takers.goes_on = taps_where(by_tap, taps, [&](const Signs& signs) { return signs.last_arrival() > now; }) != 0;
  NodeSet took = wanted_since(takers.is_sure ? 0 : now - life_of_a_join);
  if (takers.absent != 0) {
    // A hand-off whose probe is off may be the one that takes it, so another source's signs are no guide.
    if (took == 0) took = wanted_since(0);
  } else if (took == 0) {
    takers.is_sure = false;
    for (auto& [tap, signs] : by_tap) signs = signs_of_group(*window_, group, only(tap));
    took = wanted_since(0);
  }
  const auto stays = [&](const Signs& signs) { return !signs.had_left(now, window_->slack); };
  if (takers.is_sure && took != taps && taps_where(by_tap, took, stays) == 0 &&
      came_by_a_forgotten_way(*window_, group, taps, by_tap)) {
    takers.is_sure = false;
    took = taps & ~took;
  }
  takers.took = took;
  takers.is_hub = (taps & route_->on_the_way) != 0 || may_pass_on(*route_, flow);
  if (const Choice last = choose(takers, now); last == choose(takers, time_of(window_->own_slots.begin)))
    takers.steady = last;
  return takers;
}

GroupWays::Choice GroupWays::choose(const Takers& takers, Time sent) const {
  if (takers.steady) return *takers.steady;
  const SignsByTap& by_tap = takers.signs;
  const Time slack = window_->slack;
  const auto ways_in = [&](NodeSet taps) {
    return unbeaten(by_tap, takers.is_hub ? unbeaten(by_tap, taps, feeds) : taps, outlives);
  };
  const NodeSet stay = taps_where(by_tap, takers.took, [&](const Signs& own) { return !own.had_left(sent, slack); });
  const NodeSet wanted = taps_where(by_tap, takers.took, [&](const Signs& own) { return own.was_wanted(sent, slack); });
  Time first = INT64_MAX;
  for (const auto& [tap, own] : by_tap) first = std::min(first, own.first_arrival());
  const NodeSet due = taps_where(by_tap, ways_in(stay), [&](const Signs& own) {
    // A group that begins does so on all its ways at once.
    const bool had_it_at_once = !own.arrivals.empty() && own.joins.empty() && own.first_arrival() - first < slot_time;
    return own.first_arrival() <= sent || had_it_at_once || own.had_joined(sent, slack);
  });
  const NodeSet doubtful = ways_in(stay | wanted) & (wanted | takers.listed_late) & ~due;
  for (const NodeSet taps : {due, doubtful, ways_in(stay)}) {
    if (taps != 0) return {due, doubtful, taps};
  }
  return {.likeliest = takers.is_sure ? ways_in(takers.took) : 0};
}

/// An idle circuit's tap matters only once the group has stopped.
const GroupWays::Takers& GroupWays::receivers_takers(FlowId flow, bool is_missing) {
  const Takers& in_use = takers_among(flow, route_->arrivals());
  if (!is_missing || in_use.goes_on) return in_use;
  const Address& group = route_->track->flow(flow).dst;
  const auto [known, is_new] = standbys_.try_emplace(group, 0);
  if (is_new) known->second = standbys_to_hear(*window_, group);
  return takers_among(flow, route_->arrivals() | known->second);
}

const std::pair<std::optional<Signs>, Signs>& GroupWays::senders_signs(FlowId flow, Node tap) {
  const FlowKey& key = route_->track->flow(flow);
  const auto [known, is_new] = senders_.try_emplace({key.dst, key.src, tap});
  if (is_new) known->second = {signs_of_senders_channel(*window_, key, tap), signs_of_sender(*window_, key, tap)};
  return known->second;
}

NodeSet GroupWays::deserted_entries(FlowId flow, Passed passed) {
  const Takers& takers = receivers_takers(flow, (passed.came & route_->arrivals()) == 0);
  if (is_single(takers.took) || !takers.is_sure) return 0;
  Time newest = 0;
  for_each_node(takers.took, [&](Node tap) {
    if (const std::optional<Signs>& signs = senders_signs(flow, tap).first)
      newest = std::max(newest, signs->last_arrival_by(passed.sent));
  });
  NodeSet deserted = 0;
  for_each_node(takers.took & ~passed.came, [&](Node tap) {
    const std::optional<Signs>& signs = senders_signs(flow, tap).first;
    if (signs && signs->last_arrival() > 0 && signs->last_arrival() + slot_time < newest &&
        takers.signs.at(tap).joins.empty())
      deserted |= only(tap);
  });
  if (deserted == 0 || !has_other_receivers(*route_, flow)) return 0;
  for_each_node(passed.went, [&](Node exit) { deserted &= ~sole_ends(exit); });
  for_each_node(deserted, [&](Node entry) {
    const Time stopped = senders_signs(flow, entry).first->last_arrival() + slot_time;
    if (is_cut_off(flow, entry, stopped, passed.went)) deserted &= ~only(entry);
  });
  return deserted;
}

/// A receiver that moves stops its old branch at some router. One that is cut off has a circuit on that branch which
/// the group still enters, while every hub beyond it stopped getting the group when the receiver did.
bool GroupWays::is_cut_off(FlowId flow, Node entry, Time stopped, NodeSet went) {
  for (NodeSet entries = only(entry), hubs = 0; entries != 0;) {
    NodeSet exits = 0;
    for_each_node(std::exchange(entries, 0), [&](Node end) {
      // On a shared circuit, the group may go on for other receivers.
      exits |= has_two_ends(*route_, end) ? feeders(flow, only(end)) & ~hubs : 0;
    });
    NodeSet entered = exits & went & route_->departures();
    for_each_node(exits & route_->on_the_way, [&](Node exit) {
      const NodeSet hub = route_->taps[exit].site & route_->on_the_way;
      const SignsByTap& signs = takers_among(flow, hub).signs;
      const NodeSet going_on = taps_where(signs, hub, [&](const Signs& own) { return own.last_arrival() > stopped; });
      entered |= going_on & only(exit);
      hubs |= hub;
      if (going_on == 0) entries |= taps_where(signs, hub, &has_had_arrivals) & ~only(exit);
    });
    if (entered != 0) return true;
  }
  return false;
}

GroupWays::Choice GroupWays::receivers_choice(FlowId flow, Passed passed) {
  const Choice choice = senders_choice(flow, passed);
  const NodeSet kept = ~deserted_entries(flow, passed);
  return (choice.likeliest & kept) != 0 ? Choice{choice.due & kept, choice.doubtful & kept, choice.likeliest & kept}
                                        : choice;
}

GroupWays::Choice GroupWays::senders_choice(FlowId flow, Passed passed) {
  const Takers& takers = receivers_takers(flow, (passed.came & route_->arrivals()) == 0);
  const Choice choice = choose(takers, passed.sent);
  if (takers.absent == 0 && (is_single(takers.took) || !takers.is_sure)) return choice;
  NodeSet own = 0;
  NodeSet former = 0;
  NodeSet others = 0;
  NodeSet unrefused = 0;
  NodeSet unasked = 0;  // They have pruned it, or join only other senders by name.
  for_each_node(takers.took, [&](Node tap) {
    const auto& [signs, refusal] = senders_signs(flow, tap);
    if (!signs) return;
    former |= signs->last_wanted() > 0 ? only(tap) : 0;
    // A prune from the shared tree shows only among the refusals.
    const bool is_refused = refusal.had_left(passed.sent, window_->slack);
    const bool is_wanted = signs->was_wanted(passed.sent, window_->slack) && !is_refused;
    unrefused |= is_refused ? 0 : only(tap);
    if (is_wanted || signs->last_arrival() > passed.sent) {
      own |= only(tap);
    } else if (takers.signs.at(tap).last_arrival() > signs->last_arrival() + slot_time) {
      others |= only(tap);
    } else if (!signs->was_wanted(passed.sent, window_->slack) &&
               (is_refused || (!takers.signs.at(tap).joins.empty() && takers.joins_for_all.at(tap).joins.empty()))) {
      // Not one that has just joined it again, though its prune may still apply.
      unasked |= only(tap);
    }
  });
  // Nothing may arrive there to show that, since the circuit is dead or its senders are silent.
  if (own != 0) others |= unasked;
  // A sender that no hand-off wants by name comes by the shared tree.
  if (own == 0) {
    own = taps_where(takers.joins_for_all, unrefused,
                     [&](const Signs& signs) { return signs.had_joined(passed.sent, window_->slack); });
    others &= ~own;
  }
  if (own == 0) own = former != 0 ? former : takers.absent;
  if (own == 0 || others == 0) return choice;
  const NodeSet likeliest = choice.likeliest & ~others;
  return {choice.due & ~others, choice.doubtful & ~others, likeliest != 0 ? likeliest : own};
}

NodeSet GroupWays::entries_of_hub(FlowId flow, NodeSet hub, Time sent) {
  const Takers& takers = takers_among(flow, hub);
  const Choice choice = choose(takers, sent);
  return takers.is_sure ? choice.likeliest | choice.doubtful : hub;
}

NodeSet GroupWays::exits_of_hub(FlowId flow, NodeSet hub, Time sent) {
  hub &= route_->on_the_way;
  const Takers& takers = takers_among(flow, hub);
  return taps_where(takers.signs, takers.took & ~entries_of_hub(flow, hub, sent), [&](const Signs& own) {
    return own.first_arrival() <= sent && own.was_wanted(sent, window_->slack) && !own.had_left(sent, window_->slack);
  });
}

bool GroupWays::has_signs(FlowId flow, NodeSet hub) { return takers_among(flow, hub & route_->on_the_way).is_sure; }

size_t GroupWays::flows_of_its_group(FlowId flow) {
  if (!flows_) {
    flows_.emplace();
    for (const Stage stage : {route_->departure_stage(), route_->arrival_stage()}) {
      for (const Block& block : route_->track->blocks(stage, window_->slots)) {
        for (const Group* group : block.groups) {
          if (is_multicast(*route_, group->flow)) (*flows_)[route_->track->flow(group->flow).dst].insert(group->flow);
        }
      }
    }
  }
  return (*flows_)[route_->track->flow(flow).dst].size();
}

bool GroupWays::has_hops_for(FlowId flow, NodeSet hub, NodeSet entries, int fall) {
  const Takers& at_hub = takers_among(flow, hub & route_->on_the_way);
  const Takers& further =
      takers_among(flow, (entries & route_->on_the_way) != 0 ? route_->taps[first_of(entries)].site & route_->on_the_way
                                                             : route_->arrivals());
  int came = 0;
  for (const auto& [tap, signs] : at_hub.signs) came = std::max<int>(came, signs.hop_limits.most);
  const auto needs_more = [&](Node entry) {
    const auto found = further.signs.find(entry);
    return found != further.signs.end() && found->second.hop_limits.least > came - fall;
  };
  bool lacks_them = came != 0 && at_hub.is_sure && further.is_sure;
  for_each_node(entries, [&](Node entry) { lacks_them &= needs_more(entry); });
  // A tap remembers the highest hop limit of all that a site sends to a group, so that speaks only for a lone flow.
  return !lacks_them || flows_of_its_group(flow) != 1;
}

NodeSet GroupWays::sole_ends(Node exit) {
  const auto [known, is_new] = sole_ends_.try_emplace(exit, 0);
  if (is_new) known->second = sole_ends_of(*route_, exit);
  return known->second;
}

NodeSet GroupWays::feeders(NodeSet entries) {
  NodeSet exits = 0;
  for_each_node(entries, [&](Node entry) {
    const auto [known, is_new] = feeders_.try_emplace(entry, 0);
    if (is_new) known->second = feeders_of(*route_, only(entry));
    exits |= known->second;
  });
  return exits;
}

NodeSet GroupWays::feeders(FlowId flow, NodeSet entries) {
  NodeSet exits = 0;
  for_each_node(entries, [&](Node entry) {
    const auto [known, is_new] = declared_feeders_.try_emplace({route_->track->flow(flow).dst, entry}, 0);
    if (is_new) known->second = feeders_of(*route_, flow, only(entry));
    exits |= known->second;
  });
  return exits;
}

NodeSet GroupWays::doubtful_entries(FlowId flow, Passed passed) {
  return receivers_choice(flow, passed).doubtful & ~entries(flow, passed);
}

NodeSet GroupWays::pruned_entries(FlowId flow, Passed passed) {
  const Takers& takers = receivers_takers(flow, false);
  return taps_where(takers.signs, takers.took, [&](const Signs& own) {
    const bool joins_later = !own.joins.empty() && std::ranges::min(own.joins) > passed.sent + window_->slack &&
                             own.first_arrival() > passed.sent;
    return joins_later || own.had_left(passed.sent, window_->slack);
  });
}

NodeSet GroupWays::entries(FlowId flow, Passed passed) {
  const NodeSet came = passed.came & route_->arrivals();
  const Choice choice = receivers_choice(flow, passed);
  if (came != 0) return came | choice.due;
  NodeSet entries = choice.likeliest;
  // What entered a circuit to this receiver alone was for it, even if no tap saw the join.
  for_each_node(passed.went, [&](Node exit) { entries |= sole_ends(exit); });
  if (entries == 0) entries = receivers_takers(flow, true).absent;
  return entries != 0 ? entries : route_->arrivals();
}

NodeSet GroupWays::chains_to(FlowId flow, NodeSet entries) {
  NodeSet way = 0;
  for (NodeSet hubs = 0; entries != 0;) {
    const NodeSet exits = feeders(flow, entries);
    way |= entries | exits;
    entries = 0;
    for_each_node(exits & route_->on_the_way,
                  [&](Node exit) { entries |= route_->taps[exit].site & route_->on_the_way & ~hubs; });
    hubs |= entries;
  }
  return way;
}

NodeSet GroupWays::way(FlowId flow, NodeSet entries, Passed passed) {
  const NodeSet left = passed.went & route_->departures();
  NodeSet way = chains_to(flow, entries);
  if ((way & left) != 0) return way;
  if ((passed.came & route_->arrivals()) != 0) return ~NodeSet{0};
  if (is_for_others(flow, left, way)) return 0;
  // The entries may be another source's, as after a restart. Copies that lead to the receiver still beat the rest.
  if (!receivers_takers(flow, true).is_sure) way = chains_to(flow, route_->arrivals());
  return (way & left) != 0 ? way : ~NodeSet{0};
}

/// For a missing packet that left by no hand-off of the way. To leave it out wrongly would hide its loss.
bool GroupWays::is_for_others(FlowId flow, NodeSet left, NodeSet way) {
  if (!receivers_takers(flow, true).is_sure || !has_other_receivers(*route_, flow)) return false;
  // A carrier that has no hand-off of its own further on may hand the packet to another.
  const NodeSet ahead = route_->on_the_way | with_standbys(*route_, route_->arrival_stage());
  bool may_be_handed_on = false;
  for_each_node(left, [&](Node exit) {
    may_be_handed_on |= (route_->taps[exit].partners & way) != 0 && best_affinity(*route_, only(exit), ahead) < 0;
  });
  if (may_be_handed_on) return false;
  // While the way's own tap is blind, packets that arrive seem to have left by others too.
  const auto is_on_the_way = [&](const Blindness& span) { return (span.nodes & way & route_->departures()) != 0; };
  if (std::ranges::any_of(window_->blindness(route_->departure_stage(), window_->slots), is_on_the_way)) return true;
  // And the network file may be wrong.
  if (!proven_exits_) {
    proven_exits_.emplace();
    for (const Block& block : route_->track->blocks(route_->arrival_stage(), window_->slots)) {
      for (const Group* group : block.groups) {
        const auto sent = group->within(route_->departure_stage(), window_->slots);
        NodeSet exits = 0;
        for (const Sighting& seen : sent) exits |= only(seen.node);
        if (exits != 0) (*proven_exits_)[group->flow].insert(exits);
      }
    }
  }
  return !(*proven_exits_)[flow].contains(left);
}

}  // namespace sojourn::match
