#include "match/legs/branches.h"

#include "match/circuits.h"

namespace sojourn::match {
namespace {

Passed passed_by(const Route& route, const Burst& burst) {
  Passed passed{.sent = burst.sent.empty() ? 0 : burst.sent.front().at()};
  for (const Visit& visit : burst.sent) passed.went |= visit.nodes;
  for (const Visit& visit : burst.arrived) passed.came |= visit.nodes;
  for (const Visit& visit : burst.on_the_way) {
    const bool was_routed = std::ranges::any_of(burst.on_the_way, [&](const Visit& other) {
      return route.taps[visit.node()].site.contains(other.node()) && other.hop_limit > visit.hop_limit;
    });
    (was_routed ? passed.went : passed.came) |= visit.nodes;
  }
  return passed;
}

/// The taps of the hubs that may have bridged it, which leaves the hop limit alone.
NodeSet bridging(const Route& route, Passed passed) {
  NodeSet taps = 0;
  for_each_node(passed.came & route.on_the_way, [&](Node node) {
    const NodeSet site = route.taps[node].site;
    taps |= (site & passed.went) == 0 && !is_single(site & passed.came) ? only(node) : 0;
  });
  return taps;
}

}  // namespace

void keep_receivers_branch(const Route& route, GroupWays& ways, bool hubs_see_all, NodeSet blind, Burst& burst) {
  const FlowId flow = burst.group->flow;
  Passed passed = passed_by(route, burst);
  passed.went |= bridging(route, passed);
  burst.sent_on_by = passed.went & route.on_the_way;
  NodeSet way = ways.way(flow, ways.entries(flow, passed), passed, hubs_see_all);
  if (way == ~NodeSet{0} && blind != 0 && !burst.arrived.empty())
    way = ways.way(flow, ways.entries(flow, passed), {passed.came, passed.went | blind, passed.sent}, hubs_see_all);
  // A hub that did not see an arriving packet go may have missed that, which only its whole journey can show.
  if (!burst.arrived.empty()) {
    for_each_node(feeders_of(route, way & passed.came) & route.on_the_way, [&](Node exit) {
      const NodeSet site = route.taps[exit].site;
      way |= (site & passed.went) == 0 ? site : 0;
    });
  } else {
    // Whether a hub's other copies were for this receiver takes the ways of the packets around it (own_branch.h).
    for_each_node(burst.sent_on_by & ways.feeders(route.arrivals()),
                  [&](Node exit) { way |= (route.taps[exit].site & way & passed.came) != 0 ? only(exit) : 0; });
  }
  const auto is_off_it = [&](const Visit& one) { return !way.contains(one.node()); };
  for (Journey* visits : {&burst.sent, &burst.on_the_way})
    visits->erase(std::remove_if(visits->begin(), visits->end(), is_off_it), visits->end());
}

bool may_mix_branches(const Route& route, const Burst& burst) {
  const auto is_elsewhere = [&](const Visit& one) {
    return !route.taps[one.node()].site.contains(burst.on_the_way.front().node());
  };
  return (burst.sent.empty() || burst.arrived.empty()) && is_multicast(route, burst.group->flow) &&
         std::ranges::any_of(burst.on_the_way, is_elsewhere);
}

std::vector<Burst> copies_apart(const Route& route, Time slack, const Burst& burst) {
  if (burst.sent.size() < 2 || burst.sent.back().at() - burst.sent.front().at() > in_micros(batch::fold_window) + slack)
    return {};
  NodeSet left = 0;
  for (const Visit& visit : burst.sent) left |= visit.nodes;
  std::vector<Burst> copies;
  size_t placed = 0;
  for (const NodeSet strand : strands_of(route, left)) {
    Burst& copy = copies.emplace_back(burst);
    for (Journey* visits : {&copy.sent, &copy.on_the_way, &copy.arrived}) {
      const auto is_off_it = [&](const Visit& one) { return !strand.contains(one.node()); };
      visits->erase(std::remove_if(visits->begin(), visits->end(), is_off_it), visits->end());
      placed += visits->size();
    }
  }
  const bool all_fit = copies.size() == burst.sent.size() &&
                       placed == burst.sent.size() + burst.on_the_way.size() + burst.arrived.size();
  return all_fit ? copies : std::vector<Burst>();
}

}  // namespace sojourn::match
