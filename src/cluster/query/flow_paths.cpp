#include "cluster/query/flow_paths.h"

#include <algorithm>
#include <set>

#include "cluster/query/omissions.h"

namespace sojourn::cluster {
namespace {

constexpr size_t most_directions = 2048;
/// This runs on the event loop.
constexpr size_t most_site_checks = 100'000;

std::set<config::SiteId> sites_with(const NetworkTimeline& timeline, const std::optional<Prefix>& wanted) {
  const auto overlaps = [&](const Prefix& own) {
    return !wanted || wanted->contains(own.address) || own.contains(wanted->address);
  };
  std::set<config::SiteId> sites;
  for (const Era& era : timeline.eras()) {
    for (const config::Site& site : era.network->sites) {
      if (std::ranges::any_of(site.prefixes, overlaps)) sites.insert(site.id);
    }
    for (const config::Multicast& table : era.network->multicast) {
      if (std::ranges::any_of(table.groups, overlaps)) sites.insert(table.receivers.begin(), table.receivers.end());
    }
  }
  return sites;
}

}  // namespace

std::optional<std::vector<results::SitePair>> directions_of_flows(const NetworkTimeline& timeline,
                                                                  const results::Query& query) {
  const std::vector<Era>& eras = timeline.eras();
  if (query.kind != results::RowKind::flow || query.flows.empty() || !remembers_time_of(timeline, query) ||
      query.flows.size() * eras.size() * timeline.sites().size() > most_site_checks) {
    return std::nullopt;
  }
  std::set<results::SitePair> directions;
  for (const config::FlowFilter& filter : query.flows) {
    const std::set<config::SiteId> sources = sites_with(timeline, filter.src);
    const std::set<config::SiteId> destinations = sites_with(timeline, filter.dst);
    if (directions.size() + sources.size() * destinations.size() > most_directions) return std::nullopt;
    for (const config::SiteId source : sources) {
      for (const config::SiteId destination : destinations) directions.emplace(source, destination);
    }
  }
  return std::vector(directions.begin(), directions.end());
}

}  // namespace sojourn::cluster
