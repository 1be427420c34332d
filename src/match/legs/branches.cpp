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

void keep_receivers_branch(const Route& route, GroupWays& ways, bool hubs_see_all, Burst& burst) {
  const FlowId flow = burst.group->flow;
  Passed passed = passed_by(route, burst);
  passed.went |= bridging(route, passed);
  NodeSet way = ways.way(flow, ways.entries(flow, passed), passed, hubs_see_all);
  // A hub that did not see an arriving packet go may have missed that, which only its whole journey can show.
  if (!burst.arrived.empty()) {
    for_each_node(feeders_of(route, way & passed.came) & route.on_the_way, [&](Node exit) {
      const NodeSet site = route.taps[exit].site;
      way |= (site & passed.went) == 0 ? site : 0;
    });
  }
  const auto is_off_it = [&](const Visit& one) { return !way.contains(one.node()); };
  for (Journey* visits : {&burst.sent, &burst.on_the_way})
    visits->erase(std::remove_if(visits->begin(), visits->end(), is_off_it), visits->end());
}

bool ends_at_its_dead_ends(const Route& route, GroupWays& ways, const Customs& customs, const Burst& burst,
                           Journey& journey) {
  const auto jumps = [&](const Visit& near, const Visit& far) {
    return !route.taps[near.node()].site.contains(far.node()) &&
           (near.role == Role::comes || (feeders_of(route, far.nodes) & near.nodes) == 0);
  };
  if (may_mix_branches(route, burst) && std::ranges::adjacent_find(journey, jumps) != journey.end()) return false;
  const FlowId flow = burst.group->flow;
  Passed passed = passed_by(route, burst);
  for (const Visit& visit : journey) passed.went |= visit.role == Role::goes ? visit.nodes : 0;
  Passed ends = ways.dead_ends(flow, passed);
  const auto [before, after] = customs.goes_direct_around(flow, journey.front().at());
  // The packets that left by the same hand-off and arrived show which sites it was to pass.
  const std::optional<bool> goes_direct = customs.goes_direct_by(flow, journey.front().node());
  if (goes_direct == true && (before == true || after == true)) ends.came = 0;
  if (const NodeSet shown = goes_direct ? customs.way_of(flow).value_or(0) : customs.way_of_others(route, flow).some)
    ends = {ends.came & shown, ends.went & shown};
  const Visit last = journey.back();
  const Tap& tap = route.taps[last.node()];
  // No chain of the network file fits. With no other copy, it can have been lost only after its last sighting.
  if ((ends.came | ends.went) == 0) return journey.size() == burst.sent.size() + burst.on_the_way.size();
  if (last.role == Role::comes) {
    const NodeSet further = ways.way(flow, ways.entries(flow, passed), passed, true) & ~tap.site & ~route.departures();
    const bool passes_others_on =
        customs.way_of(flow).value_or(customs.way_of_others(route, flow).all).contains(last.node()) ||
        (customs.role_of(flow, last) == Role::comes &&
         (customs.mates_of(last.node()) & feeders_of(route, further & (route.on_the_way | route.arrivals()))) != 0);
    return ends.came.contains(last.node()) && (passes_others_on || (ends.went | (ends.came & ~tap.site)) == 0);
  }
  // The journey's earlier legs were seen to deliver it.
  for (const Visit& earlier : std::span(journey.data(), ends.went.contains(last.node()) ? journey.size() - 1 : 0))
    ends.went &= ~only(earlier.node()) | last.nodes;
  if (ends.came == 0) {
    bool is_one_carrier = true;
    for_each_node(ends.went, [&](Node end) { is_one_carrier &= route.taps[end].probe->carrier == tap.probe->carrier; });
    return is_one_carrier;
  }
  const NodeSet hub = route.taps[first_of(ends.came)].site;
  if ((ends.went | (ends.came & ~hub)) != 0 || hub.contains(last.node())) return false;
  const auto is_the_end = [&](const Visit& one) { return ends.came.contains(one.node()); };
  journey.push_back(*std::ranges::find_if(burst.on_the_way, is_the_end));
  return true;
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
