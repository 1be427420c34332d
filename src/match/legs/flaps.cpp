#include "match/legs/flaps.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "match/fate/loss/pauses.h"

namespace sojourn::match {
namespace {

/// Whether packets between the hosts that the tap sees arrived unseen by any hub while it paused, and seldom otherwise.
bool misses_in(const Route& route, SlotRange slots, const Shedding& shedding, Node tap,
               std::span<const Blindness> pauses) {
  const auto hosts_of = [](const FlowKey& flow) { return FlowKey{.src = flow.src, .dst = flow.dst}; };
  boost::unordered_flat_set<FlowId> flows;
  for (const Block& block : route.through->blocks(passing_stage, slots)) {
    if (block.node != tap) continue;
    for (const Group* group : block.groups) flows.insert(group->flow);
  }
  if (flows.empty()) return false;
  boost::unordered_flat_set<FlowKey> hosts;
  for (const FlowId flow : flows) hosts.insert(hosts_of(route.through->flow(flow)));
  size_t in_pauses = 0;
  size_t otherwise = 0;
  for (const Block& block : route.track->blocks(route.departure_stage(), slots)) {
    for (const Group* group : block.groups) {
      const Sighting& sent = group->within(route.departure_stage(), slots).front();
      const auto arrived = group->within(route.arrival_stage(), slots);
      if (arrived.empty() || !block.holds(sent) || !shedding.keeps(*group, sent)) continue;
      const Group* passing = route.through->groups().find(group->key);
      if ((passing != nullptr && !passing->within(passing_stage, slots).empty()) ||
          !hosts.contains(hosts_of(route.track->flow(group->flow))))
        continue;
      const auto covers_it = [&](const Blindness& pause) { return pause.touches(sent.at(), arrived.front().at()); };
      ++(std::ranges::any_of(pauses, covers_it) ? in_pauses : otherwise);
    }
  }
  constexpr size_t seldom = 4;
  return in_pauses >= more_than_strays && in_pauses > seldom * otherwise;
}

}  // namespace

std::vector<Blindness> flaps_at_hubs(const Route& route, const Window& way, const Shedding& shedding) {
  std::vector<Blindness> flaps;
  for_each_node(route.on_the_way, [&](Node tap) {
    const std::vector<Blindness> pauses = listed_pauses(way, tap);
    if (pauses.empty() || !misses_in(route, way.slots, shedding, tap, pauses)) return;
    for (const Blindness& pause : pauses) flaps.push_back({pause.begin, pause.end, Reason::tap_silent, only(tap)});
  });
  return flaps;
}

}  // namespace sojourn::match
