#include "config/crowded_lane.h"

#include <algorithm>
#include <bitset>
#include <boost/unordered/unordered_flat_map.hpp>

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
  using BySites = boost::unordered_flat_map<std::pair<SiteId, SiteId>, Handoffs>;

  /// Those that may_carry() a lane of `end`.
  Handoffs serving(SiteId site, SiteId end) {
    return remember(serving_, site, end, [&] {
      Handoffs handoffs = reaching(site, end);
      for (const SiteId hub : network_.site(end)->via) handoffs |= reaching(site, hub);
      return handoffs;
    });
  }

  Handoffs reaching(SiteId site, SiteId other) {
    return remember(reaching_, site, other, [&] {
      const std::vector<ProbeId>& all = network_.site(site)->probes;
      Handoffs handoffs;
      for (size_t index = 0; index < all.size(); ++index) {
        const Probe& probe = *network_.probe(all[index]);
        handoffs[index] = probe.position == Position::handoff && may_lead_to(network_, probe, other);
      }
      return handoffs;
    });
  }

  Handoffs remember(BySites& known, SiteId site, SiteId other, const auto& work_out) const {
    constexpr size_t worth_remembering = 8;
    if (const auto found = known.find({site, other}); found != known.end()) return found->second;
    const Handoffs handoffs = work_out();
    if (site == other ||
        std::max(network_.site(site)->probes.size(), network_.site(other)->probes.size()) >= worth_remembering)
      known[{site, other}] = handoffs;
    return handoffs;
  }

  const Network& network_;
  BySites serving_;
  BySites reaching_;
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
