#include "cluster/charter/unfinished.h"

#include <algorithm>

namespace sojourn::cluster {
namespace {

constexpr Second newest_seconds = 10;
// Every swap carries them.
constexpr size_t most_entries = 256;
constexpr size_t most_ranges = 16;

Unfinished entry_for(config::Lane lane, match::SegmentSet segment, RangeSet seconds) {
  if (segment <= match::main_segments) return {lane, static_cast<uint8_t>(segment), std::move(seconds)};
  return {{lane.high, lane.low}, static_cast<uint8_t>(segment >> 8), std::move(seconds)};
}

match::SegmentSet segments_in(const Unfinished& entry) {
  return entry.segments << (entry.lane.low > entry.lane.high ? 8 : 0);
}

}  // namespace

RangeSet older_part_of(const RangeSet& span) {
  return span & SlotRange{earliest_slot, span.hull().end - newest_seconds};
}

std::vector<Unfinished> unfinished_in(const store::FinalRanges& final, const RangeSet& span,
                                      std::span<const LaneLife> lanes) {
  std::vector<Unfinished> found;
  const RangeSet older = older_part_of(span);
  for (const auto& [lane, life] : lanes) {
    RangeSet open = (older - final.seconds(lane)) & life;
    if (open.empty()) continue;
    if (found.size() >= most_entries) break;
    if (open.range_count() > most_ranges) open &= SlotRange{(open.end() - most_ranges)->begin, latest_slot};
    const auto first = static_cast<ptrdiff_t>(found.size());
    for (unsigned bit = 1; bit <= match::all_segments; bit <<= 1) {
      RangeSet seconds = open - final.seconds(lane, bit);
      if (seconds.empty() || seconds.range_count() > most_ranges) continue;
      Unfinished entry = entry_for(lane, bit, std::move(seconds));
      const auto same = std::find_if(found.begin() + first, found.end(), [&](const Unfinished& other) {
        return other.lane == entry.lane && other.seconds == entry.seconds;
      });
      same != found.end() ? void(same->segments |= entry.segments) : found.push_back(std::move(entry));
    }
  }
  return found;
}

RangeSet close_all_but(std::span<const Unfinished> unfinished, config::Lane lane, const RangeSet& seconds,
                       store::FinalRanges& final) {
  RangeSet closed = seconds - final.seconds(lane);
  std::vector<Unfinished> own;
  std::ranges::copy_if(unfinished, std::back_inserter(own), [lane](const Unfinished& one) {
    return config::Lane::between(one.lane.low, one.lane.high) == lane;
  });
  RangeSet spared;
  for (const Unfinished& one : own) spared |= one.seconds & closed;
  final.add(lane, closed -= spared);
  for (const SlotRange range : spared) {
    for (Second second = range.begin; second < range.end; ++second) {
      auto segments = static_cast<match::SegmentSet>(match::all_segments & ~final.at(lane, second));
      for (const Unfinished& one : own)
        segments &= one.seconds.contains(second) ? ~segments_in(one) : match::all_segments;
      if (segments == 0) continue;
      final.add(lane, second, segments);
      closed.add(second);
    }
  }
  return closed;
}

}  // namespace sojourn::cluster
