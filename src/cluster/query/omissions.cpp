#include "cluster/query/omissions.h"

#include <algorithm>

#include "store/inventory.h"

namespace sojourn::cluster {
namespace {

using results::Omission;

constexpr size_t most_named = 40;

std::string describe_pairs(const NetworkTimeline& timeline, const auto& pairs, std::string_view arrow) {
  std::vector<std::string> names;
  for (const auto& [one, other] : std::span(pairs).first(std::min(pairs.size(), most_named)))
    names.push_back(fmt::format("{} {} {}", timeline.site_name(one), arrow, timeline.site_name(other)));
  if (pairs.size() > most_named) names.push_back(fmt::format("and {} more site pairs", pairs.size() - most_named));
  return fmt::to_string(fmt::join(names, ", "));
}

/// A network may have millions of lanes, so those beyond the list are named by their shards.
std::string describe_lanes(const NetworkTimeline& timeline, std::vector<config::Lane> lanes,
                           const results::Query& query) {
  std::ranges::stable_partition(lanes, results::lane_filter(query));
  if (lanes.empty()) return "sites that have left the network file";
  std::set<unsigned> shards;
  for (size_t index = most_named; index < lanes.size(); ++index) shards.insert(store::shard_of(lanes[index]));
  return describe_pairs(timeline, lanes, "<->") +
         (shards.empty() ? "" : fmt::format(" (in shards {})", fmt::join(shards, ", ")));
}

std::optional<std::vector<Omission::Lane>> named(const NetworkTimeline& timeline, const auto& pairs) {
  std::set<Omission::Lane> lanes;
  for (const auto& [one, other] : pairs) {
    lanes.emplace(std::minmax(timeline.site_name(one), timeline.site_name(other)));
    if (lanes.size() > results::most_omitted_lanes) return std::nullopt;
  }
  return std::vector(lanes.begin(), lanes.end());
}

std::optional<std::vector<Omission::Lane>> those_asked_for(const NetworkTimeline& timeline,
                                                           std::vector<config::Lane> lanes,
                                                           const results::Query& query) {
  // Rows outlast the versions of the network file that had their sites.
  if (!remembers_time_of(timeline, query)) return std::nullopt;
  std::erase_if(lanes, std::not_fn(results::lane_filter(query)));
  return named(timeline, lanes);
}

void name_silence(results::Answer& answer, const NetworkTimeline& timeline, RangeSet results::Silence::*part,
                  Omission::Kind kind, std::string_view why) {
  std::vector<results::SitePair> paths;
  RangeSet seconds;
  for (const auto& [path, silence] : answer.silences) {
    if (!(silence.*part).empty()) paths.push_back(path);
    seconds |= silence.*part;
  }
  if (paths.empty()) return;
  answer.unavailable.push_back({fmt::format("some seconds of {}: {}", describe_pairs(timeline, paths, "->"), why), kind,
                                std::move(seconds), named(timeline, paths)});
}

}  // namespace

std::vector<config::Lane> lanes_of(const NetworkTimeline& timeline, ShardSet shards) {
  std::vector<config::Lane> lanes;
  for (const Shard shard : each(shards))
    std::ranges::transform(timeline.lanes(shard), std::back_inserter(lanes), &LaneLife::lane);
  return lanes;
}

Omission omit_lanes(Omission::Kind kind, const NetworkTimeline& timeline, std::vector<config::Lane> lanes,
                    const results::Query& query) {
  Omission omission{describe_lanes(timeline, lanes, query), kind};
  omission.lanes = those_asked_for(timeline, std::move(lanes), query);
  return omission;
}

void name_silences(results::Answer& answer, const NetworkTimeline& timeline) {
  using enum Omission::Kind;
  name_silence(answer, timeline, &results::Silence::awaited, awaited, "their records have yet to come or be matched");
  name_silence(answer, timeline, &results::Silence::unwatched, unwatched, "no probe of either site was capturing");
}

void name_lanes_of_shards(results::Omissions& omissions, const NetworkTimeline& timeline, const results::Query& query) {
  for (Omission& one : omissions) {
    // A network file can be lost with the results, and then so are the names of their sites.
    if (one.shard && !timeline.height_at_last_loss(*one.shard))
      one.lanes = those_asked_for(timeline, lanes_of(timeline, only(*one.shard)), query);
  }
}

bool remembers_time_of(const NetworkTimeline& timeline, const results::Query& query) {
  // Rolled-up rows are whole, so they may begin up to a step before the window.
  const Era& first = timeline.eras().front();
  return first.version == 1 || query.start - query.step >= first.seconds.end;
}

}  // namespace sojourn::cluster
