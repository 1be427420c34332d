#include "cluster/charter/final_lanes.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

namespace sojourn::cluster {
namespace {

/// A site's life, its near seconds and its final seconds.
using SiteSeconds = std::array<RangeSet, 3>;

struct HashOfSeconds {
  size_t operator()(const SiteSeconds& all) const {
    size_t hash = 0;
    for (const RangeSet& seconds : all) boost::hash_combine(hash, std::pair(seconds.hull().begin, seconds.hull().end));
    return hash;
  }
};

/// By place: a number that sites share if they have the same seconds.
std::vector<uint32_t> kinds_of_sites(std::span<const ShardSite> sites, const store::FinalRanges& final,
                                     const std::function<const RangeSet&(config::SiteId)>& near) {
  boost::unordered_flat_map<SiteSeconds, uint32_t, HashOfSeconds> numbers;
  std::vector<uint32_t> kinds;
  kinds.reserve(sites.size());
  for (const ShardSite& site : sites) {
    const SiteSeconds seconds{site.seconds, near(site.id), final.of_site(site.id)};
    kinds.push_back(numbers.try_emplace(seconds, numbers.size()).first->second);
  }
  return kinds;
}

}  // namespace

void move_to_sites(const NetworkTimeline& timeline, Shard shard, store::FinalRanges& final) {
  const RangeSet span = final.gained_since({});
  RangeSet left;
  for (const ShardSite& site : timeline.sites_in(shard)) {
    const RangeSet lacking = site.lanes.empty() ? RangeSet() : (span & site.seconds) - final.of_site(site.id);
    RangeSet in_all = lacking;
    RangeSet in_some;
    for (auto index = site.lanes.begin(); index != site.lanes.end() && !in_all.empty(); ++index) {
      const auto& [lane, life] = timeline.lanes(shard)[*index];
      in_all -= life - final.seconds(lane);
      in_some |= life;
    }
    in_all &= in_some;
    if (!in_all.empty()) final.add_to_site(shard, site.id, in_all);
    left |= lacking - in_all;
  }
  for (auto& [fingerprint, seconds] : final.fingerprints) seconds &= left;
  std::erase_if(final.fingerprints, [](const auto& entry) { return entry.second.empty(); });
  final.shorten();
}

std::vector<LaneLife> lanes_open_in(const NetworkTimeline& timeline, Shard shard, const store::FinalRanges& final,
                                    const RangeSet& seconds) {
  std::vector<bool> is_open(timeline.lanes(shard).size());
  for (const config::Lane lane : final.listed()) {
    if ((final.withheld(lane) & seconds).empty()) continue;
    if (const auto index = timeline.index_of(shard, lane)) is_open[*index] = true;
  }
  for (const ShardSite& site : timeline.sites_in(shard)) {
    if (((seconds & site.seconds) - final.of_site(site.id)).empty()) continue;
    for (const uint32_t index : site.lanes) is_open[index] = true;
  }
  std::vector<LaneLife> lanes;
  for (size_t index = 0; index < is_open.size(); ++index) {
    if (is_open[index]) lanes.push_back(timeline.lanes(shard)[index]);
  }
  return lanes;
}

OpenSeconds open_seconds(const NetworkTimeline& timeline, Shard shard, const store::FinalRanges& final,
                         const std::function<const RangeSet&(config::SiteId)>& near) {
  const std::span<const ShardSite> sites = timeline.sites_in(shard);
  const std::span<const LaneEnds> all_ends = timeline.ends(shard);
  const std::vector<uint32_t> site_kinds = kinds_of_sites(sites, final, near);
  std::vector<bool> is_listed(all_ends.size());
  for (const config::Lane lane : final.listed()) {
    if (const auto index = timeline.index_of(shard, lane)) is_listed[*index] = true;
  }
  OpenSeconds open;
  std::vector<RangeSet> by_end(sites.size());
  std::vector<size_t> last_included(sites.size(), SIZE_MAX);
  boost::unordered_flat_map<uint64_t, size_t> kinds;  // By their ends' kinds. A listed lane is of its own.
  uint64_t last_key = UINT64_MAX;
  size_t kind = 0;
  for (size_t index = 0; index < all_ends.size(); ++index) {
    const LaneEnds ends = all_ends[index];
    const uint64_t key = is_listed[index] ? (index + 1) << 32 : site_kinds[ends[0]] << 16 | site_kinds[ends[1]];
    if (std::exchange(last_key, key) != key) kind = kinds.try_emplace(key, kinds.size()).first->second;
    if (kind == open.by_kind.size()) {
      const LaneLife& life = timeline.lanes(shard)[index];
      open.any |=
          open.by_kind.emplace_back(open_seconds(life, final, near(life.lane.low) | near(life.lane.high)), 0).first;
    }
    ++open.by_kind[kind].second;
    for (const SitePlace place : ends) {
      if (std::exchange(last_included[place], kind) != kind) by_end[place] |= open.by_kind[kind].first;
    }
  }
  open.by_site = by_end;
  for (size_t place = 0; place < sites.size(); ++place) {
    for (const SitePlace via : sites[place].vias) open.by_site[via] |= by_end[place];
  }
  return open;
}

}  // namespace sojourn::cluster
