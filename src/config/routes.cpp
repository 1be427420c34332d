#include "config/routes.h"

#include <algorithm>

namespace sojourn::config {
namespace {

/// A site with no tapped hand-off may be at the end of any circuit.
bool may_reach(const Network& network, const Probe& handoff, SiteId site) {
  bool has_handoff = false;
  for (const ProbeId id : network.site(site)->probes) {
    const Probe& other = *network.probe(id);
    if (other.position != Position::handoff) continue;
    if (may_exchange(handoff, other)) return true;
    has_handoff = true;
  }
  return !has_handoff;
}

}  // namespace

bool has_legs(const Network& network, Lane lane) {
  const Site* low = network.site(lane.low);
  const Site* high = network.site(lane.high);
  return low != nullptr && high != nullptr && !(low->via.empty() && high->via.empty());
}

std::vector<SiteId> sites_on_the_way(const Network& network, Lane lane) {
  std::vector<SiteId> sites;
  if (!has_legs(network, lane)) return sites;
  std::ranges::set_union(network.site(lane.low)->via, network.site(lane.high)->via, std::back_inserter(sites));
  std::erase_if(sites, [&](SiteId site) { return site == lane.low || site == lane.high; });
  return sites;
}

bool may_exchange(const Probe& one, const Probe& other) {
  return one.site != other.site && (one.circuit.empty() || other.circuit.empty() || one.circuit == other.circuit);
}

bool may_lead_to(const Network& network, const Probe& handoff, SiteId site) {
  return handoff.circuit.empty() || (site != handoff.site && may_reach(network, handoff, site));
}

bool may_carry(const Network& network, const Probe& handoff, Lane lane) {
  const auto is_in_reach = [&](SiteId other) { return may_lead_to(network, handoff, other); };
  const auto leads_to_or_via = [&](SiteId end) {
    return is_in_reach(end) || std::ranges::any_of(network.site(end)->via, is_in_reach);
  };
  return leads_to_or_via(lane.low) || leads_to_or_via(lane.high);
}

std::vector<ProbeId> probes_of(const Network& network, Lane lane, SiteId site) {
  const bool is_end = site == lane.low || site == lane.high;
  const std::vector<ProbeId>& all = network.site(site)->probes;
  std::vector<ProbeId> usable;
  bool has_handoff = false;
  for (const ProbeId id : all) {
    const Probe& probe = *network.probe(id);
    const bool is_handoff = probe.position == Position::handoff;
    if (is_handoff ? !may_carry(network, probe, lane) : !is_end) continue;
    usable.push_back(id);
    has_handoff |= is_handoff;
  }
  return is_end && !has_handoff ? all : usable;
}

bool is_multicast(const Prefix& prefix) {
  if (is_ipv4(prefix.address)) return prefix.length >= 96 + 4 && prefix.address[12] >> 4 == 0xe;
  return prefix.length >= 8 && prefix.address[0] == UINT8_MAX;
}

bool is_link_local_multicast(const Prefix& groups) {
  constexpr uint8_t link_scope = 2;
  const Address& first = groups.address;
  if (is_ipv4(first)) return groups.length >= 96 + 24 && first[12] == 224 && first[13] == 0 && first[14] == 0;
  return groups.length >= 16 && first[0] == UINT8_MAX && first[1] % 16 <= link_scope;
}

}  // namespace sojourn::config
