#include "store/input_store.h"

namespace sojourn::store {

void Needs::add(config::SiteId site, ShardSet shards, const RangeSet& slots) {
  if (slots.empty() || shards == 0) return;
  ByShard& all = by_site[site];
  const auto same = std::ranges::find_if(all, [&](const auto& some) { return some.second == slots; });
  same != all.end() ? void(same->first |= shards) : void(any |= all.emplace_back(shards, slots).second);
}

uint64_t Needs::weight_of(const RangeSet& slots) const {
  uint64_t weight = 0;
  for (const auto& [needed, lanes] : by_kind) weight += (needed & slots).size() * lanes;
  return weight;
}

ShardSet Needs::shards_for(const batch::Header& header) const {
  ShardSet all = 0;
  for (const config::SiteId site : sites_of(header)) {
    if (!by_site.contains(site)) continue;
    for (const auto& [shards, slots] : by_site.at(site)) all |= slots.contains(header.slot) ? shards : 0;
  }
  return all;
}

std::span<const config::SiteId> Needs::sites_of(const batch::Header& header) const {
  const auto found = listed_at.find(header.probe);
  return found != listed_at.end() ? std::span(found->second) : std::span(&header.site, 1);
}

void Needs::thin(batch::Batch& batch) const {
  const batch::Header& header = batch.header;
  std::erase_if(batch.slices, [&](const batch::EncodedSlice& slice) {
    return std::ranges::none_of(sites_of(header), [&](config::SiteId site) {
      return of_lane(batch::lane_of(site, slice)).contains(header.slot);
    });
  });
}

}  // namespace sojourn::store
