#include "cluster/query/lost_lanes.h"

#include <algorithm>

#include "cluster/charter/counters.h"

namespace sojourn::cluster {
namespace {

/// A site that comes later than this after `recover` is taken for a new one.
constexpr Second time_to_apply = 24 * 3600;
constexpr Second longest_spool = 6 * 3600;

}  // namespace

RangeSet seconds_of_lost_lanes(const Atlas& atlas, const store::Archive& archive, Shard shard,
                               const results::Query& query) {
  RangeSet seconds;
  // Every lane's life seems to begin with the oldest version that is kept.
  for (const Era& era : std::span(atlas.eras()).subspan(1)) {
    // Versions go on from the Unix time of `recover`, and no more than a few hundred are kept.
    const Second recovered_at = static_cast<Second>(era.version) - 300;
    if (recovered_at <= 0 || era.seconds.begin > recovered_at + time_to_apply || era.seconds.begin <= query.start)
      continue;
    const auto begins_here = [&, is_asked_for = results::lane_filter(query)](const LaneLife& life) {
      return life.seconds.contains(era.seconds.begin) && !life.seconds.contains(era.seconds.begin - 1) &&
             is_asked_for(life.lane);
    };
    const auto tip = archive.tip(shard);
    if (!tip || std::ranges::none_of(atlas.lanes(shard), begins_here)) continue;
    const auto skipped_to = static_cast<int64_t>(height_after_loss(0, std::chrono::seconds(recovered_at)));
    for (const auto& [hole, closed_before] : tip->final_ranges.write_offs) {
      const Second begin = hole.seconds.empty() ? recovered_at - longest_spool : hole.seconds.hull().end;
      if (hole.heights.end > skipped_to) seconds.add({begin, era.seconds.begin});
    }
  }
  return seconds & SlotRange{query.start, query.end};
}

}  // namespace sojourn::cluster
