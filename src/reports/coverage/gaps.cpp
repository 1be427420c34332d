#include "reports/coverage/gaps.h"

#include <algorithm>
#include <boost/json.hpp>

#include "results/omission_json.h"

namespace sojourn::reports {
namespace {

using results::Fullness;

/// The latest end of a period that is final everywhere, but for the lanes that the status lists as held up.
Second finished_end(const Overview& overview) {
  const cluster::Status& status = overview.status;
  const Second judged = status.now / 1s - std::chrono::ceil<std::chrono::seconds>(overview.network->loss_wait) / 1s - 1;
  return status.holdups.empty() ? std::min(judged, status.oldest_unfinished.value_or(judged)) : judged - 2;
}

Second end_of_reports(const cluster::ProbeView& probe, const cluster::Status& status) {
  return probe.reported_through ? second_of(*probe.reported_through) : status.newest_final.value_or(-1) + 1;
}

void add_holdups(std::vector<Gap>& gaps, const cluster::Status& status, const results::Query& query) {
  std::map<std::pair<Second, std::string>, std::set<results::Omission::Lane>> lanes;
  for (const cluster::Holdup& holdup : status.holdups) {
    if (!lane_filter(query)(config::Lane::between(config::id_of(holdup.site), config::id_of(holdup.other_site))))
      continue;
    lanes[{holdup.since, holdup.waiting_for.empty() ? holdup.why : waiting_for(holdup.waiting_for)}].emplace(
        std::minmax(holdup.site, holdup.other_site));
  }
  for (const auto& [cause, held] : lanes)
    gaps.push_back(
        {Fullness::not_yet, cause.second, SlotRange{cause.first, last_second}, std::vector(held.begin(), held.end())});
  if (status.unlisted_holdups > 0)
    gaps.push_back(
        {Fullness::not_yet, "many paths are held up", SlotRange{status.oldest_unfinished.value_or(0), last_second}});
}

/// Where the probes of both sites have stopped, nothing is open, so the status lists no holdup.
void add_stopped_probes(std::vector<Gap>& gaps, const Overview& overview, const results::Query& query) {
  const cluster::Status& status = overview.status;
  const Second finished = finished_end(overview);
  for (const cluster::ProbeView& probe : status.probes) {
    const Second through = end_of_reports(probe, status);
    const bool is_elsewhere =
        query.src_site && query.dst_site && probe.site != query.src_site && probe.site != query.dst_site;
    if (through >= finished || is_elsewhere) continue;
    gaps.push_back({.fullness = probe.retired ? Fullness::not_known : Fullness::not_yet,
                    .why = probe.retired ? probe.name + " is retired" : waiting_for({&probe.name, 1}),
                    .seconds = SlotRange{through, last_second},
                    .site = probe.site,
                    .stopped_probe = probe.name});
  }
}

}  // namespace

bool Gap::touches(const std::string& src, const std::string& dst) const {
  return (site.empty() || site == src || site == dst) && (src_site.empty() || src_site == src) &&
         (dst_site.empty() || dst_site == dst) &&
         (!lanes || std::ranges::binary_search(*lanes, results::Omission::Lane(std::minmax(src, dst))));
}

Unreported unreported_in(const cluster::Status& status) {
  Unreported unreported;
  const Second present = status.now / 1s + 1;
  for (const cluster::ProbeView& probe : status.probes)
    unreported[probe.name] = SlotRange{probe.reported_through ? second_of(*probe.reported_through) : 0, present};
  // A probe sends its live seconds first, so one that has reported the newest may still owe older ones.
  for (const cluster::Holdup& holdup : status.holdups) {
    for (const std::string& probe : holdup.waiting_for) unreported[probe].add({holdup.since, present});
  }
  return unreported;
}

RangeSet unreported_by(const Unreported& all, const std::string& probe, SlotRange period) {
  const auto found = all.find(probe);
  const RangeSet seconds = found == all.end() ? RangeSet(period) : found->second & period;
  return seconds.empty() ? SlotRange{period.end - 1, period.end} : seconds;
}

std::vector<Gap> gaps_in_the_cluster(const Overview& overview, const results::Query& query) {
  std::vector<Gap> gaps;
  add_holdups(gaps, overview.status, query);
  add_stopped_probes(gaps, overview, query);
  // The newest second or two of a long period do not make all of it doubtful.
  gaps.push_back({Fullness::not_yet, "not final", SlotRange{finished_end(overview) + 2, last_second}});
  for (Gap& gap : gaps) gap.seconds &= SlotRange{query.start, query.end};
  std::erase_if(gaps, [](const Gap& gap) { return gap.seconds.empty(); });
  return gaps;
}

Gap gap_of(const results::Omission& omission, SlotRange period) {
  using enum results::Omission::Kind;
  Gap gap{Fullness::not_known, "the answer does not cover everything", omission.seconds.value_or(period) & period,
          omission.lanes};
  if (results::has_any({&omission, 1}, {provisional, awaited})) gap.fullness = Fullness::not_yet;
  if (omission.kind == provisional) gap.why = "not final";
  if (omission.kind == awaited) gap.why = "some records have yet to come";
  if (omission.kind == unwatched) gap.why = "no probe was capturing for some of this time";
  return gap;
}

std::string waiting_for(std::span<const std::string> probes) {
  constexpr size_t most_named = 4;
  const size_t named = std::min(probes.size(), most_named);
  return fmt::format("waiting for {}{}", fmt::join(probes.first(named), ", "),
                     named < probes.size() ? fmt::format(" and {} more", probes.size() - named) : "");
}

boost::json::array gaps_json(std::span<const Gap> gaps) {
  boost::json::array entries;
  for (const Gap& gap : gaps) {
    boost::json::object entry{{"state", name_of(gap.fullness)}, {"why", gap.why}};
    results::write_lanes_and_times(entry, {.seconds = gap.seconds, .lanes = gap.lanes});
    for (const auto& [name, value] : {std::pair("site", gap.site),
                                      {"src_site", gap.src_site},
                                      {"dst_site", gap.dst_site},
                                      {"segment", gap.segment ? results::name_of(*gap.segment) : ""},
                                      {"from", gap.from}}) {
      if (!value.empty()) entry[name] = value;
    }
    entries.emplace_back(std::move(entry));
  }
  return entries;
}

}  // namespace sojourn::reports
