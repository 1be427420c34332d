#include "match/ways/chains.h"

#include "config/routes.h"
#include "match/input/affinity.h"

namespace sojourn::match {
namespace {

config::SiteId site_of(const Route& route, NodeSet nodes) { return route.taps[first_of(nodes)].probe->site; }

bool any_other_receiver(const Route& route, FlowId flow, const auto& fits) {
  const auto has_it = [&](const Prefix& groups) { return groups.contains(route.track->flow(flow).dst); };
  const auto is_one = [&](config::SiteId site) {
    return site != site_of(route, route.departures()) && site != site_of(route, route.arrivals()) && fits(site);
  };
  return route.departures() != 0 && route.arrivals() != 0 &&
         std::ranges::any_of(route.network->multicast, [&](const config::Multicast& table) {
           return std::ranges::any_of(table.groups, has_it) && std::ranges::any_of(table.receivers, is_one);
         });
}

}  // namespace

bool is_multicast(const Route& route, FlowId flow) { return config::is_multicast({route.track->flow(flow).dst, 128}); }

bool may_pass_on(const Route& route, FlowId flow) {
  return any_other_receiver(route, flow, [&](config::SiteId receiver) {
    const auto lane = config::Lane::between(site_of(route, route.departures()), receiver);
    return std::ranges::count(config::sites_on_the_way(*route.network, lane), site_of(route, route.arrivals())) > 0;
  });
}

bool has_other_receivers(const Route& route, FlowId flow) {
  return any_other_receiver(route, flow, [](config::SiteId) { return true; });
}

NodeSet leading_elsewhere(const Route& route, NodeSet exits) {
  const auto fit = [](const std::string& one, const std::string& other) {
    return one.empty() || other.empty() || one == other;
  };
  NodeSet found = 0;
  for_each_node(exits, [&](Node exit) {
    const config::Probe& near = *route.taps[exit].probe;
    const auto is_a_far_end = [&](const config::Probe& far) {
      const bool has_circuits = !near.circuit.empty() && !far.circuit.empty();
      return far.position == config::Position::handoff && far.site != near.site &&
             far.site != site_of(route, route.departures()) && far.site != site_of(route, route.arrivals()) &&
             (has_circuits ? near.circuit == far.circuit : fit(near.carrier, far.carrier));
    };
    found |= std::ranges::any_of(route.network->probes, is_a_far_end) ? only(exit) : 0;
  });
  return found;
}

NodeSet with_standbys(const Route& route, Stage stage) {
  return route.stages[stage] | (route.whole_stages[stage] & ~route.unusable);
}

NodeSet feeders_of(const Route& route, NodeSet entries) {
  const NodeSet exits = with_standbys(route, route.departure_stage()) | route.on_the_way;
  NodeSet feeders = 0;
  for_each_node(entries, [&](Node entry) {
    NodeSet alike = 0;
    for_each_node(exits, [&](Node exit) { alike |= affinity(route, exit, entry) >= 0 ? only(exit) : 0; });
    feeders |= alike != 0 ? alike : exits & route.taps[entry].partners;
  });
  return feeders;
}

NodeSet sole_ends_of(const Route& route, Node exit) {
  const Tap& tap = route.taps[exit];
  const NodeSet ends = route.on_circuits.contains(exit) ? tap.partners & route.on_circuits & route.arrivals() : 0;
  const auto is_a_third_end = [&](const config::Probe& probe) {
    return probe.site != tap.probe->site && probe.site != site_of(route, ends) && probe.circuit == tap.probe->circuit;
  };
  return ends == 0 || std::ranges::any_of(route.network->probes, is_a_third_end) ? 0 : ends;
}

}  // namespace sojourn::match
