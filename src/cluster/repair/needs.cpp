#include "cluster/repair/needs.h"

#include "cluster/charter/final_lanes.h"

namespace sojourn::cluster {

store::Needs work_out_needs(const Atlas& atlas, const Intake& intake, const Chains& chains) {
  boost::unordered_flat_map<config::SiteId, RangeSet> near;
  for (const auto& [site, probes] : atlas.sites()) {
    RangeSet slots;
    for (const config::ProbeId probe : probes) slots |= intake.known_slots(probe);
    near[site] = atlas.readers(slots, Reach::widest);
  }
  store::Needs needs{.appends = intake.appends()};
  if (atlas.eras().size() > 1) {
    for (const auto& [site, probes] : atlas.sites()) {
      for (const config::ProbeId probe : probes) needs.moved[probe].push_back(site);
    }
    std::erase_if(needs.moved, [](const auto& probe) { return probe.second.size() == 1; });
  }
  std::array<std::shared_ptr<const store::FinalRanges>, shard_count> finals;
  for (const Shard shard : each(chains.kept())) {
    finals[shard] = chains.tip(shard).final;
    const OpenSeconds open = open_seconds(atlas, shard, *finals[shard],
                                          [&](config::SiteId site) -> const RangeSet& { return near.at(site); });
    for (const auto& [seconds, lanes] : open.by_kind) {
      if (!seconds.empty()) needs.by_kind.emplace_back(atlas.reach(seconds, Reach::widest), lanes);
    }
    RangeSet slots;
    for (SitePlace place = 0; place < open.by_site.size(); ++place) {
      // Most sites are alike.
      if (place == 0 || open.by_site[place] != open.by_site[place - 1])
        slots = atlas.reach(open.by_site[place], Reach::widest);
      needs.add(atlas.sites_in(shard)[place].id, shard, slots);
    }
  }
  needs.of_lane = [atlas = atlas.shared_from_this(), near = std::move(near), finals](config::Lane lane) {
    const Shard shard = store::shard_of(lane);
    const std::optional<uint32_t> index = finals[shard] ? atlas->index_of(shard, lane) : std::nullopt;
    if (!index) return RangeSet();
    return atlas->reach(
        open_seconds(atlas->lanes(shard)[*index], *finals[shard], near.at(lane.low) | near.at(lane.high)),
        Reach::widest);
  };
  return needs;
}

}  // namespace sojourn::cluster
