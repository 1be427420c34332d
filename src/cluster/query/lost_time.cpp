#include "cluster/query/lost_time.h"

#include "cluster/query/omissions.h"
#include "store/archive/history.h"

namespace sojourn::cluster {
namespace {

/// Rolled-up rows are whole, so they reach past the query's ends.
SlotRange seconds_read_by(const results::Query& query) {
  const Second step = std::max<Second>(query.step, 1);
  const auto round_down = [step](Second second) { return second - (second % step + step) % step; };
  return {round_down(std::max(query.start, earliest_slot)), round_down(std::min(query.end, latest_slot) + step - 1)};
}

/// Those that the shard's chain has not written off.
RangeSet beyond_the_chain(RangeSet seconds, const store::Archive& archive, Shard shard) {
  if (const auto tip = archive.tip(shard); tip && !seconds.empty()) {
    for (const store::WriteOff& write_off : tip->final_ranges.write_offs) seconds -= write_off.hole.seconds;
  }
  return seconds;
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
  return beyond_the_chain(seconds & seconds_read_by(query), archive, shard);
}

match::SegmentSet segments_asked_for(const results::Query& query, config::Lane lane) {
  const auto allows = [](const std::optional<std::string>& name, config::SiteId site) {
    return !name || config::id_of(*name) == site;
  };
  match::SegmentSet asked = 0;
  if (allows(query.src_site, lane.low) && allows(query.dst_site, lane.high))
    asked |= store::segments_asked_for(query, 0);
  if (allows(query.src_site, lane.high) && allows(query.dst_site, lane.low))
    asked |= store::segments_asked_for(query, 1);
  return asked;
}

/// The archive leaves out the sums that a chain's hole cuts short, and this those that a floor does. One that lies
/// wholly below a floor is of a capture that was replayed into that time.
bool is_cut_short(const results::Row& row, const Atlas& atlas, const store::Archive& archive) {
  const auto lane = config::Lane::between(config::id_of(row.src_site), config::id_of(row.dst_site));
  const SlotRange seconds{row.time, row.time + row.seconds};
  const BelowFloors below = atlas.below_floors(lane);
  const RangeSet lost = below.unkept | below.unlisted;
  if (!lost.overlaps(seconds) || lost.contains(seconds)) return false;
  return !beyond_the_chain(lost & seconds, archive, store::shard_of(lane)).empty();
}

/// Adds those of a shard's `lost` seconds that the query lacks.
void add_narrowed(results::Omissions& omissions, Shard shard, const RangeSet& lost, const store::FinalRanges& final,
                  const results::Query& query, const Atlas& atlas) {
  const RangeSet in_all_lanes = lost - final.written_off_in_parts();
  if (!in_all_lanes.empty()) omissions.push_back(store::lost_results(shard, in_all_lanes));
  RangeSet seconds;
  std::vector<config::Lane> lanes;
  for (const store::LostParts::Part& part : final.lost_parts.parts) {
    const RangeSet own = (lost & part.seconds) - in_all_lanes;
    if (own.empty() || (part.segments & segments_asked_for(query, part.lane)) == 0) continue;
    seconds |= own;
    lanes.push_back(part.lane);
  }
  if (lanes.empty()) return;
  omissions.emplace_back(store::lost_results(shard, seconds)).lanes =
      omit_lanes(results::Omission::Kind::lost, atlas, std::move(lanes), query).lanes;
}

}  // namespace

void name_lost_time(results::Answer& answer, const results::Query& query, std::span<const Shard> shards,
                    const Atlas& atlas, const store::Archive& archive) {
  if (query.step > 1) std::erase_if(answer.rows, [&](const auto& row) { return is_cut_short(row, atlas, archive); });
  for (results::Omission& one : std::exchange(answer.unavailable, {})) {
    const auto tip = one.kind == results::Omission::Kind::lost ? archive.tip(one.shard.value()) : nullptr;
    tip ? add_narrowed(answer.unavailable, *one.shard, one.seconds.value(), tip->final_ranges, query, atlas)
        : answer.unavailable.push_back(std::move(one));
  }
  for (const Shard shard : shards) {
    if (const RangeSet seconds = seconds_below_floors(atlas, archive, shard, query); !seconds.empty())
      answer.unavailable.push_back(store::lost_results(shard, seconds));
  }
}

}  // namespace sojourn::cluster
