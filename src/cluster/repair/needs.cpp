#include "cluster/repair/needs.h"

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
  needs.lanes.reserve(std::popcount(chains.kept()) * atlas.lanes(0).size());
  // Most lanes are alike.
  RangeSet last_open;
  RangeSet reach;
  for (const Shard shard : each(chains.kept())) {
    const store::FinalRanges& final = *chains.tip(shard).final;
    for (const auto& [lane, life] : atlas.lanes(shard)) {
      RangeSet open = ((near.at(lane.low) | near.at(lane.high)) & life) - final.seconds(lane);
      if (open.empty()) continue;
      if (open != last_open) needs.any |= reach = atlas.reach(last_open = std::move(open), Reach::widest);
      needs.lanes.emplace(lane, reach);
      const std::vector<config::SiteId> sites = atlas.sites_of(lane);
      for (const config::SiteId site : std::span(sites).subspan(2)) needs.on_the_way.emplace_back(lane, site);
    }
  }
  return needs;
}

}  // namespace sojourn::cluster
