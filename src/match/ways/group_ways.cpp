#include "match/ways/group_ways.h"

#include "batch/multicast.h"
#include "match/input/affinity.h"

namespace sojourn::match {
namespace {

using SignsByTap = std::map<Node, Signs>;

NodeSet preferring(NodeSet nodes, NodeSet better) { return (nodes & better) != 0 ? nodes & better : nodes; }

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
  for_each_node(taps, [&](Node tap) {
    by_tap[tap] = signs_of_channel(*window_, group, source, tap);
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
  NodeSet took = wanted_since(takers.is_sure ? 0 : now - life_of_a_join);
  if (took == 0) {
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
  takers.goes_on = taps_where(by_tap, taps, [&](const Signs& signs) { return signs.last_arrival() > now; }) != 0;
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

/// An idle circuit's tap matters only once the group has stopped, and no other tap saw a leave.
const GroupWays::Takers& GroupWays::receivers_takers(FlowId flow, bool is_missing) {
  const Takers& in_use = takers_among(flow, route_->arrivals());
  if (!is_missing || in_use.goes_on) return in_use;
  const Address& group = route_->track->flow(flow).dst;
  const NodeSet usable = with_standbys(*route_, route_->arrival_stage());
  if (!takers_.contains({group, usable})) {
    const NodeSet heard = route_->arrivals() | route_->stages[destination_edges];
    window_->require(heard, window_->slots);
    if (signs_of_group(*window_, group, heard).had_left(time_of(window_->own_slots.end), window_->slack))
      takers_.try_emplace({group, usable}, in_use);
  }
  return takers_among(flow, usable);
}

NodeSet GroupWays::entries_of_hub(FlowId flow, NodeSet hub, Time sent) {
  const Takers& takers = takers_among(flow, hub);
  const Choice choice = choose(takers, sent);
  return takers.is_sure ? choice.likeliest | choice.doubtful : hub;
}

NodeSet GroupWays::exits_of_hub(FlowId flow, NodeSet hub, Time sent) {
  const Takers& takers = takers_among(flow, hub);
  return taps_where(takers.signs, takers.took & ~entries_of_hub(flow, hub, sent), [&](const Signs& own) {
    return own.first_arrival() <= sent && own.was_wanted(sent, window_->slack) && !own.had_left(sent, window_->slack);
  });
}

NodeSet GroupWays::doubtful_entries(FlowId flow, Passed passed) {
  return choose(receivers_takers(flow, (passed.came & route_->arrivals()) == 0), passed.sent).doubtful &
         ~entries(flow, passed);
}

NodeSet GroupWays::pruned_entries(FlowId flow, Passed passed) {
  const Takers& takers = receivers_takers(flow, false);
  return taps_where(takers.signs, takers.took,
                    [&](const Signs& own) { return own.had_left(passed.sent, window_->slack); });
}

NodeSet GroupWays::entries(FlowId flow, Passed passed) {
  const NodeSet came = passed.came & route_->arrivals();
  const Choice choice = choose(receivers_takers(flow, came == 0), passed.sent);
  if (came != 0) return came | choice.due;
  NodeSet entries = choice.likeliest;
  // What entered a circuit to this receiver alone was for it, even if no tap saw the join.
  for_each_node(passed.went, [&](Node exit) {
    const auto [known, is_new] = sole_ends_.try_emplace(exit, 0);
    if (is_new) known->second = sole_ends_of(*route_, exit);
    entries |= known->second;
  });
  return entries != 0 ? entries : route_->arrivals();
}

NodeSet GroupWays::chains_to(FlowId flow, NodeSet entries, Passed passed, bool reads_hubs) {
  NodeSet way = 0;
  NodeSet hubs = 0;
  while (entries != 0) {
    const Node entry = first_of(entries);
    entries &= ~only(entry);
    const auto [feeders, is_new] = feeders_.try_emplace(entry, 0);
    if (is_new) feeders->second = feeders_of(*route_, only(entry));
    const NodeSet exits = preferring(feeders->second, passed.came.contains(entry) ? passed.went : 0);
    way |= only(entry) | exits;
    for_each_node(exits & route_->on_the_way, [&](Node exit) {
      const NodeSet hub = route_->taps[exit].site & route_->on_the_way & ~hubs;
      hubs |= hub;
      if ((hub & passed.came) != 0) {
        entries |= hub & passed.came;
      } else if (hub != 0) {
        entries |= reads_hubs ? entries_of_hub(flow, hub, passed.sent) : hub;
      }
    });
  }
  return way;
}

NodeSet GroupWays::way(FlowId flow, NodeSet entries, Passed passed, bool reads_hubs) {
  const NodeSet left = passed.went & route_->departures();
  NodeSet way = reads_hubs ? chains_to(flow, entries, passed, true) : 0;
  if ((way & left) == 0) way = chains_to(flow, entries, {}, false);
  if ((way & left) != 0) return way;
  return (passed.came & route_->arrivals()) == 0 && is_for_others(flow, left, way) ? 0 : ~NodeSet{0};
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

Passed GroupWays::dead_ends_before(FlowId flow, NodeSet entries, Passed passed) {
  Passed ends;
  NodeSet unreached = 0;
  while (entries != 0) {
    const NodeSet exits = feeders_of(*route_, std::exchange(entries, 0));
    ends.went |= exits & passed.went;
    for_each_node(exits & route_->on_the_way, [&](Node exit) {
      const NodeSet hub = route_->taps[exit].site & route_->on_the_way;
      // Of its exits that may lead to the receiver, the one that lacks the packet may be the one that does.
      const NodeSet unused = hub & exits & ~passed.went & ~passed.came;
      if ((hub & exits & passed.went) == 0 || (unused != 0 && (unused & exits_of_hub(flow, hub, passed.sent)) != 0))
        ends.came |= hub & passed.came;
      if ((hub & (passed.came | unreached)) != 0) return;
      unreached |= hub;
      entries |= entries_of_hub(flow, hub, passed.sent);
    });
  }
  return ends;
}

Passed GroupWays::dead_ends(FlowId flow, Passed passed) {
  const Passed ends = dead_ends_before(flow, entries(flow, passed), passed);
  return (ends.came | ends.went) != 0 ? ends : dead_ends_before(flow, route_->arrivals(), passed);
}

}  // namespace sojourn::match
