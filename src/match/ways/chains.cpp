#include "match/ways/chains.h"

#include <set>

#include "config/routes.h"
#include "match/input/affinity.h"

namespace sojourn::match {
namespace {

config::SiteId site_of(const Route& route, NodeSet nodes) { return route.taps[first_of(nodes)].probe->site; }

bool any_other_receiver(const Route& route, FlowId flow, const auto& fits) {
  const auto is_one = [&](config::SiteId site) {
    return site != site_of(route, route.departures()) && site != site_of(route, route.arrivals()) && fits(site);
  };
  const config::Multicast* table = table_of(*route.network, route.track->flow(flow).dst);
  return route.departures() != 0 && route.arrivals() != 0 && table != nullptr &&
         std::ranges::any_of(table->receivers, is_one);
}

/// The hand-offs of the route's sites that are declared to feed an entry's site. Empty if that declares none of them.
NodeSet declared_feeders(const Route& route, const config::Multicast& table, Node entry) {
  const config::Multicast::Feed* feed = feed_of(table, site_of(route, only(entry)));
  NodeSet declared = 0;
  if (feed == nullptr) return declared;
  for_each_node(with_standbys(route, route.departure_stage()) | route.on_the_way, [&](Node exit) {
    const bool is_listed = std::ranges::binary_search(feed->hubs, site_of(route, only(exit)));
    declared |= is_listed || (feed->by_source && !route.on_the_way.contains(exit)) ? only(exit) : 0;
  });
  return declared;
}

}  // namespace

const config::Multicast* table_of(const config::Network& network, const Address& group) {
  const config::Multicast* found = nullptr;
  int longest = -1;
  for (const config::Multicast& table : network.multicast) {
    for (const Prefix& groups : table.groups) {
      if (groups.length > longest && groups.contains(group))
        std::tie(found, longest) = std::pair(&table, groups.length);
    }
  }
  return found;
}

const config::Multicast::Feed* feed_of(const config::Multicast& table, config::SiteId receiver) {
  const auto feed = std::ranges::find(table.fed_by, receiver, &config::Multicast::Feed::receiver);
  return feed != table.fed_by.end() ? &*feed : nullptr;
}

bool is_multicast(const Route& route, FlowId flow) { return config::is_multicast({route.track->flow(flow).dst, 128}); }

bool may_pass_on(const Route& route, FlowId flow) {
  return route.arrivals() != 0 && may_feed_other_receivers(route, flow, first_of(route.arrivals()));
}

bool may_feed_other_receivers(const Route& route, FlowId flow, Node tap) {
  const config::SiteId hub = site_of(route, only(tap));
  const auto lists_it = [&](config::SiteId site) {
    return std::ranges::binary_search(route.network->site(site)->via, hub);
  };
  return any_other_receiver(route, flow, [&](config::SiteId receiver) {
    const config::SiteId source = site_of(route, route.departures());
    return hub == source || (hub != receiver && (lists_it(source) || lists_it(receiver)));
  });
}

bool is_at_a_receiver(const Route& route, FlowId flow, Node tap) {
  return any_other_receiver(route, flow,
                            [&](config::SiteId receiver) { return receiver == site_of(route, only(tap)); });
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

NodeSet feeders_of(const Route& route, FlowId flow, NodeSet entries) {
  const config::Multicast* table = table_of(*route.network, route.track->flow(flow).dst);
  NodeSet feeders = 0;
  for_each_node(entries, [&](Node entry) {
    const NodeSet declared = table != nullptr ? declared_feeders(route, *table, entry) : 0;
    const NodeSet handoffs = route.taps[entry].site & (route.on_the_way | with_standbys(route, route.arrival_stage()));
    if (declared == 0) {
      feeders |= feeders_of(route, only(entry));
    } else {
      // If no carrier joins the two sites, two must meet on the way.
      const bool are_joined = (feeders_of(route, handoffs) & declared) != 0;
      feeders |= declared & (are_joined ? feeders_of(route, only(entry)) : route.taps[entry].partners);
    }
  });
  return feeders;
}

bool has_two_ends(const Route& route, Node tap) {
  std::set<config::SiteId> ends;
  for (const config::Probe& probe : route.network->probes) {
    if (probe.circuit == route.taps[tap].probe->circuit) ends.insert(probe.site);
  }
  return route.on_circuits.contains(tap) && ends.size() == 2;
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
