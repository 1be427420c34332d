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

/// One shard's seconds below floors, as far as its chain leaves them to be named here.
class Floors {
 public:
  Floors(const NetworkTimeline& timeline, const store::Archive& archive, Shard shard) : timeline_(timeline) {
    const auto tip = archive.tip(shard);
    if (!tip) return;
    const auto& turned_up = tip->final_ranges.lost_parts.turned_up;
    for (const auto& [hole, closed_before] : tip->final_ranges.write_offs) {
      written_off_ |= hole.seconds;
      has_unknown_returns_ |= hole.heights.empty() && !turned_up.contains(hole.heights.end);
    }
    for (const auto& [end, bytes] : turned_up) {
      // What an earlier loss had closed is final in those blocks too, with no rows.
      returns_.emplace_back(timeline.end_of_losses_below(shard, end - 1),
                            store::FinalRanges::decode(bytes.view()).value_or(store::FinalRanges()));
    }
  }

  /// Those in which any of the segments is lost, and has not come back from a newer backup.
  [[nodiscard]] RangeSet lost(config::Lane lane, match::SegmentSet segments, const RangeSet& life = all_time) const {
    RangeSet seconds = timeline_.below_floors(lane).named(segments, life);
    for (const auto& [since, final] : returns_)
      seconds -= final.seconds(lane, segments) & SlotRange{since, latest_slot};
    return seconds;
  }
  [[nodiscard]] RangeSet beyond_the_chain(const RangeSet& seconds) const { return seconds - written_off_; }

  /// The archive leaves out the sums that a chain's hole cuts short, and this those that a floor does. One that lies
  /// wholly below a floor is of a capture that was replayed into that time, unless it is of blocks that turned up.
  [[nodiscard]] bool cut_short(config::Lane lane, match::SegmentSet segment, SlotRange seconds) const {
    const RangeSet gone = lost(lane, segment) & seconds;
    return !beyond_the_chain(gone).empty() && (!gone.contains(seconds) || has_unknown_returns_);
  }

 private:
  const NetworkTimeline& timeline_;
  RangeSet written_off_;
  std::vector<std::pair<Second, store::FinalRanges>> returns_;
  bool has_unknown_returns_ = false;
};

RangeSet seconds_below_floors(const NetworkTimeline& timeline, const store::Archive& archive, Shard shard,
                              const results::Query& query) {
  const std::optional<uint64_t> lost_at = timeline.height_at_last_loss(shard);
  if (!lost_at) return {};
  // A follower that has passed that place has been told.
  if (query.after && query.after->contains(shard) && results::height_at(query.after->at(shard)) > *lost_at) return {};
  const auto is_asked_for = results::lane_filter(query);
  const Floors floors(timeline, archive, shard);
  RangeSet seconds = timeline.lost_anywhere();
  for (const auto& [lane, life] : timeline.lanes(shard)) {
    if (is_asked_for(lane)) seconds |= floors.lost(lane, segments_asked_for(query, lane), life);
  }
  return floors.beyond_the_chain(seconds & seconds_read_by(query));
}

void leave_out_short_sums(std::vector<results::Row>& rows, const NetworkTimeline& timeline,
                          const store::Archive& archive) {
  std::map<Shard, Floors> floors;
  std::erase_if(rows, [&](const results::Row& row) {
    const config::SiteId src = config::id_of(row.src_site);
    const auto lane = config::Lane::between(src, config::id_of(row.dst_site));
    const Shard shard = store::shard_of(lane);
    return timeline.height_at_last_loss(shard) &&
           floors.try_emplace(shard, timeline, archive, shard)
               .first->second.cut_short(lane, match::segment_bit(src == lane.low ? 0 : 1, row.segment),
                                        {row.time, row.time + row.seconds});
  });
}

/// Adds those of a shard's `lost` seconds that the query lacks.
void add_narrowed(results::Omissions& omissions, Shard shard, const RangeSet& lost, const store::FinalRanges& final,
                  const results::Query& query, const NetworkTimeline& timeline) {
  RangeSet in_all_lanes = lost - final.written_off_in_parts();
  if (timeline.lanes(shard).empty()) in_all_lanes &= timeline.of_unknown_lanes();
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
      omit_lanes(results::Omission::Kind::lost, timeline, std::move(lanes), query).lanes;
}

}  // namespace

void name_lost_time(results::Answer& answer, const results::Query& query, std::span<const Shard> shards,
                    const NetworkTimeline& timeline, const store::Archive& archive) {
  if (query.step > 1) leave_out_short_sums(answer.rows, timeline, archive);
  for (results::Omission& one : std::exchange(answer.unavailable, {})) {
    const auto tip = one.kind == results::Omission::Kind::lost ? archive.tip(one.shard.value()) : nullptr;
    tip ? add_narrowed(answer.unavailable, *one.shard, one.seconds.value(), tip->final_ranges, query, timeline)
        : answer.unavailable.push_back(std::move(one));
  }
  for (const Shard shard : shards) {
    if (const RangeSet seconds = seconds_below_floors(timeline, archive, shard, query); !seconds.empty())
      answer.unavailable.push_back(store::lost_results(shard, seconds));
  }
}

}  // namespace sojourn::cluster
