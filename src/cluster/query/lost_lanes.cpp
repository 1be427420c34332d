#include "cluster/query/lost_lanes.h"

#include <algorithm>

#include "cluster/charter/counters.h"

namespace sojourn::cluster {
namespace {

/// A site that comes later than this after `recover` is taken for a new one.
constexpr Second time_to_apply = 24 * 3600;
constexpr Second longest_spool = 6 * 3600;

/// Versions go on from the Unix time of `recover`, and no more than a few hundred are kept.
Second earliest_recovery(const Era& era) { return static_cast<Second>(era.version) - 300; }

/// Whether some of its probes have been heard, and all of those with folders that began after `slot`.
bool began_after(const config::Site& site, const Ledger& ledger, Slot slot) {
  bool is_heard = false;
  for (const config::ProbeId probe : site.probes) {
    const Ledger::Page* page = ledger.page(probe);
    if (page == nullptr) continue;
    for (const auto& [incarnation, run] : page->runs) {
      if (run.rank == 0) continue;
      if (run.origin == 0 || folder_began(page->runs, run.origin) < slot) return false;
      is_heard = true;
    }
  }
  return is_heard;
}

}  // namespace

LostSites lost_sites(const Atlas& atlas, const Ledger& ledger) {
  LostSites sites;
  // Every site seems to come with the oldest version that is kept.
  for (size_t index = 1; index < atlas.eras().size(); ++index) {
    const Era& era = atlas.eras()[index];
    if (earliest_recovery(era) <= 0 || era.seconds.begin > earliest_recovery(era) + time_to_apply) continue;
    for (const config::Site& site : era.network->sites) {
      if (atlas.eras()[index - 1].network->site(site.id) == nullptr &&
          !began_after(site, ledger, first_slot_of(static_cast<Second>(era.version))))
        sites.emplace_back(site.id, &era);
    }
  }
  return sites;
}

RangeSet seconds_of_lost_lanes(const Atlas& atlas, const LostSites& sites, const store::Archive& archive, Shard shard,
                               const results::Query& query) {
  RangeSet seconds;
  for (const auto& [site, era] : sites) {
    const Second applied = era->seconds.begin;
    if (applied <= query.start) continue;
    const auto begins_here = [&, id = site, is_asked_for = results::lane_filter(query)](const LaneLife& life) {
      return (life.lane.low == id || life.lane.high == id) && life.seconds.contains(applied) && is_asked_for(life.lane);
    };
    const auto tip = archive.tip(shard);
    if (!tip || std::ranges::none_of(atlas.lanes(shard), begins_here)) continue;
    const Second recovered_at = earliest_recovery(*era);
    const auto skipped_to = static_cast<int64_t>(height_after_loss(0, std::chrono::seconds(recovered_at)));
    for (const auto& [hole, closed_before] : tip->final_ranges.write_offs) {
      const Second begin = hole.seconds.empty() ? recovered_at - longest_spool : hole.seconds.hull().end;
      if (hole.heights.end > skipped_to) seconds.add({begin, applied});
    }
  }
  return seconds & SlotRange{query.start, query.end};
}

}  // namespace sojourn::cluster
