#include "cluster/recovery/write_off.h"

#include <algorithm>
#include <set>

#include "store/archive/forks.h"

namespace sojourn::cluster {
namespace {

using results::BlockHeader;
using store::FinalRanges;

constexpr Level first_level_with_lost_parts = 2;

int64_t height_of(const BlockHeader& header) { return static_cast<int64_t>(header.height); }

/// The newest block that is held and is known to have been committed. Null if there is none.
const BlockHeader* newest_kept(const Head& head, std::span<const Stock> stocks) {
  // A proposal builds only on a block that has won.
  std::set<results::Hash> winners{head.hash};
  for (const Stock& stock : stocks) {
    for (const BlockHeader& staged : stock.staged) winners.insert(staged.parent);
  }
  const BlockHeader* newest = nullptr;
  const auto consider = [&](const BlockHeader& header) {
    if (newest == nullptr || header.height > newest->height) newest = &header;
  };
  for (const Stock& stock : stocks) {
    if (stock.tip) consider(*stock.tip);
    for (const BlockHeader& staged : stock.staged) {
      if (winners.contains(results::hash_of(staged))) consider(staged);
    }
  }
  return newest;
}

void write_off_holes(FinalRanges& final, int64_t height, std::span<const Stock> stocks, RangeSet& named) {
  RangeSet missing = SlotRange{1, height};
  for (const store::WriteOff& earlier : final.write_offs) missing -= earlier.hole.heights;
  for (const Stock& stock : stocks) {
    RangeSet held = SlotRange{1, stock.tip ? height_of(*stock.tip) + 1 : 1};
    for (const store::Hole& hole : stock.holes) held -= hole.heights;
    missing -= held;
  }
  for (const SlotRange heights : missing) {
    RangeSet seconds = final.gained_since({});
    results::Hash parent{};
    for (const Stock& stock : stocks) {
      for (const store::Hole& hole : stock.holes) {
        if (!RangeSet(hole.heights).contains(heights)) continue;
        seconds &= hole.seconds;
        if (hole.heights.begin == heights.begin) parent = std::max(parent, hole.parent);
      }
    }
    named |= seconds;
    final.write_offs.push_back({{heights, std::move(seconds), parent}, latest_slot});
  }
}

/// Those of `seconds` that are not final in some lane.
RangeSet open_among(const RangeSet& seconds, std::span<const LaneLife> lanes, const FinalRanges& final) {
  RangeSet open;
  for (const auto& [lane, life] : lanes) open |= (seconds & life) - final.seconds(lane);
  return open;
}

/// Makes them final with no rows, and returns those that were open.
RangeSet close(const RangeSet& seconds, std::span<const LaneLife> lanes, FinalRanges& final,
               std::span<const Unfinished> spared = {}) {
  RangeSet closed;
  for (const auto& [lane, life] : lanes) closed |= close_all_but(spared, lane, seconds & life, final);
  return closed;
}

/// When the shard began, by its first final second or by input that still waits. With no block left, nobody knows.
Second first_second(const FinalRanges& final, std::span<const Stock> stocks, const NetworkTimeline& timeline) {
  RangeSet known = final.gained_since({});
  if (known.empty()) return second_of(earliest_slot);
  for (const Stock& stock : stocks) {
    for (const auto& [site, slots] : stock.needed) known |= timeline.readers(slots, Reach::usual);
  }
  return known.hull().begin;
}

/// A later second cannot have been final, and is judged with the lost input as a gap. But a probe that is not heard may
/// have lost later input than the others, and then a margin stands in for its word, unless etcd tells what was final.
RangeSet seconds_gone_with(const RangeSet& lost_slots, const NetworkTimeline& timeline, const Aftermath& aftermath) {
  return aftermath.all_heard || !aftermath.span.empty() ? seconds_of(lost_slots)
                                                        : timeline.readers(lost_slots, Reach::widest);
}

/// Seconds that may have been final are closed, and so are those whose input is gone. The rest are judged as usual.
/// Judging a lost second again could give other rows than a reader has had, and would stream them twice.
store::WriteOff write_off_head(store::Hole hole, Second first, std::span<const LaneLife> lanes,
                               const NetworkTimeline& timeline, const Aftermath& aftermath, FinalRanges& final) {
  const auto through_last_open = [&](const RangeSet& seconds) {
    const RangeSet open = open_among(seconds, lanes, final);
    return open.empty() || open.hull().end <= first ? RangeSet() : SlotRange{first, open.hull().end};
  };
  const RangeSet gone = seconds_gone_with(aftermath.lost_slots, timeline, aftermath);
  const RangeSet closing =
      aftermath.span.empty() ? through_last_open(gone) : aftermath.span | (through_last_open(gone) & gone);
  hole.seconds = close(closing, lanes, final, aftermath.unfinished);
  return {std::move(hole), closing.empty() ? earliest_slot : closing.hull().end};
}

/// Closes what lies below the sent marks that are known. The charter names the rest of the lost time beyond the blocks
/// that are kept, since a probe that is heard later may give some of it back.
store::WriteOff write_off_skipped(store::Hole hole, std::span<const LaneLife> lanes, const NetworkTimeline& timeline,
                                  const LostTime& lost, FinalRanges& final) {
  Second sent_until = earliest_slot;
  for (const auto& [probe, floor] : lost.floors)
    sent_until = floor.is_mark ? std::max(sent_until, floor.second()) : sent_until;
  // A network file that is lost may have had lanes here.
  if (lanes.empty()) hole.seconds.add({lost.kept_until, sent_until});
  for (const LaneLife& life : lanes) {
    const BelowFloors below = timeline.below_floors(life.lane);
    hole.seconds |= open_among(below.all - below.unkept, {&life, 1}, final);
    hole.seconds |= close(below.sent, {&life, 1}, final);
  }
  return {std::move(hole), sent_until};
}

match::SegmentSet segments_in_any_era(const NetworkTimeline& timeline, config::Lane lane) {
  match::SegmentSet segments = 0;
  for (const Era& era : timeline.eras()) {
    if (era.network->site(lane.low) != nullptr && era.network->site(lane.high) != nullptr)
      segments |= match::segments_of(*era.network, lane);
  }
  return segments;
}

/// What the hole takes from each lane before `before`.
std::vector<store::LostParts::Part> lost_parts(const store::Hole& hole, Second before, const NetworkTimeline& timeline,
                                               Shard shard, const FinalRanges& kept) {
  const RangeSet seconds = hole.seconds & SlotRange{earliest_slot, before};
  using Part = store::LostParts::Part;
  std::vector<Part> parts;
  for (const auto& [lane, life] : timeline.lanes(shard)) {
    const RangeSet open = (seconds & life) - kept.seconds(lane);
    if (open.empty()) continue;
    const match::SegmentSet existing = segments_in_any_era(timeline, lane);
    const auto first = std::ssize(parts);
    for (unsigned bit = 1; bit <= match::all_segments; bit <<= 1) {
      const RangeSet own = open - kept.seconds(lane, bit);
      if (own.empty() || (existing & bit) == 0) continue;
      const auto same = std::ranges::find(parts.begin() + first, parts.end(), own, &Part::seconds);
      (same != parts.end() ? *same : parts.emplace_back(Part{lane, 0, own})).segments |= bit;
    }
  }
  return parts;
}

/// Every later block carries the list, and in a large network the newest seconds that were kept are open in nearly all
/// lanes. Those then count as lost in all.
void narrow_down(const store::Hole& hole, const NetworkTimeline& timeline, Shard shard, const FinalRanges& kept,
                 store::LostParts& all) {
  constexpr size_t most_parts = 128;
  const RangeSet span = kept.gained_since({});
  const auto end_of = [](const RangeSet& seconds) { return seconds.empty() ? earliest_slot : seconds.hull().end; };
  const bool are_few = lost_parts(hole, end_of(span), timeline, shard, kept).size() <= most_parts;
  const Second before = all.listed_before[hole.heights.begin] = end_of(are_few ? span : older_part_of(span));
  std::ranges::move(lost_parts(hole, before, timeline, shard, kept), std::back_inserter(all.parts));
}

FinalRanges final_in(const BlockHeader* header) {
  return header != nullptr ? FinalRanges::decode(header->final_ranges.view()).value_or(FinalRanges()) : FinalRanges();
}

}  // namespace

RangeSet seconds_of(const RangeSet& slots) {
  RangeSet seconds;
  for (const SlotRange range : slots) seconds.add({second_of(range.begin), second_of(range.end - 1) + 1});
  return seconds;
}

bool is_skip(const results::Hash& hash) { return hash == results::Hash{} || hash == store::skip_after_a_fork; }

RangeSet kept_seconds(const ShardRecords& records, std::span<const std::vector<Stock>> stocks,
                      const NetworkTimeline& timeline) {
  RangeSet kept;
  for (Shard shard = 0; shard < shard_count; ++shard) {
    const FinalRanges final = final_in(newest_kept(records[shard].head, stocks[shard]));
    if (!final.gained_since({}).empty()) kept.add({first_second(final, stocks[shard], timeline), final.end()});
  }
  return kept.hull();
}

RangeSet seconds_written_off(std::span<const std::vector<Stock>> stocks) {
  RangeSet named;
  for (const std::vector<Stock>& of_shard : stocks) {
    for (const store::WriteOff& write_off : final_in(newest_kept({}, of_shard)).write_offs)
      named |= write_off.hole.seconds;
  }
  return named;
}

Slot end_of_earlier_losses(std::span<const std::vector<Stock>> stocks) {
  const RangeSet named = seconds_written_off(stocks);
  return named.empty() ? earliest_slot : first_slot_of(named.hull().end);
}

bool is_held(const Head& head, std::span<const Stock> stocks) {
  const BlockHeader* kept = newest_kept(head, stocks);
  return head.height <= (kept != nullptr ? kept->height : 0);
}

RangeSet span_at(const Head& head, std::span<const Stock> stocks) {
  return is_held(head, stocks) ? final_in(newest_kept(head, stocks)).gained_since({}) : RangeSet();
}

Result<std::optional<Bridge>> plan_bridge(Shard shard, const Head& head, std::span<const Stock> stocks, bool searched,
                                          const NetworkTimeline& timeline, const Aftermath& aftermath) {
  if (head.height == 0) return std::nullopt;
  const BlockHeader* kept = newest_kept(head, stocks);
  auto final = kept != nullptr ? FinalRanges::decode(kept->final_ranges.view()) : FinalRanges();
  SOJOURN_TRY(final);
  const int64_t height = kept != nullptr ? height_of(*kept) : 0;
  // A block is built on the newest that is known. If the head has moved on since, its swap fails.
  const Head base = height > static_cast<int64_t>(head.height) ? Head{kept->height, results::hash_of(*kept)} : head;
  const size_t earlier_write_offs = final->write_offs.size();
  RangeSet named;
  if (const SlotRange heights{height + 1, static_cast<int64_t>(base.height) + 1}; !heights.empty()) {
    const store::Hole hole{heights, {}, kept != nullptr ? results::hash_of(*kept) : results::Hash{}};
    final->write_offs.push_back(
        is_skip(head.hash) && aftermath.lost_time != nullptr
            ? write_off_skipped(hole, timeline.lanes(shard), timeline, *aftermath.lost_time, *final)
            : write_off_head(hole, first_second(*final, stocks, timeline), timeline.lanes(shard), timeline, aftermath,
                             *final));
    named = final->write_offs.back().hole.seconds;
    if (aftermath.level >= first_level_with_lost_parts)
      narrow_down(final->write_offs.back().hole, timeline, shard, final_in(kept), final->lost_parts);
  } else if (searched) {
    write_off_holes(*final, height, stocks, named);
  }
  if (named.empty() && final->write_offs.size() == earlier_write_offs) return std::nullopt;
  const SharedBytes body = results::body_of({});
  return Bridge{{{shard, base.height + 1, base.hash, results::hash_of_body(body), final->encode()}, body},
                named,
                final->gained_since({})};
}

}  // namespace sojourn::cluster
