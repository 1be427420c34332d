#include "reports/leg_sites.h"

#include <algorithm>

#include "config/routes.h"

namespace sojourn::reports {
namespace {

using config::id_of;

/// The path's hubs and destination that have a hand-off on the circuit and carrier of `from`, or none that is tapped.
std::set<std::string> sites_in_reach(const config::Network& network, const config::Probe& from, config::SiteId src_site,
                                     config::SiteId dst_site) {
  std::vector<config::SiteId> sites = config::sites_on_the_way(network, config::Lane::between(src_site, dst_site));
  sites.push_back(dst_site);
  std::set<std::string> names;
  for (const config::SiteId id : sites) {
    const config::Site* site = network.site(id);
    if (site == nullptr || id == from.site) continue;
    bool has_handoff = false;
    for (const config::ProbeId probe : site->probes) {
      const config::Probe& far = *network.probe(probe);
      if (far.position != config::Position::handoff) continue;
      has_handoff = true;
      const bool is_alike =
          far.carrier.empty() || far.carrier == from.carrier || (!far.circuit.empty() && far.circuit == from.circuit);
      if (is_alike && config::may_exchange(from, far)) names.insert(site->name);
    }
    if (!has_handoff) names.insert(site->name);
  }
  return names;
}

}  // namespace

LegSites sites_of_step(const results::Row& step, const config::Network& network) {
  const config::Probe* from = network.probe(id_of(step.from));
  if (from == nullptr) return {step.src_site, {step.dst_site}};
  LegSites sites{network.site(from->site)->name};
  if (step.segment == results::Segment::transit) return {sites.near, {sites.near}};
  std::set<std::string> seen;
  for (const std::string& name : step.to) {
    if (const config::Probe* to = network.probe(id_of(name))) seen.insert(network.site(to->site)->name);
  }
  // A packet that a hub's tap missed is next seen at a site which the leg does not reach.
  const std::set<std::string> in_reach = sites_in_reach(network, *from, id_of(step.src_site), id_of(step.dst_site));
  std::ranges::set_intersection(seen, in_reach, std::inserter(sites.far, sites.far.end()));
  if (sites.far.empty()) sites.far = seen.empty() ? in_reach : seen;
  if (!sites.far.empty()) return sites;
  // It changes carrier where there is no tap, so it may lead anywhere.
  sites.far = {step.dst_site};
  const auto lane = config::Lane::between(id_of(step.src_site), id_of(step.dst_site));
  for (const config::SiteId hub : config::sites_on_the_way(network, lane)) {
    if (hub != from->site) sites.far.insert(network.site(hub)->name);
  }
  return sites;
}

std::vector<const config::Probe*> exits_of_hubs(const config::Network& network, config::SiteId src_site,
                                                config::SiteId dst_site) {
  std::vector<const config::Probe*> exits;
  for (const config::SiteId hub : config::sites_on_the_way(network, config::Lane::between(src_site, dst_site))) {
    for (const config::ProbeId id : network.site(hub)->probes) {
      const config::Probe& probe = *network.probe(id);
      if (probe.position == config::Position::handoff && !probe.carrier.empty() &&
          !sites_in_reach(network, probe, src_site, dst_site).empty())
        exits.push_back(&probe);
    }
  }
  return exits;
}

}  // namespace sojourn::reports
