#include "match/legs/tree_signs.h"

#include "config/routes.h"
#include "match/legs/hop_limits.h"
#include "match/ways/turned_round.h"

namespace sojourn::match {

NodeSet TreeSigns::entries_due(FlowId flow, Passed passed, NodeSet unsure) {
  const NodeSet usable = with_standbys(route_, route_.arrival_stage());
  const std::map<Time, NodeSet>& arrived = arrivals_of(flow).entries;
  const auto next = arrived.upper_bound(passed.sent);
  // A receiver that is a hub also sees the group go out.
  const bool is_shown = next != arrived.end() && next != arrived.begin() && !may_pass_on(route_, flow);
  const NodeSet due = is_shown ? next->second | std::prev(next)->second
                               : ways_.entries(flow, passed) | ways_.doubtful_entries(flow, passed);
  if (would_show_a_move(flow, route_.arrivals())) return due | (unsure & usable);
  return unsure != 0 || !has_had_its_sender(flow, passed.sent) ? usable : due | sent_towards(usable, passed);
}

NodeSet TreeSigns::entrances_due(FlowId flow, NodeSet hub, Passed passed) {
  if (!ways_.has_signs(flow, hub) && !arrivals_of(flow).entries.empty()) return 0;
  const NodeSet due = ways_.entries_of_hub(flow, hub, passed.sent);
  return would_show_a_move(flow, hub) ? due : due | sent_towards(hub, passed);
}

bool TreeSigns::has_joined(FlowId flow, Node entry, Time sent) {
  const auto [known, is_new] = entries_signs_.try_emplace({route_.track->flow(flow).dst, entry});
  if (is_new) known->second = signs_of_channel(window_, known->first.first, source(), entry);
  return !known->second.joins.empty() && known->second.was_wanted(sent, window_.slack);
}

bool TreeSigns::may_leave_by(FlowId flow, Node exit, Time sent) {
  const NodeSet hub = route_.taps[exit].site & route_.on_the_way;
  return !would_show_a_move(flow, hub) || !ways_.has_signs(flow, hub) || ways_.sole_ends(exit) != 0 ||
         ways_.exits_of_hub(flow, hub, sent).contains(exit);
}

NodeSet TreeSigns::usual_taps(FlowId flow, Role role) { return crossings_of(flow).taps[static_cast<size_t>(role)]; }

bool TreeSigns::looks_like_a_going(FlowId flow, const Visit& visit) {
  return crossings_of(flow).goings.contains({visit.node(), visit.hop_limit});
}

bool TreeSigns::seems_to_leak(FlowId flow, NodeSet hub) {
  if (!ways_.has_signs(flow, hub)) return false;
  const Crossings& crossings = crossings_of(flow);
  return std::ranges::any_of(crossings.lone, [&](const auto& lone) {
    return hub.contains(lone.first.first) && crossings.goings.contains(lone.first);
  });
}

bool TreeSigns::usually_ends_at(FlowId flow, Node tap) {
  return std::ranges::any_of(crossings_of(flow).lone, [&](const auto& lone) {
    return lone.first.first == tap && lone.second > more_than_a_leak;
  });
}

const TreeSigns::Crossings& TreeSigns::crossings_of(FlowId flow) {
  if (crossings_) return (*crossings_)[flow];
  boost::unordered_flat_map<FlowId, Crossings> on_the_way;
  for (const Block& block : route_.through->blocks(passing_stage, window_.slots)) {
    if (!route_.on_the_way.contains(block.node)) continue;
    for_each_group(block.groups, [&](const Group& group) {
      if (config::is_multicast({route_.through->flow(group.flow).dst, 128}))
        note_crossing(group, on_the_way[group.flow]);
    });
  }
  crossings_.emplace();
  for (auto& [id, crossings] : on_the_way)
    crossings_->emplace(route_.track->id_of(route_.through->flow(id)), std::move(crossings));
  return (*crossings_)[flow];
}

void TreeSigns::note_crossing(const Group& group, Crossings& crossings) const {
  const auto passed = group.within(passing_stage, window_.slots);
  // Its other side may lie just outside the window.
  const Time earliest = window_.begin() + window_.slack + copy_spacing;
  for (const Sighting& seen : passed) {
    bool is_lone = true;
    for (const Sighting& other : passed) {
      if (!route_.taps[seen.node].site.contains(other.node) || hop_limit_of(other) == hop_limit_of(seen)) continue;
      is_lone = false;
      const Role role = hop_limit_of(other) > hop_limit_of(seen) ? Role::goes : Role::comes;
      crossings.taps[static_cast<size_t>(role)] |= only(seen.node);
      if (role == Role::goes) crossings.goings.emplace(+seen.node, hop_limit_of(seen));
    }
    if (is_lone && seen.at() > earliest) ++crossings.lone[{+seen.node, hop_limit_of(seen)}];
  }
}

bool TreeSigns::belies_fed_by(FlowId flow) { return arrivals_of(flow).belie_fed_by; }

bool TreeSigns::is_its_own(FlowId flow, Node tap, Role role) {
  const auto [known, is_new] = own_copies_.try_emplace({route_.track->flow(flow).dst, tap, role});
  if (is_new) {
    const bool may_serve_others = may_feed_other_receivers(route_, flow, tap);
    known->second = role == Role::goes ? !may_serve_others || leading_elsewhere(route_, only(tap)) == 0
                                       : !may_serve_others && !is_at_a_receiver(route_, flow, tap);
  }
  return known->second;
}

const TreeSigns::Arrivals& TreeSigns::arrivals_of(FlowId flow) {
  if (!arrivals_) {
    arrivals_.emplace();
    for (const Block& block : route_.track->blocks(route_.arrival_stage(), window_.slots)) {
      if (!route_.arrivals().contains(block.node)) continue;
      for_each_group(block.groups, [&](const Group& group) {
        if (is_multicast(route_, group.flow)) note_arrival(group, block.node);
      });
    }
  }
  return (*arrivals_)[flow];
}

void TreeSigns::note_arrival(const Group& group, Node entry) {
  const auto sent = group.within(route_.departure_stage(), window_.slots);
  if (sent.empty()) return;
  Arrivals& arrivals = (*arrivals_)[group.flow];
  arrivals.entries[sent.front().at()] |= only(entry);
  const NodeSet declared = ways_.feeders(group.flow, only(entry));
  const auto arrived = group.within(route_.arrival_stage(), window_.slots);
  if (declared == ways_.feeders(only(entry)) || arrived.size() > 1) return;
  NodeSet seers = hubs_blind_.nodes(sent.front().at() - window_.slack, arrived.front().at() + window_.slack);
  for (const Sighting& seen : sent) seers |= only(seen.node);
  if (const Group* passing = route_.through->groups().find(group.key)) {
    const auto passed = passing->within(passing_stage, window_.slots);
    for (const Sighting& seen : passed) {
      // A hub's only frame may be its own copy.
      const auto is_there = [&](const Sighting& other) { return route_.taps[seen.node].site.contains(other.node); };
      const bool is_half_blind = (route_.taps[seen.node].site & seers) != 0;
      seers |= is_half_blind || std::ranges::count_if(passed, is_there) > 1 ? only(seen.node) : 0;
    }
  }
  arrivals.belie_fed_by |= (declared & seers) == 0;
}

/// A router's joins show it. And a circuit with two ends has lost whatever entered it and did not come out, so there
/// even a stale sign cannot blame the wrong carrier.
bool TreeSigns::would_show_a_move(FlowId flow, NodeSet taps) {
  const Address& group = route_.track->flow(flow).dst;
  const auto [known, is_new] = show_moves_.try_emplace({group, taps}, false);
  if (!is_new) return known->second;
  window_.require(taps, window_.slots);
  bool hears_joins = false;
  bool have_two_ends = true;
  for_each_node(taps, [&](Node tap) {
    hears_joins |= !signs_of_channel(window_, group, source(), tap).joins.empty();
    have_two_ends &= has_two_ends(route_, tap);
  });
  return known->second = hears_joins || have_two_ends;
}

/// Each sender may have a tree of its own, so the signs of others say nothing of one that is new, or that a restarted
/// probe has forgotten.
bool TreeSigns::has_had_its_sender(FlowId flow, Time sent) {
  const FlowKey& key = route_.track->flow(flow);
  const auto [known, is_new] = first_signs_.try_emplace({key.dst, key.src}, INT64_MAX);
  Time& first = known->second;
  for_each_node(is_new ? route_.arrivals() : 0, [&](Node tap) {
    if (const std::optional<Signs> signs = signs_of_senders_channel(window_, key, tap))
      first = std::min(first, signs->first_arrival());
  });
  const std::map<Time, NodeSet>& arrived = arrivals_of(flow).entries;
  return std::min(first, arrived.empty() ? INT64_MAX : arrived.begin()->first) < sent;
}

/// Those of the entries to which some hub's copy can have been going.
NodeSet TreeSigns::sent_towards(NodeSet entries, Passed passed) {
  NodeSet found = 0;
  for_each_node(entries, [&](Node entry) {
    found |= (ways_.feeders(only(entry)) & passed.went & route_.on_the_way) != 0 ? only(entry) : 0;
  });
  return found;
}

}  // namespace sojourn::match
