#include "reports/sla/hub_windows.h"

#include <algorithm>

#include "config/history.h"
#include "config/routes.h"
#include "reports/leg_sites.h"
#include "reports/sla/maintenance.h"

namespace sojourn::reports {
namespace {

using results::Row;
using results::Segment;

/// In order of precedence.
enum class Taken : uint8_t { no, in_doubt, surely };

Taken by_share(size_t matching, size_t all) {
  return matching == 0 ? Taken::no : matching < all ? Taken::in_doubt : Taken::surely;
}

Taken takes_step(const config::Maintenance& window, const Row& step, const config::Network& network) {
  const auto is_its_probe = [&](const std::string& name) { return network.carrier_of(name) == window.carrier; };
  const Taken by_carrier = window.carrier.empty() || is_its_probe(step.from)
                               ? Taken::surely
                               : by_share(std::ranges::count_if(step.to, is_its_probe), step.to.size());
  const auto [near, far] = sites_of_step(step, network);
  const Taken by_site =
      window.site.empty() || window.site == near ? Taken::surely : by_share(far.count(window.site), far.size());
  return std::min(by_carrier, by_site);
}

/// Follows the legs that were in use, from where the row's packets left their site.
Taken takes_whole_way(const config::Maintenance& window, const Row& row, std::span<const Row* const> legs,
                      const config::Network& network) {
  Taken taken = Taken::no;
  std::vector<std::string> reached{row.src_site};
  for (size_t index = 0; index < reached.size(); ++index) {
    for (const Row* leg : legs) {
      const LegSites sites = sites_of_step(*leg, network);
      const bool is_another_way = index == 0 && row.segment == Segment::wan && leg->from != row.from;
      if (sites.near != reached[index] || is_another_way || leg->sent() == 0) continue;
      taken = std::max(taken, takes_step(window, *leg, network));
      for (const std::string& site : sites.far) {
        if (std::ranges::count(reached, site) == 0) reached.push_back(site);
      }
    }
  }
  return taken;
}

}  // namespace

bool may_cross_at_a_hub(const config::Maintenance& window, const Row& row, const config::History& history,
                        std::span<const results::Exclusion> known) {
  const auto lane = config::Lane::between(config::id_of(row.src_site), config::id_of(row.dst_site));
  const auto has_hubs = [&](const config::Version& version) {
    // A path to its own hub has one leg.
    return match::is_part_of_wan(row.segment) ? config::has_legs(*version.network, lane)
                                              : !config::sites_on_the_way(*version.network, lane).empty();
  };
  return !results::is_inside_a_site(row.segment) &&
         std::ranges::any_of(config::versions_during(history, window.start, window.end), has_hubs) &&
         (row.is_in_doubt || !excluded_seconds(known, row).contains(SlotRange{window.start, window.end}));
}

std::optional<results::Exclusion> exclusion_by_legs(const config::Maintenance& window, const Row& row,
                                                    std::span<const Row* const> legs, const config::History& history) {
  const auto then = std::ranges::find(legs, row.from, &Row::from);
  const Row& step = row.segment == Segment::leg && then != legs.end() ? **then : row;
  const auto versions = config::versions_during(history, window.start, window.end);
  Taken taken = Taken::no;
  for (const auto& [since, network] : versions) {
    taken = std::max(taken, match::is_part_of_wan(row.segment) ? takes_step(window, step, *network)
                                                               : takes_whole_way(window, row, legs, *network));
  }
  if (taken == Taken::no) return std::nullopt;
  // No carrier has this name, so only the listed entrances are taken.
  const std::string no_carrier(config::longest_name + 1, '-');
  results::Exclusion exclusion{window.start,
                               window.end,
                               row.src_site,
                               no_carrier,
                               {results::entrance_name(row.segment, row.from)},
                               row.dst_site,
                               taken == Taken::in_doubt};
  if (taken == Taken::surely && row.segment == Segment::wan) {
    for (const std::string& edge : probes_behind(row.from, *versions.front().network))
      exclusion.probes.push_back(results::entrance_name(Segment::egress, edge));
  }
  return exclusion;
}

}  // namespace sojourn::reports
