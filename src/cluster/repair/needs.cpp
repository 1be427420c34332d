#include "cluster/repair/needs.h"

#include "cluster/charter/final_lanes.h"

namespace sojourn::cluster {
namespace {

/// A version is dated ahead, but its permit (charter/permit.h) lets it land this long after its first second began.
constexpr Second latest_landing_seconds = 1;

RangeSet known_slots(const Intake& intake, std::span<const config::ProbeId> probes) {
  RangeSet slots;
  for (const config::ProbeId probe : probes) slots |= intake.known_slots(probe);
  return slots;
}

/// For each site, the seconds in which the lanes that end there can read a batch: its own, or one from their way.
boost::unordered_flat_map<config::SiteId, RangeSet> seconds_near_input(const NetworkTimeline& timeline,
                                                                       const Intake& intake) {
  boost::unordered_flat_map<config::SiteId, RangeSet> own;
  for (const auto& [site, probes] : timeline.sites())
    own[site] = timeline.readers(known_slots(intake, probes), Reach::widest);
  boost::unordered_flat_map<config::SiteId, RangeSet> near;
  for (const auto& [end, probes] : timeline.sites()) {
    for (const config::SiteId site : timeline.sites_of({end, end})) near[end] |= own.at(site);
  }
  return near;
}

}  // namespace

store::Needs work_out_needs(const NetworkTimeline& timeline, const Intake& intake, const Chains& chains) {
  const auto near = seconds_near_input(timeline, intake);
  store::Needs needs{.appends = intake.appends()};
  for (const auto& [site, probes] : timeline.sites()) {
    for (const config::ProbeId probe : probes) needs.listed_at[probe].push_back(site);
  }
  std::array<std::shared_ptr<const store::FinalRanges>, shard_count> finals;
  for (const Shard shard : each(chains.kept())) {
    finals[shard] = chains.tip(shard).final;
    const OpenSeconds open = open_seconds(timeline, shard, *finals[shard],
                                          [&](config::SiteId site) -> const RangeSet& { return near.at(site); });
    for (const auto& [seconds, lanes] : open.by_kind) {
      if (!seconds.empty()) needs.by_kind.emplace_back(timeline.reach(seconds, Reach::widest), lanes);
    }
    RangeSet slots;
    for (SitePlace place = 0; place < open.by_site.size(); ++place) {
      // Most sites are alike.
      if (place == 0 || open.by_site[place] != open.by_site[place - 1])
        slots = timeline.reach(open.by_site[place], Reach::widest);
      needs.add(timeline.sites_in(shard)[place].id, only(shard), slots);
    }
  }
  // A part that lacks a slice says that the tap saw nothing, so only a lane's final seconds may cost it one.
  needs.of_lane = [timeline = timeline.shared_from_this(), finals](config::Lane lane) {
    const Shard shard = store::shard_of(lane);
    const std::optional<uint32_t> index = finals[shard] ? timeline->index_of(shard, lane) : std::nullopt;
    if (!index) return RangeSet();
    return timeline->reach(open_seconds(timeline->lanes(shard)[*index], *finals[shard], all_time), Reach::widest);
  };
  return needs;
}

store::Needs input_to_keep(const NetworkTimeline& timeline, const Intake& intake, const Chains& chains, Nanos now) {
  store::Needs needs = work_out_needs(timeline, intake, chains);
  // A new version may give any shard a lane that reads any site.
  const Second first = second_of(slot_at(now)) - latest_landing_seconds;
  const RangeSet recent = timeline.reach(SlotRange{first, latest_slot}, Reach::widest);
  for (const auto& [site, probes] : timeline.sites())
    needs.add(site, chains.kept(), known_slots(intake, probes) & recent);
  needs.by_kind.emplace_back(recent, 1);
  needs.of_lane = [recent, open = std::move(needs.of_lane)](config::Lane lane) { return open(lane) | recent; };
  return needs;
}

}  // namespace sojourn::cluster
