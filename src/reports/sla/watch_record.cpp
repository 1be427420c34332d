#include "reports/sla/watch_record.h"

#include <algorithm>
#include <ranges>

#include "reports/file_terms.h"
#include "results/availability/up_seconds.h"

namespace sojourn::reports {
namespace {

/// The flows that rows_for() sums until the watch's first version in the period.
WatchFlows first_definition(const config::History& history, std::span<const FileTerm> terms, const std::string& watch) {
  const auto has_it = [&](const auto& one) {
    return std::ranges::count(one.network->watches, watch, &config::Watch::name) > 0;
  };
  if (const auto first = std::ranges::find_if(terms, has_it); first != terms.end())
    return watches_of(*first->network).at(watch);
  const auto newest = std::find_if(history.rbegin(), history.rend(), has_it);
  return newest == history.rend() ? WatchFlows() : watches_of(*newest->network).at(watch);
}

}  // namespace

std::map<std::string, WatchFlows> watches_of(const config::Network& network) {
  std::map<std::string, WatchFlows> watches;
  for (const config::Watch& one : network.watches) watches[one.name].emplace(one.flows, one.dscp);
  return watches;
}

WatchRecord::WatchRecord(const config::History& history, const std::string& watch, SlotRange period) {
  const std::vector<FileTerm> terms = terms_during(history, period);
  WatchFlows flows = first_definition(history, terms, watch);
  // That is so for a whole path, and in evidence from 0.7.0, which lists no watches.
  if (flows.empty()) {
    recorded_[watch] = period;
    return;
  }
  for (const auto& [network, seconds] : terms) {
    const std::map<std::string, WatchFlows> watches = watches_of(*network);
    auto then = watches.find(watch);
    if (then == watches.end())
      then = std::ranges::find_if(watches, [&](const auto& one) { return one.second == flows; });
    if (then == watches.end()) {
      unrecorded_.add(seconds);
      continue;
    }
    recorded_[then->first].add(seconds);
    flows = then->second;
  }
}

results::WatchTime WatchRecord::time_on(const results::Row& path, const RangeSet& left_out) const {
  if (recorded_.size() == 1 && unrecorded_.empty()) return time_of(path, recorded_.begin()->first);
  // Each name's figures cover the whole period, and only its outages and suspect stretches have dates.
  results::WatchTime joined;
  results::Availability& sum = joined.availability;
  RangeSet down;
  RangeSet suspect;
  uint64_t seconds = 0;
  const auto add = [&](const std::string& name, const RangeSet& its_time) {
    const auto [id, time, stretches] = time_of(path, name);
    uint64_t undated = time.suspect;
    for (results::Episode one : stretches) {
      if (one.suspected) undated -= std::min<uint64_t>(undated, one.end - one.start);
      for (const SlotRange part : RangeSet({one.start, one.end}) & its_time) {
        (one.suspected ? suspect : down).add(part);
        one.start = part.begin;
        one.end = part.end;
        joined.outages.push_back(one);
      }
    }
    seconds = std::max(seconds, time.seconds());
    sum.suspect = std::max(sum.suspect, undated);
    sum.unknown = std::max(sum.unknown, time.unknown);
    sum.unrecorded = time.unrecorded;
    sum.outages += time.outages;
  };
  for (const auto& [name, its_time] : recorded_) add(name, its_time);
  if (!unrecorded_.empty()) add("", unrecorded_);
  sum.unavailable = (down - left_out).size();
  sum.suspect += (suspect - left_out).size();
  sum.outages = std::min<uint64_t>(sum.outages, down.range_count());
  const uint64_t rest = seconds - std::min(seconds, sum.seconds());
  const uint64_t unknown = std::min<uint64_t>(rest, (unrecorded_ - left_out - down - suspect).size());
  sum.unknown += unknown;
  sum.available = rest - unknown;
  return joined;
}

uint64_t WatchRecord::silent_on(const results::Row& path, const RangeSet& left_out) const {
  uint64_t silent = time_on(path, left_out).availability.available;
  for (const auto& [name, its_time] : recorded_) silent -= std::min(silent, up_seconds_of(path, name).value_or(silent));
  return silent;
}

}  // namespace sojourn::reports
