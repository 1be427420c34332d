#include "store/final_ranges.h"

namespace sojourn::store {
namespace {
constexpr Format format{"a block's final ranges", 1};
}

void FinalRanges::add(config::Lane lane, Second second, match::SegmentSet segments) {
  const match::SegmentSet before = at(lane, second);
  if ((segments & ~before) == 0) return;
  auto& sets = lanes_[lane];
  sets[before] -= SlotRange{second, second + 1};
  if (sets[before].empty()) sets.erase(before);
  sets[before | segments].add(second);
}

void FinalRanges::add(config::Lane lane, const RangeSet& seconds) {
  auto& sets = lanes_[lane];
  for (auto& [segments, finished] : sets) finished -= seconds;
  sets[match::all_segments] |= seconds;
  std::erase_if(sets, [](const auto& set) { return set.second.empty(); });
}

match::SegmentSet FinalRanges::at(config::Lane lane, Second second) const {
  const auto found = lanes_.find(lane);
  if (found == lanes_.end()) return 0;
  for (const auto& [segments, seconds] : found->second) {
    if (seconds.contains(second)) return segments;
  }
  return 0;
}

RangeSet FinalRanges::seconds(config::Lane lane, match::SegmentSet segments) const {
  RangeSet result;
  const auto found = lanes_.find(lane);
  if (found == lanes_.end()) return result;
  for (const auto& [finished, seconds] : found->second) {
    if ((segments & ~finished) == 0) result |= seconds;
  }
  return result;
}

Second FinalRanges::end() const {
  Second end = second_of(earliest_slot);
  for (const auto& [lane, sets] : lanes_) {
    for (const auto& [segments, seconds] : sets) end = std::max(end, seconds.hull().end);
  }
  return end;
}

Bytes FinalRanges::encode() const { return pack(format, lanes_); }

Result<FinalRanges> FinalRanges::decode(ByteView bytes) {
  auto lanes = unpack<decltype(lanes_)>(format, bytes);
  SOJOURN_TRY(lanes);
  FinalRanges ranges;
  ranges.lanes_ = std::move(*lanes);
  return ranges;
}

}  // namespace sojourn::store
