// What Red's window takes of a path goes by the line's deliveries in the window's whole hours, and one more on each
// side:
// - It is left out if it left by Red, goes to a site that has only Red, or all those deliveries came by Red. In
//   `end_to_end` it is also left out if either end is a site with edges and Red.
// - It counts if it had deliveries, and none crossed Red.
// - Any other is in doubt. The low end of its loss then takes the window's deliveries, and the high end its losses.
//
// If a path is down as a window ends, the time until its next delivery is suspect.
#include "reports/sla/maintenance.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "config/history.h"
#include "match/carriers.h"
#include "results/spares_steps.h"

namespace sojourn::reports {
namespace {

using Names = std::vector<std::string>;

constexpr Second minute = 60;
constexpr Second hour = 3600;

/// `end_to_end` names no carrier at a site with edges, so there its window takes all the paths that may cross it.
std::set<std::string> sites_with_unnamed(const std::string& carrier, const config::Network& network) {
  std::set<std::string> sites;
  for (const config::Site& site : network.sites) {
    const auto probes = site.probes | std::views::transform([&](config::ProbeId id) { return *network.probe(id); });
    const auto its = std::ranges::count(probes, carrier, &config::Probe::carrier);
    const auto edges = std::ranges::count(probes, config::Position::edge, &config::Probe::position);
    if (its > 0 && (its == std::ssize(probes) || (edges > 0 && edges < std::ssize(probes)))) sites.insert(site.name);
  }
  return sites;
}

/// `wan` is compared with their `egress`, so the two must leave out the same time. Where another carrier's `wan` keeps
/// that time, so must they, or what it lacks would be hidden.
void add_edges_behind(const std::string& carrier, const config::Network& network, Names& probes) {
  for (const config::Probe& edge : network.probes) {
    if (edge.position != config::Position::edge) continue;
    std::set<std::string> carriers;
    for (const config::ProbeId id : network.site(edge.site)->probes) {
      if (network.probe(id)->position == config::Position::handoff) carriers.insert(network.probe(id)->carrier);
    }
    if (carriers == std::set{carrier}) probes.push_back(edge.name);
  }
}

/// A window takes all the paths of such a site, by whichever carrier they left. Empty if no path can leave by another.
std::set<std::string> sites_served_only_by(const std::string& carrier, const config::Network& network) {
  std::set<std::string> sites;
  bool has_another = false;
  for (const config::Site& site : network.sites) {
    std::array<std::set<std::string>, 2> stages;
    for (const config::ProbeId id : site.probes)
      stages.at(network.probe(id)->position == config::Position::handoff ? 1 : 0).insert(network.probe(id)->carrier);
    const std::set<std::string>& outermost = stages[1].empty() ? stages[0] : stages[1];
    has_another |= outermost.size() > outermost.count(carrier);
    if (outermost == std::set{carrier}) sites.insert(site.name);
  }
  return has_another ? sites : std::set<std::string>();
}

/// Whether the probe had the window's carrier at any time in the window.
bool is_its_probe(const config::Maintenance& window, config::ProbeId id, const config::History& history) {
  return std::ranges::any_of(config::versions_during(history, window.start, window.end), [&](const auto& version) {
    const config::Probe* probe = version.network->probe(id);
    return probe != nullptr && probe->carrier == window.carrier;
  });
}

/// The least time around `time` that the rows still kept can be cut at both ends of.
SlotRange indivisible_around(Second time, const results::Expiry& expired) {
  SlotRange around{time, time};
  for (const Second unit : {minute, hour}) {
    const SlotRange whole{time - time % unit, time - time % unit + unit};
    if (whole.begin != time && (unit == minute ? expired.seconds : expired.minutes).overlaps(whole)) around = whole;
  }
  return around;
}

}  // namespace

Names probes_behind(const std::string& name, const config::Network& network) {
  const config::Probe* handoff = network.probe(config::id_of(name));
  if (handoff == nullptr || handoff->position != config::Position::handoff) return {name};
  Names probes;
  for (const config::ProbeId id : network.site(handoff->site)->probes) {
    if (id != handoff->id && network.probe(id)->position == config::Position::handoff) return {name};
    probes.push_back(network.probe(id)->name);
  }
  return probes;
}

std::vector<config::Maintenance> windows_for(const results::Query& query, const config::Network& network) {
  std::vector<config::Maintenance> windows;
  std::ranges::copy_if(network.maintenance, std::back_inserter(windows), [&](const config::Maintenance& window) {
    // Another carrier's window counts too, on the paths that the two share.
    const bool concerns_it = window.carrier.empty() || query.segment != results::Segment::egress;
    return concerns_it && window.start < query.end && window.end > query.start;
  });
  return windows;
}

std::vector<results::Exclusion> exclusions_of(const ReportRequest& request) {
  std::vector<results::Exclusion> exclusions;
  for (const config::Maintenance& window : request.maintenance) {
    results::Exclusion exclusion{window.start, window.end, window.site, window.carrier};
    std::set<std::string> unnamed;
    bool has_hubs = false;
    for (const config::Version& version : config::versions_during(request.history, window.start, window.end)) {
      for (const config::Probe& probe : version.network->probes) {
        if (!window.carrier.empty() && probe.carrier == window.carrier) exclusion.probes.push_back(probe.name);
      }
      if (window.carrier.empty()) continue;
      has_hubs |=
          std::ranges::any_of(version.network->sites, [](const config::Site& site) { return !site.via.empty(); });
      if (request.query.segment == results::Segment::wan) {
        add_edges_behind(window.carrier, *version.network, exclusion.probes);
        unnamed.merge(sites_served_only_by(window.carrier, *version.network));
      }
      if (request.query.segment == results::Segment::end_to_end)
        unnamed.merge(sites_with_unnamed(window.carrier, *version.network));
    }
    if (unnamed.contains(window.site)) unnamed = {window.site};
    // A path's ends do not show which of its legs a carrier's window takes. hub_windows.h finds those.
    const Names by_ends = has_hubs && request.rules != Rules::of_0_7 ? Names{results::spares_steps} : Names();
    for (const std::string& site : unnamed)
      exclusions.push_back(
          {.start = window.start, .end = window.end, .site = site, .probes = by_ends, .far_site = window.site});
    if (!window.site.empty()) std::ranges::copy(by_ends, std::back_inserter(exclusion.probes));
    exclusions.push_back(std::move(exclusion));
  }
  return exclusions;
}

SlotRange telling_time(const config::Maintenance& window, const results::Query& period) {
  return {std::max<Second>(window.start / hour - 1, 0) * hour,
          std::min(((window.end + hour - 1) / hour + 1) * hour, period.end)};
}

bool may_cross(const config::Maintenance& window, const results::Row& row, const ReportRequest& request,
               std::span<const results::Exclusion> known) {
  const bool spans_sites = row.segment == results::Segment::wan || row.segment == results::Segment::end_to_end;
  if (window.carrier.empty() || row.carrier == window.carrier || !spans_sites ||
      !results::Exclusion{.site = window.site}.covers_path(row.src_site, row.dst_site))
    return false;
  const auto is_its = [&](config::ProbeId id) { return is_its_probe(window, id, request.history); };
  const auto serves_the_far_site = [&](const config::Version& version) {
    const config::Site* far = version.network->site(config::id_of(row.dst_site));
    return far != nullptr && std::ranges::any_of(far->probes, is_its);
  };
  const bool did_cross =
      std::ranges::count(row.other_carriers, window.carrier) > 0 || std::ranges::any_of(row.to, is_its, config::id_of);
  if (!did_cross &&
      std::ranges::none_of(config::versions_during(request.history, window.start, window.end), serves_the_far_site))
    return false;
  const RangeSet left_out = excluded_seconds(known, row);
  const SlotRange telling = telling_time(window, request.query);
  const bool shows_it_all = row.delivered > 0 && telling.begin >= request.query.start && !left_out.overlaps(telling);
  return (did_cross || !shows_it_all) && !left_out.contains(SlotRange{window.start, window.end});
}

std::optional<results::Exclusion> exclusion_for(const config::Maintenance& window, const results::Row& row,
                                                const results::Row* telling, const config::History& history) {
  results::Exclusion exclusion{window.start, window.end, row.src_site, window.carrier, {row.from}, row.dst_site, true};
  if (telling == nullptr || telling->to.empty()) return exclusion;
  const auto by_it = std::ranges::count_if(
      telling->to, [&](config::ProbeId id) { return is_its_probe(window, id, history); }, config::id_of);
  // Rows also name the carriers at a third site on the way, and in an outage all that the path might have crossed.
  const config::Network& network = *config::versions_during(history, window.start, window.end).front().network;
  const Names in_an_outage = match::carriers_of(network, row.segment, row.from, row.dst_site, {}).others;
  const bool is_on_the_way =
      std::ranges::count(telling->other_carriers, window.carrier) > std::ranges::count(in_an_outage, window.carrier);
  if (by_it == 0 && !is_on_the_way) return std::nullopt;
  exclusion.is_in_doubt = by_it < std::ssize(telling->to);
  if (!exclusion.is_in_doubt && row.segment == results::Segment::wan)
    exclusion.probes = probes_behind(row.from, network);
  return exclusion;
}

bool fit_to_kept_rows(std::vector<results::Exclusion>& exclusions, const results::Expiry& expired) {
  bool changed = false;
  for (const results::Exclusion& whole : std::exchange(exclusions, {})) {
    const SlotRange head = indivisible_around(whole.start, expired);
    const SlotRange tail = indivisible_around(whole.end, expired);
    changed |= !head.empty() || !tail.empty();
    const auto add = [&](SlotRange seconds, bool is_in_doubt) {
      if (seconds.begin >= seconds.end) return;
      results::Exclusion& part = exclusions.emplace_back(whole);
      std::tie(part.start, part.end, part.is_in_doubt) = std::tuple(seconds.begin, seconds.end, is_in_doubt);
    };
    add(head, true);
    add({head.end, tail.begin}, whole.is_in_doubt);
    if (tail != head) add(tail, true);
  }
  return changed;
}

}  // namespace sojourn::reports
