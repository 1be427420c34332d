#include "cluster/query/lost_time.h"

#include "store/archive/history.h"

namespace sojourn::cluster {
namespace {

/// Rolled-up rows are whole, so they reach past the query's ends.
SlotRange seconds_read_by(const results::Query& query) {
  const Second step = std::max<Second>(query.step, 1);
  const auto round_down = [step](Second second) { return second - (second % step + step) % step; };
  return {round_down(std::max(query.start, earliest_slot)), round_down(std::min(query.end, latest_slot) + step - 1)};
}

RangeSet seconds_below_floors(const Atlas& atlas, const store::Archive& archive, Shard shard,
                              const results::Query& query) {
  const std::optional<uint64_t> lost_at = atlas.height_at_last_loss(shard);
  if (!lost_at) return {};
  // A follower that has passed that place has been told.
  if (query.after && query.after->contains(shard) && results::height_at(query.after->at(shard)) > *lost_at) return {};
  const auto is_asked_for = results::lane_filter(query);
  RangeSet seconds = atlas.lost_anywhere();
  for (const auto& [lane, life] : atlas.lanes(shard)) {
    if (!is_asked_for(lane)) continue;
    const BelowFloors below = atlas.below_floors(lane);
    seconds |= (below.unkept & life) | below.unlisted;
  }
  seconds &= seconds_read_by(query);
  if (const auto tip = archive.tip(shard); tip && !seconds.empty()) {
    for (const store::WriteOff& write_off : tip->final_ranges.write_offs) seconds -= write_off.hole.seconds;
  }
  return seconds;
}

}  // namespace

void name_lost_time(results::Answer& answer, const results::Query& query, std::span<const Shard> shards,
                    const Atlas& atlas, const store::Archive& archive) {
  for (const Shard shard : shards) {
    if (const RangeSet seconds = seconds_below_floors(atlas, archive, shard, query); !seconds.empty())
      answer.unavailable.push_back(store::lost_results(shard, seconds));
  }
}

}  // namespace sojourn::cluster
