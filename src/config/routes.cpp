#include "config/routes.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>

namespace sojourn::config {
namespace {

/// The circuits that end at the sites which are added, other than `own`. It answers may_exchange() for all of their
/// hand-offs at once, since hubs have hundreds.
class FarEnds {
 public:
  FarEnds(const Network& network, SiteId own) : network_(network), own_(own) {}

  FarEnds& add(SiteId site) {
    if (site == own_) return *this;
    bool has_handoff = false;
    for (const ProbeId id : network_.site(site)->probes) {
      const Probe& probe = *network_.probe(id);
      if (probe.position != Position::handoff) continue;
      circuits_.insert(probe.circuit);
      has_handoff = true;
    }
    // A site with no tapped hand-off may be at the end of any circuit.
    if (!has_handoff) circuits_.insert("");
    return *this;
  }

  FarEnds& add_route(Lane lane) {
    for (const SiteId hub : sites_on_the_way(network_, lane)) add(hub);
    return add(lane.low).add(lane.high);
  }

  [[nodiscard]] bool may_meet(const Probe& handoff) const {
    return handoff.circuit.empty() || circuits_.contains("") || circuits_.contains(handoff.circuit);
  }

 private:
  const Network& network_;
  SiteId own_;
  boost::unordered_flat_set<std::string_view> circuits_;  // An empty name stands for any.
};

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
  return FarEnds(network, handoff.site).add(site).may_meet(handoff);
}

bool may_carry(const Network& network, const Probe& handoff, Lane lane) {
  return FarEnds(network, handoff.site).add_route(lane).may_meet(handoff);
}

std::vector<ProbeId> probes_of(const Network& network, Lane lane, SiteId site) {
  const bool is_end = site == lane.low || site == lane.high;
  const std::vector<ProbeId>& all = network.site(site)->probes;
  FarEnds far_ends(network, site);
  far_ends.add_route(lane);
  std::vector<ProbeId> usable;
  bool has_handoff = false;
  for (const ProbeId id : all) {
    const Probe& probe = *network.probe(id);
    const bool is_handoff = probe.position == Position::handoff;
    if (is_handoff ? !far_ends.may_meet(probe) : !is_end) continue;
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
