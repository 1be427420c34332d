#include "match/legs/tree_signs.h"

#include "config/routes.h"
#include "match/legs/hop_limits.h"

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
  return unsure != 0 || !has_had_this_source(flow) ? usable : due | sent_towards(usable, passed);
}

NodeSet TreeSigns::entrances_due(FlowId flow, NodeSet hub, Passed passed) {
  if (!ways_.has_signs(flow, hub) && !arrivals_of(flow).entries.empty()) return 0;
  const NodeSet due = ways_.entries_of_hub(flow, hub, passed.sent);
  return would_show_a_move(flow, hub) ? due : due | sent_towards(hub, passed);
}

bool TreeSigns::may_leave_by(FlowId flow, Node exit, Time sent) {
  const NodeSet hub = route_.taps[exit].site & route_.on_the_way;
  return !would_show_a_move(flow, hub) || !ways_.has_signs(flow, hub) || ways_.sole_ends(exit) != 0 ||
         ways_.exits_of_hub(flow, hub, sent).contains(exit);
}

NodeSet TreeSigns::usual_taps(FlowId flow, Role role) {
  if (usual_taps_) return (*usual_taps_)[{flow, role}];
  boost::unordered_flat_map<FlowId, std::pair<NodeSet, NodeSet>> on_the_way;
  for (const Block& block : route_.through->blocks(passing_stage, window_.slots)) {
    if (!route_.on_the_way.contains(block.node)) continue;
    for_each_group(block.groups, [&](const Group& group) {
      if (!config::is_multicast({route_.through->flow(group.flow).dst, 128})) return;
      const auto passed = group.within(passing_stage, window_.slots);
      for (const Sighting& came : passed) {
        for (const Sighting& went : passed) {
          if (hop_limit_of(came) <= hop_limit_of(went) || !route_.taps[came.node].site.contains(went.node)) continue;
          auto& [entrances, exits] = on_the_way[group.flow];
          entrances |= only(came.node);
          exits |= only(went.node);
        }
      }
    });
  }
  usual_taps_.emplace();
  for (const auto& [id, taps] : on_the_way) {
    const FlowId at_ends = route_.track->id_of(route_.through->flow(id));
    (*usual_taps_)[{at_ends, Role::comes}] = taps.first;
    (*usual_taps_)[{at_ends, Role::goes}] = taps.second;
  }
  return (*usual_taps_)[{flow, role}];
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
    for (const Sighting& seen : passing->within(passing_stage, window_.slots)) seers |= route_.taps[seen.node].site;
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

/// After a restart, the receiver's only signs may be of another source.
bool TreeSigns::has_had_this_source(FlowId flow) {
  const auto [known, is_new] = had_this_source_.try_emplace(route_.track->flow(flow).dst, false);
  for_each_node(is_new ? route_.arrivals() : 0, [&, &group = known->first, &has_had = known->second](Node tap) {
    has_had |= signs_of_channel(window_, group, source(), tap).last_wanted() > 0;
  });
  return known->second;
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
