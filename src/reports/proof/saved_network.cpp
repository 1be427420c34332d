#include "reports/proof/saved_network.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>

namespace sojourn::reports {
namespace {

/// Stands for `secret`, and shows only which others are equal to it.
template <typename T>
Prefix stand_in_for(const T& secret, std::map<T, uint32_t>& numbers) {
  Prefix prefix{{}, 128};
  boost::endian::store_big_u32(&prefix.address[12], numbers.try_emplace(secret, numbers.size()).first->second);
  return prefix;
}

bool is_sound_network(const config::Network& network) {
  const auto has_site = [&](std::optional<config::SiteId> id) { return !id || network.site(*id) != nullptr; };
  const auto has_probe = [&](config::ProbeId id) { return network.probe(id) != nullptr; };
  return std::ranges::all_of(network.sites,
                             [&](const config::Site& site) {
                               return site.id == config::id_of(site.name) && has_site(site.id) &&
                                      std::ranges::all_of(site.probes, has_probe) &&
                                      std::ranges::all_of(site.via, has_site);
                             }) &&
         std::ranges::all_of(network.probes,
                             [&](const config::Probe& probe) {
                               return probe.id == config::id_of(probe.name) && has_probe(probe.id) &&
                                      has_site(probe.site);
                             }) &&
         std::ranges::all_of(network.slas,
                             [&](const config::Sla& sla) { return has_site(sla.src_site) && has_site(sla.dst_site); });
}

}  // namespace

SavedNetwork NetworkSaver::save(const config::Network& network) {
  SavedNetwork saved{.slas = network.slas};
  for (const config::Site& site : network.sites) {
    saved.sites.push_back({.name = site.name, .id = site.id, .probes = site.probes, .via = site.via});
    for (const Prefix& prefix : site.prefixes) saved.sites.back().prefixes.push_back(stand_in_for(prefix, prefixes_));
  }
  for (const config::Watch& watch : network.watches)
    saved.watches.emplace_back(watch).flows = {.src = stand_in_for(watch.flows, filters_)};
  for (const config::Probe& probe : network.probes)
    saved.probes.push_back({.name = probe.name,
                            .id = probe.id,
                            .site = probe.site,
                            .position = probe.position,
                            .carrier = probe.carrier,
                            .circuit = probe.circuit});
  return saved;
}

std::optional<config::Network> restore_network(SavedNetwork saved) {
  config::Network network{.watches = std::move(saved.watches), .slas = std::move(saved.slas)};
  for (const SavedSite& site : saved.sites) {
    network.sites.push_back(
        {.name = site.name, .id = site.id, .prefixes = site.prefixes, .probes = site.probes, .via = site.via});
  }
  for (const SavedProbe& probe : saved.probes) {
    network.probes.push_back({.name = probe.name,
                              .id = probe.id,
                              .site = probe.site,
                              .position = probe.position,
                              .carrier = probe.carrier,
                              .circuit = probe.circuit});
  }
  return is_sound_network(network) ? std::optional(std::move(network)) : std::nullopt;
}

}  // namespace sojourn::reports
