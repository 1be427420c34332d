// A carrier that fails at one site troubles every path to and from it. The strongest episode therefore gathers those
// of the same time, segment and carriers that share one of its sites, and gives the incident its times, since a busy
// path shows them best.
//
// The path that lost the most, or has the most samples, gives an incident its times, unless another was down for
// longer. Paths with no site in common make one incident if they join three pairs of sites or more, and are alike in
// times and loss. Loss takes in no outage that it could not explain.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "config/history.h"
#include "config/routes.h"
#include "reports/incidents/explained.h"
#include "reports/incidents/incident.h"
#include "reports/incidents/likeness.h"
#include "reports/incidents/path_hits.h"
#include "reports/incidents/probe_incidents.h"
#include "reports/incidents/settling.h"
#include "reports/incidents/spates.h"
#include "reports/leg_sites.h"
#include "results/episodes/find.h"

namespace sojourn::reports {
namespace {

using results::Episode;
using results::Row;
using results::Segment;

bool is_elsewhere(const Item& item, const Row& seed) {
  return !item.touches(seed.src_site) && !item.touches(seed.dst_site);
}

/// Whether a path that crosses the seed's one carrier, and others, was down for the very same time at one of its sites.
/// Two carriers' loss may well overlap, but their outages do not begin and end together by chance.
bool went_down_with(const Item& seed, const Item& item) {
  const Episode& cause = *seed.episode;
  const Episode& own = *item.episode;
  const auto is_proven = [](const Episode& one) { return one.trouble == Trouble::outage && !one.suspected; };
  return is_proven(cause) && is_proven(own) && seed.row->other_carriers.empty() && !seed.row->carrier.empty() &&
         std::abs(own.start - cause.start) <= slack && std::abs(own.end - cause.end) <= slack &&
         !is_elsewhere(item, *seed.row) && std::ranges::count(item.carriers(), seed.row->carrier) > 0;
}

/// Whether one of `outages` shows that another carrier of the item's was down meanwhile, at one of its sites.
bool may_be_anothers(const Item& seed, const Item& item, const Items& outages) {
  return std::ranges::any_of(outages, [&](const Item* other) {
    if (!overlap(*other->episode, *item.episode) || other->row->segment != item.row->segment ||
        is_elsewhere(*other, *item.row))
      return false;
    const std::vector<std::string_view> theirs = other->carriers();
    return std::ranges::count(theirs, seed.row->carrier) == 0 &&
           std::ranges::find_first_of(theirs, item.carriers()) != theirs.end();
  });
}

bool could_share_a_cause(const Item& seed, const Item& item, const Items& outages) {
  const Episode& own = *item.episode;
  const Second inside = std::min(own.end, std::max(seed.episode->end, seed.quiet_until()) + slack) -
                        std::max(own.start, seed.episode->start - slack);
  if (item.is_faint() && seed.episode->trouble != Trouble::loss) return false;
  // Through traffic can go round by another hub, while the hub's own paths stay down.
  const bool outlasts_a_leg = seed.on_path != nullptr && seed.episode->trouble == Trouble::outage &&
                              own.trouble == Trouble::outage && std::abs(own.start - seed.episode->start) <= slack;
  // Stray losses can stretch a thin path's part in an outage. A path that delivered most of its samples had none.
  const bool was_up =
      seed.episode->trouble == Trouble::outage &&
      static_cast<double>(own.sent) * share_of_time_in(own, *seed.episode) > 2.0 * static_cast<double>(own.lost);
  return !item.taken && item.is_delay() == seed.is_delay() && item.row->segment == seed.row->segment &&
         (2 * inside >= own.end - own.start || (inside > 0 && is_vague(own) && !was_up) || outlasts_a_leg) &&
         (item.has_the_carriers_of(seed) || (went_down_with(seed, item) && !may_be_anothers(seed, item, outages)));
}

/// Whether they begin and end together, and lose about the same share. Two causes seldom do.
bool are_alike(const Item& one, const Item& other) {
  const Episode& a = *one.episode;
  const Episode& b = *other.episode;
  const auto [first_start, last_start] = std::minmax(a.start, b.start);
  const auto [first_end, last_end] =
      std::minmax({std::max(a.end, one.quiet_until()), std::max(b.end, other.quiet_until())});
  const auto [least, most] = std::minmax({share_lost(a), share_lost(b)});
  return 2 * (first_end - last_start + slack) >= last_end - first_start && most <= widest_ratio * least;
}

/// How many pairs of sites have such items, and the most of those pairs that share one site.
std::pair<size_t, size_t> count_lanes(const Items& items, const auto& wanted) {
  std::set<std::pair<std::string_view, std::string_view>> lanes;
  for (const Item* item : items) {
    if (wanted(*item)) lanes.insert(std::minmax(item->row->src_site, item->row->dst_site));
  }
  size_t most = 0;
  for (std::map<std::string_view, size_t> at; const auto& [one, other] : lanes)
    most = std::max({most, ++at[one], ++at[other]});
  return {lanes.size(), most};
}

ptrdiff_t count_at(const std::string& site, const Items& items) {
  return std::ranges::count_if(items, [&](const Item* item) { return item->touches(site); });
}

/// Whether a path that had these `bursts` is so busy that it would have shown far more of `loss`, had it shared that.
bool would_have_shown_more_of(const Episode& loss, const Episode& bursts) {
  constexpr double plain_losses_a_second = 3;
  const auto seconds = static_cast<double>(bursts.end - bursts.start);
  const double due_each_second = share_lost(loss) * static_cast<double>(bursts.sent) / seconds;
  return static_cast<double>(loss.end - loss.start) > widest_ratio * (seconds + 2 * slack) &&
         due_each_second > plain_losses_a_second;
}

/// Whether a burst may be all that stood out of a longer loss.
bool may_be_a_glimpse_of(const Episode& loss, const Episode& burst) {
  return loss.trouble == Trouble::loss && burst.lost <= most_vague_losses && !would_have_shown_more_of(loss, burst);
}

/// A busy path that was clean for most of a long loss did not share it, so its bursts are incidents of their own. One
/// that lost a much smaller share may have, since only the worst of that stands out.
void drop_bursts_of_clean_paths(const Item& seed, Items& items) {
  const Episode& loss = *seed.episode;
  if (loss.trouble != Trouble::loss) return;
  std::map<const Row*, Episode> sums;  // As if each path's came one after another from second 0.
  for (const Item* item : items) {
    Episode& sum = sums[item->row];
    sum.end += item->episode->end - item->episode->start;
    sum.sent += item->episode->sent;
    sum.lost += item->episode->lost;
  }
  std::erase_if(items, [&](const Item* item) {
    const Episode& all = sums.at(item->row);
    return !item->is_faint() && would_have_shown_more_of(loss, all) &&
           widest_ratio * share_lost(all) >= share_lost(loss);
  });
}

/// Those that are like the seed, or may be the parts of its loss that stood out on thin paths. Such parts come at times
/// of their own, and not together at one site.
Items signs_of(const Item& seed, const Items& items) {
  std::map<std::string_view, Items> by_site;
  for (Item* item : items) {
    by_site[item->row->src_site].push_back(item);
    by_site[item->row->dst_site].push_back(item);
  }
  const auto is_a_sign = [&](const Item* item) {
    const auto is_together_at = [&](const std::string& site) {
      const Items& all = by_site.at(site);
      const auto alike = std::ranges::count_if(all, [&](const Item* other) { return are_alike(*item, *other); });
      return alike > std::ptrdiff_t{least_paths_elsewhere} && 3 * alike >= std::ssize(all);
    };
    return are_alike(seed, *item) || (may_be_a_glimpse_of(*seed.episode, *item->episode) &&
                                      !is_together_at(item->row->src_site) && !is_together_at(item->row->dst_site));
  };
  Items signs;
  std::ranges::copy_if(items, std::back_inserter(signs), is_a_sign);
  return signs;
}

/// On thin paths only a few show it, but those at the same time. Where it lasts, many show parts of it.
bool is_all_over(const Item& seed, const Items& items) {
  const auto [alike, at_one_site] = count_lanes(items, [&](const Item& item) { return are_alike(seed, item); });
  // Only loss can hide on the paths between.
  const bool may_be_joined = at_one_site > 1 || seed.episode->trouble == Trouble::loss;
  if (alike >= least_paths_elsewhere && 3 * at_one_site <= 2 * alike && may_be_joined) return true;
  const Row& row = *seed.row;
  std::set<const Row*> elsewhere;
  const Items signs = signs_of(seed, items);
  for (const Item* item : signs) {
    if (is_elsewhere(*item, row)) elsewhere.insert(item->row);
  }
  const auto [fewer, more] = std::minmax({count_at(row.src_site, signs), count_at(row.dst_site, signs)});
  const auto [lanes, at_a_third_site] = count_lanes(signs, [&](const Item& item) { return is_elsewhere(item, row); });
  return !row.carrier.empty() && elsewhere.size() >= least_paths_elsewhere && 2 * std::ssize(elsewhere) > more &&
         fewer > 2 && at_a_third_site < lanes;
}

/// A third site's trouble also hits its paths to the seed's sites.
void drop_a_third_sites(const Item& seed, Items& items) {
  Items elsewhere;
  std::ranges::copy_if(items, std::back_inserter(elsewhere),
                       [&](Item* item) { return is_elsewhere(*item, *seed.row); });
  std::erase_if(items, [&](const Item* item) {
    const auto is_its_fellow = [&](const Item* other) {
      return !is_elsewhere(*other, *item->row) && are_alike(*item, *other);
    };
    return !are_alike(seed, *item) && !is_elsewhere(*item, *seed.row) && std::ranges::any_of(elsewhere, is_its_fellow);
  });
}

/// Keeps those that share the seed's likelier site, and returns it. Empty if the trouble is the whole carrier's.
std::string narrow_to_a_site(const Item& seed, Items& items) {
  const Row& row = *seed.row;
  if (results::is_inside_a_site(row.segment) || row.segment == Segment::transit) {
    const auto site = row.segment == Segment::egress ? &Row::src_site : &Row::dst_site;
    std::erase_if(items, [&](const Item* item) { return item->row->*site != row.*site; });
    return row.*site;
  }
  if (is_all_over(seed, items)) return "";
  drop_a_third_sites(seed, items);
  const std::string& site =
      count_at(row.src_site, items) >= count_at(row.dst_site, items) ? row.src_site : row.dst_site;
  std::erase_if(items, [&](const Item* item) { return !item->touches(site); });
  const bool one_lane = std::ranges::all_of(
      items, [&](const Item* item) { return item->touches(row.src_site) && item->touches(row.dst_site); });
  return one_lane ? "" : site;
}

/// Senders may back off until long after an outage has ended, so the first to get through again tells its end.
void set_times_of_an_outage(Incident& incident, const Items& items) {
  std::optional<Second> resumed;
  for (const Item* item : items) {
    const Episode& own = *item->episode;
    if (own.trouble != Trouble::outage || own.suspected != incident.suspected) continue;
    incident.end = std::max(incident.end, own.end);
    if (own.lost > most_vague_losses && own.start < incident.start - slack) incident.start = own.start;
  }
  for (const Item* item : items) {
    const Second until = item->quiet_until();
    if (until >= incident.end) resumed = std::min(resumed.value_or(until), until);
  }
  incident.end = resumed.value_or(incident.end);
}

/// `time` replaces the seed's.
Incident incident_of(const Item& seed, Items items, std::optional<SlotRange> time = {}) {
  const Episode& episode = *seed.episode;
  Incident incident{
      .kind = episode.trouble, .start = episode.start, .end = episode.end, .segment = seed.path().segment};
  incident.suspected = episode.suspected && !seed.is_faint();
  incident.site = narrow_to_a_site(seed, items);
  incident.suspected |= std::ranges::all_of(items, &Item::may_repeat_its_parts);
  incident.other_carriers = seed.row->other_carriers;
  if (incident.other_carriers.empty()) {
    incident.carrier = seed.row->carrier;
  } else {
    incident.other_carriers.insert(incident.other_carriers.begin(), seed.row->carrier);
  }
  if (incident.kind == Trouble::outage) set_times_of_an_outage(incident, items);
  if (time) std::tie(incident.start, incident.end) = std::pair(time->begin, time->end);
  incident.is_timed_end_to_end.value = seed.is_timed_end_to_end;
  if (seed.is_delay()) {
    incident.added_delay_ms = static_cast<double>(episode.added_us) / 1000;
  } else if (episode.loss_share) {
    incident.loss_percent = 100 * *episode.loss_share;
  }
  add_paths(incident, std::move(items));
  return incident;
}

/// `items` are in order of their start.
void add_path_incidents(const Items& items, std::vector<Incident>& incidents) {
  Items seeds = items;
  std::ranges::stable_sort(seeds, is_stronger);
  Items outages;
  std::ranges::copy_if(items, std::back_inserter(outages),
                       [](const Item* item) { return item->episode->trouble == Trouble::outage; });
  for (const Item* seed : seeds) {
    if (seed->taken || seed->is_faint()) continue;
    const Second end = std::max(seed->episode->end, seed->quiet_until()) + slack;
    const Second earliest = 2 * (seed->episode->start - slack) - end - results::longest_stretching;
    Items fellows;
    auto next = std::ranges::lower_bound(items, earliest, {}, [](const Item* item) { return item->episode->start; });
    for (; next != items.end() && (*next)->episode->start < end; ++next) {
      if (could_share_a_cause(*seed, **next, outages)) fellows.push_back(*next);
    }
    std::erase_if(fellows, [&, paths = fellows.size()](const Item* item) {
      return item->episode->trouble == Trouble::outage && seed->episode->trouble == Trouble::loss &&
             !results::could_explain(*seed->episode, *item->episode, paths);
    });
    drop_bursts_of_clean_paths(*seed, fellows);
    incidents.push_back(incident_of(*seed, std::move(fellows)));
  }
}

/// Each spate that no incident accounts for is one, with those that fell on other sites at the same time.
void add_spate_incidents(Items faint, std::vector<Incident>& incidents) {
  const auto is_accounted_for = [&](const Item* item) { return item->taken || is_explained(*item, incidents); };
  // Only a spate's few are looked up, so the rest still show how many are usual.
  std::set<const Item*> accounted;
  for (const Spate& spate : find_spates(faint))
    std::ranges::copy_if(spate.items, std::inserter(accounted, accounted.end()), is_accounted_for);
  std::erase_if(faint, [&](const Item* item) { return accounted.contains(item); });
  const std::vector<Spate> spates = find_spates(faint);
  for (const Spate& spate : spates) {
    if (2 * std::ranges::count_if(spate.items, is_accounted_for) >= std::ssize(spate.items)) continue;
    Items own;
    std::ranges::remove_copy_if(spate.items, std::back_inserter(own), is_accounted_for);
    const Item& seed = **std::ranges::min_element(own, is_stronger);
    for (const Spate& other : spates) {
      const Row& row = *other.items.front()->row;
      if (overlap(spate, other) && row.segment == seed.row->segment && other.items.front()->has_the_carriers_of(seed))
        std::ranges::remove_copy_if(other.items, std::back_inserter(own), &Item::taken);
    }
    std::ranges::sort(own);
    own.erase(std::ranges::unique(own).begin(), own.end());
    incidents.push_back(incident_of(seed, std::move(own), SlotRange{spate.start, spate.end}));
  }
}

/// `items` are in order of their start. A suspected burst counts only as part of a spate.
void add_segments_incidents(Items items, std::vector<Incident>& incidents) {
  Items faint;
  std::ranges::copy_if(items, std::back_inserter(faint), &Item::is_faint);
  std::set<const Item*> in_spates;
  for (const Spate& spate : find_spates(faint)) in_spates.insert(spate.items.begin(), spate.items.end());
  std::erase_if(items, [&](const Item* item) { return item->is_faint() && !in_spates.contains(item); });
  add_path_incidents(items, incidents);
  add_spate_incidents(std::move(faint), incidents);
}

/// Whether it is of `wan`, on a path that then had legs.
bool has_legs(const Item& item, const config::History& history) {
  const Row& row = item.path();
  if (row.segment != Segment::wan || !row.carrier.empty()) return false;
  const config::Network& network = network_at(item.episode->start, history);
  return config::has_legs(network, config::Lane::between(config::id_of(row.src_site), config::id_of(row.dst_site)));
}

/// `wan` repeats what its legs and transits show, and answers only for the rest, as while a hub's tap is blind.
bool shows_in_a_step(const Item& item, const Items& steps) {
  Items alike;
  std::ranges::copy_if(steps, std::back_inserter(alike), [&](const Item* step) {
    return step->is_delay() == item.is_delay() && overlap(*step->episode, *item.episode);
  });
  return item.is_delay() || item.is_faint() ? !alike.empty() : is_explained(item, {}, alike);
}

/// `wan` can lose packets that no step is sure to have lost. If a hub on its way was dropping as many at the very same
/// time, the path is noted in that incident. One on a carrier takes in no such path, which may not have crossed it.
bool note_at_its_hub(const Item& item, std::span<Incident> incidents, const config::History& history) {
  if (item.is_delay() || item.is_faint()) return false;
  const Row& row = *item.row;
  const auto hubs =
      config::sites_on_the_way(network_at(item.episode->start, history),
                               config::Lane::between(config::id_of(row.src_site), config::id_of(row.dst_site)));
  const auto host = std::ranges::find_if(incidents, [&](const Incident& incident) {
    const Episode cause = incident.as_an_episode();
    return incident.segment == Segment::transit && incident.kind != Trouble::delay &&
           std::ranges::count(hubs, config::id_of(incident.site)) > 0 &&
           (is_vague(*item.episode) ? is_mostly_in(*item.episode, time_of(cause)) &&
                                          share_lost(*item.episode) <= widest_ratio * share_lost(cause)
                                    : are_alike({&row, &cause}, item));
  });
  if (host == incidents.end()) return false;
  if (!lists_its_sites(host->end_to_end_paths, row) && !lists_its_sites(host->paths, row))
    host->end_to_end_paths.push_back({row.src_site, row.dst_site, row.from});
  return true;
}

/// `items` are all of whole paths, or all of one watch, in order of their start.
std::vector<Incident> incidents_on_paths(const Items& items, std::span<const Row> rows,
                                         const config::History& history) {
  Items in_parts;
  Items with_legs;  // Of `wan`.
  std::map<std::array<std::string_view, 2>, Items> in_steps;
  Items end_to_end;
  std::map<std::array<std::string_view, 2>, Items> lossy;
  std::map<std::array<std::string_view, 2>, Items> at_edges;
  for (Item* item : items) {
    const bool is_end_to_end = item->row->segment == Segment::end_to_end;
    (is_end_to_end ? end_to_end : has_legs(*item, history) ? with_legs : in_parts).push_back(item);
    const std::array<std::string_view, 2> path{item->path().src_site, item->path().dst_site};
    if (item->on_path != nullptr) in_steps[path].push_back(item);
    if (!item->is_delay()) (is_end_to_end ? at_edges : lossy)[path].push_back(item);
  }
  std::map<std::array<std::string_view, 2>, uint64_t> tunnelled;  // By edge probe and far site.
  for (const Row& row : rows) {
    if (row.segment == Segment::egress) tunnelled[{row.from, row.dst_site}] = row.extras.unseen;
  }
  for (const Item* item : end_to_end) complete_egress_outage(*item, lossy[{item->row->src_site, item->row->dst_site}]);
  std::ranges::stable_sort(in_parts, {}, [](const Item* item) { return item->episode->start; });
  std::vector<Incident> incidents;
  add_segments_incidents(in_parts, incidents);
  std::erase_if(with_legs, [&](Item* item) {
    return item->taken = shows_in_a_step(*item, in_steps[{item->row->src_site, item->row->dst_site}]) ||
                         note_at_its_hub(*item, incidents, history);
  });
  add_segments_incidents(std::move(with_legs), incidents);
  const auto is_repeated = [&](const Item& item) {
    const Row& row = *item.row;
    const Items& parts = lossy[{row.src_site, row.dst_site}];
    if (!item.is_faint())
      return is_explained(item, incidents, parts, at_edges[{row.src_site, row.dst_site}],
                          tunnelled[{row.from, row.dst_site}]);
    return std::ranges::any_of(parts, [&](const Item* part) {
      return part->episode->start < item.episode->end && item.episode->start < part->episode->end;
    });
  };
  Items unexplained;
  for (Item* item : end_to_end) {
    if (!is_repeated(*item)) {
      unexplained.push_back(item);
    } else if (may_exceed_its_parts(*item, lossy[{item->row->src_site, item->row->dst_site}])) {
      unexplained.emplace_back(item)->may_repeat_its_parts = true;
    } else if (!item->is_faint()) {
      note_its_path(*item, incidents);
    }
  }
  add_segments_incidents(std::move(unexplained), incidents);
  return incidents;
}

/// Where one of two carriers fails, `end_to_end` has an outage only for the watches that it carried.
bool repeats_an_outage_of_its_path(const Item& item, std::span<const Incident> incidents) {
  if (item.row->segment != Segment::end_to_end) return false;
  RangeSet down;
  for (const Incident& incident : incidents) {
    if (incident.kind == Trouble::outage && !incident.suspected && incident.watch.empty() &&
        overlap(incident, *item.episode) && lists_its_sites(incident.paths, *item.row))
      down |= time_of(incident);
  }
  return !down.empty() && down.contains(SlotRange{item.episode->start, item.episode->end});
}

std::string name_of_watch(uint32_t id, const config::History& history) {
  for (const config::Version& version : history) {
    for (const config::Watch& watch : version.network->watches) {
      if (config::id_of(watch.name) == id) return watch.name;
    }
  }
  return "(removed)";
}

/// By the row of a leg or transit, and its two sites.
using StepRows = std::map<std::tuple<const Row*, std::string, std::string>, Row>;

/// A leg is grouped like the `wan` between its own two sites, whose own traffic shares its fate.
Row as_a_path_of_its_own(const Row& step, const LegSites& sites) {
  return {.src_site = sites.near,
          .dst_site = fmt::to_string(fmt::join(sites.far, " or ")),
          .segment = step.segment == Segment::leg ? Segment::wan : step.segment,
          .from = step.from,
          .active_seconds = step.active_seconds,
          .carrier = step.carrier,
          .other_carriers = step.other_carriers};
}

/// Of the sites to which a leg may have led, those at which its carriers had the same trouble on other paths, if any.
LegSites narrowed_by(std::span<const Item> placed, const Item& leg, LegSites sites) {
  std::set<std::string> troubled;
  for (const Item& other : placed) {
    if (other.episode->trouble != leg.episode->trouble || other.row->segment != Segment::wan ||
        !overlap(*other.episode, *leg.episode) || !other.has_the_carriers_of(leg))
      continue;
    std::ranges::copy_if(sites.far, std::inserter(troubled, troubled.end()),
                         [&](const std::string& site) { return other.touches(site) && other.touches(sites.near); });
  }
  if (!troubled.empty()) sites.far = std::move(troubled);
  return sites;
}

/// One for each episode. `steps` keeps the rows that stand for legs and transits.
std::vector<Item> items_of(std::span<const Row> rows, const config::History& history, StepRows& steps) {
  std::vector<Item> items;
  const auto add_step = [&](const Item& step, const LegSites& sites) {
    Row own = as_a_path_of_its_own(*step.row, sites);
    const std::tuple key(step.row, own.src_site, own.dst_site);
    items.push_back({&steps.try_emplace(key, std::move(own)).first->second, step.episode, false, step.row});
  };
  std::vector<std::pair<Item, LegSites>> unplaced;
  for (const Row& row : rows) {
    for (const Episode& episode : row.episodes) {
      if (!match::is_part_of_wan(row.segment) || episode.trouble > Trouble::delay) {
        items.push_back({&row, &episode});
      } else if (LegSites sites = sites_of_step(row, network_at(episode.start, history)); sites.far.size() == 1) {
        add_step({&row, &episode}, sites);
      } else {
        unplaced.emplace_back(Item{&row, &episode}, std::move(sites));
      }
    }
  }
  const size_t placed = items.size();
  for (const auto& [leg, sites] : unplaced) add_step(leg, narrowed_by(std::span(items).first(placed), leg, sites));
  return items;
}

}  // namespace

std::vector<Incident> group_incidents(std::span<const Row> rows, const config::History& history) {
  StepRows steps;
  std::vector<Item> all = items_of(rows, history, steps);
  std::ranges::stable_sort(all, {}, [](const Item& item) { return item.episode->start; });
  const auto those = [&](const auto& wanted) {
    Items items;
    for (Item& item : all) {
      if (wanted(item)) items.push_back(&item);
    }
    return items;
  };
  std::map<uint32_t, Items> by_watch;
  for (Item* item : those([](const Item& one) { return one.episode->trouble <= Trouble::delay; }))
    by_watch[item->episode->watch].push_back(item);
  std::vector<Incident> incidents;
  for (auto& [watch, items] : by_watch) {
    // Whole paths come first.
    std::erase_if(items, [&](const Item* item) { return repeats_an_outage_of_its_path(*item, incidents); });
    for (Incident& incident : incidents_on_paths(items, rows, history))
      incidents.emplace_back(std::move(incident)).watch = watch == 0 ? "" : name_of_watch(watch, history);
  }
  for (Incident& incident : incidents) {
    // Legs that may have led to any of several sites share none of them.
    const bool is_a_legs_end = incident.paths.front().step && incident.site == incident.paths.front().far_site();
    if (is_a_legs_end && incident.site != incident.paths.front().dst_site &&
        network_at(incident.start, history).site(config::id_of(incident.site)) == nullptr)
      incident.site.clear();
  }
  add_blind_tap_incidents(those([](const Item& item) { return item.episode->trouble == Trouble::blind_tap; }), history,
                          incidents);
  add_bad_clock_incidents(those([](const Item& item) { return item.episode->trouble == Trouble::bad_clock; }), history,
                          incidents);
  note_what_they_rest_on(rows, incidents);
  std::ranges::stable_sort(incidents, std::greater(), &Incident::start);
  return incidents;
}

}  // namespace sojourn::reports
