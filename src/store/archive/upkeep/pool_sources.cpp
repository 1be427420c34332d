#include "store/archive/upkeep/pool_sources.h"

namespace sojourn::store {

Result<RangeSet> PoolSources::take(Reader& reader, const FlowPool& pool, const PackPtr& pack, const RangeSet& times) {
  const auto summary = reader.summary(pack);
  SOJOURN_TRY(summary);
  const RangeSet lacking = (*summary)->times_without(pool) & times;
  const bool has_flows = pack->tier == Tier::minutes;
  for (const auto& [table, taken] :
       {std::pair(Table::pools, ((*summary)->times & times) - lacking),
        std::pair(pool.is_of_paths ? Table::paths : Table::flows, has_flows ? lacking : RangeSet())}) {
    if (taken.empty()) continue;
    takings_[pool][{pack.get(), table}] = taken;
    if (std::ranges::count(packs_, pack) == 0) packs_.push_back(pack);
  }
  return has_flows ? RangeSet() : lacking;
}

Result<RangeSet> PoolSources::dig(Reader& reader, const History& history, const FlowPool& pool, const Pack& hours,
                                  const RangeSet& times) {
  const std::vector<PackPtr> minutes = history.shelves->packs_within(Tier::minutes, hours.heights);
  const Expired& expired = history.shelves->expired[index_of(Tier::minutes)];
  RangeSet other_heights = hours.heights;
  for (const PackPtr& pack : minutes) other_heights -= pack->heights;
  if (!(other_heights - expired.heights).empty()) return times;
  RangeSet gone = other_heights.empty() ? RangeSet() : widened(expired.times, resolution_of(Tier::hours)) & times;
  const RangeSet sought = times - gone;
  for (const PackPtr& pack : minutes) {
    if (sought.overlaps(pack->times)) SOJOURN_TRY(take(reader, pool, pack, sought));
  }
  return gone;
}

Result<PoolSources> PoolSources::find(Reader& reader, const History& history, std::span<const PackPtr> inputs,
                                      Tier tier, const WantedPools& wanted, bool digs) {
  PoolSources found;
  for (const PackPtr& input : inputs) {
    const auto summary = reader.summary(input);
    SOJOURN_TRY(summary);
    for (const auto& [pool, gaps] : (*summary)->pools) found.gaps_.try_emplace(pool);
    found.gaps_.merge(pools_wanted_in(wanted, input->times, tier == Tier::hours));
  }
  for (auto& [pool, gaps] : found.gaps_) {
    for (const PackPtr& input : inputs) {
      auto lacking = found.take(reader, pool, input, RangeSet(input->times) & pool.times());
      if (digs && lacking && !lacking->empty()) lacking = found.dig(reader, history, pool, *input, *lacking);
      SOJOURN_TRY(lacking);
      gaps |= *lacking;
    }
  }
  return found;
}

std::vector<Source> PoolSources::sources() const {
  Takings all;
  for (const auto& [pool, takings] : takings_) {
    for (const auto& [place, times] : takings) all[place] |= times;
  }
  std::vector<Source> sources;
  for (const PackPtr& pack : packs_) {
    for (const Table table : {Table::pools, Table::flows, Table::paths}) {
      if (const auto taken = all.find({pack.get(), table}); taken != all.end())
        sources.push_back({.times = taken->second, .holder = pack, .table = table});
    }
  }
  return sources;
}

std::vector<Walk::Ref> PoolSources::refs_for(const FlowPool& pool, std::span<const Walk::Ref> refs) const {
  std::vector<Walk::Ref> own;
  const auto takings = takings_.find(pool);
  if (takings == takings_.end()) return own;
  std::ranges::copy_if(refs, std::back_inserter(own), [&, key = pool.key()](const Walk::Ref& ref) {
    if (ref.table() == Table::pools && ref.outline->first != key) return false;
    const auto taken = takings->second.find({ref.opened->source->pack(), ref.table()});
    return taken != takings->second.end() && taken->second.contains(ref.entry->time);
  });
  return own;
}

bool PoolSources::reads_minutes() const { return std::ranges::count(packs_, Tier::minutes, &Pack::tier) > 0; }

}  // namespace sojourn::store
