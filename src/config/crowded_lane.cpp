#include "config/crowded_lane.h"

#include <algorithm>
#include <bitset>
#include <map>

#include "config/routes.h"

namespace sojourn::config {
namespace {

/// Gives the sizes of probes_of() for millions of lanes. What a hand-off may carry depends on each end alone.
class UsableProbes {
 public:
  explicit UsableProbes(const Network& network) : network_(network) {}

  size_t count(Lane lane, SiteId site) {
    const size_t handoffs = (serving(site, lane.low) | serving(site, lane.high)).count();
    if (site != lane.low && site != lane.high) return handoffs;
    const std::vector<ProbeId>& all = network_.site(site)->probes;
    const auto is_edge = [&](ProbeId id) { return network_.probe(id)->position == Position::edge; };
    return handoffs == 0 ? all.size() : handoffs + std::ranges::count_if(all, is_edge);
  }

 private:
  using Handoffs = std::bitset<most_probes_per_site>;

  Handoffs serving(SiteId site, SiteId end) {
    constexpr size_t worth_remembering = 8;
    if (const auto known = known_.find({site, end}); known != known_.end()) return known->second;
    const std::vector<ProbeId>& all = network_.site(site)->probes;
    Handoffs handoffs;
    for (size_t index = 0; index < all.size(); ++index) {
      const Probe& probe = *network_.probe(all[index]);
      handoffs[index] = probe.position == Position::handoff && may_carry(network_, probe, {end, end});
    }
    if (all.size() >= worth_remembering) known_[{site, end}] = handoffs;
    return handoffs;
  }

  const Network& network_;
  std::map<std::pair<SiteId, SiteId>, Handoffs> known_;
};

}  // namespace

std::optional<Lane> find_crowded_lane(const Network& network) {
  std::vector<size_t> with_hubs;
  for (const Site& site : network.sites) {
    size_t& probes = with_hubs.emplace_back(site.probes.size());
    for (const SiteId hub : site.via) probes += network.site(hub)->probes.size();
  }
  UsableProbes usable(network);
  for (size_t high = 0; high < network.sites.size(); ++high) {
    for (size_t low = 0; low < high; ++low) {
      if (with_hubs[low] + with_hubs[high] <= most_probes_per_route) continue;
      const Lane lane{network.sites[low].id, network.sites[high].id};
      size_t probes = usable.count(lane, lane.low) + usable.count(lane, lane.high);
      for (const SiteId hub : sites_on_the_way(network, lane)) probes += usable.count(lane, hub);
      if (probes > most_probes_per_route) return lane;
    }
  }
  return std::nullopt;
}

}  // namespace sojourn::config
