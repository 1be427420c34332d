#include "store/final_ranges.h"

#include <algorithm>

namespace sojourn::store {
namespace {
constexpr Format format{"a block's final ranges", 1};
/// The same, and then the write-offs. A shard with none keeps to version 1, so that earlier releases read its blocks.
constexpr Format format_with_write_offs{format.name, 2};
}  // namespace

FinalRanges::Seconds& FinalRanges::seconds_of(config::Lane lane) {
  const auto place = std::ranges::lower_bound(lanes_, lane);
  const auto seconds = seconds_.begin() + (place - lanes_.begin());
  if (place != lanes_.end() && *place == lane) return *seconds;
  lanes_.insert(place, lane);
  return *seconds_.emplace(seconds);
}

const FinalRanges::Seconds* FinalRanges::find(config::Lane lane) const {
  const auto place = std::ranges::lower_bound(lanes_, lane);
  return place != lanes_.end() && *place == lane ? &seconds_[place - lanes_.begin()] : nullptr;
}

void FinalRanges::Seconds::take_from_partly(const RangeSet& taken) {
  for (auto& [segments, seconds] : partly) seconds -= taken;
  std::erase_if(partly, [](const auto& set) { return set.second.empty(); });
}

void FinalRanges::add(config::Lane lane, Second second, match::SegmentSet segments) {
  const match::SegmentSet before = at(lane, second);
  const match::SegmentSet after = before | segments;
  if (after == before) return;
  Seconds& seconds = seconds_of(lane);
  if (before != 0) seconds.take_from_partly(SlotRange{second, second + 1});
  if (after == match::all_segments) return seconds.wholly.add(second);
  auto place = std::ranges::lower_bound(seconds.partly, after, {}, [](const auto& set) { return set.first; });
  if (place == seconds.partly.end() || place->first != after) place = seconds.partly.emplace(place, after, RangeSet());
  place->second.add(second);
}

void FinalRanges::add(config::Lane lane, const RangeSet& seconds) {
  Seconds& held = seconds_of(lane);
  held.take_from_partly(seconds);
  held.wholly |= seconds;
}

match::SegmentSet FinalRanges::at(config::Lane lane, Second second) const {
  const Seconds* held = find(lane);
  if (held == nullptr) return 0;
  if (held->wholly.contains(second)) return match::all_segments;
  for (const auto& [segments, seconds] : held->partly) {
    if (seconds.contains(second)) return segments;
  }
  return 0;
}

RangeSet FinalRanges::seconds(config::Lane lane, match::SegmentSet segments) const {
  const Seconds* held = find(lane);
  if (held == nullptr) return {};
  RangeSet result = held->wholly;
  if (segments == match::all_segments) return result;
  for (const auto& [finished, seconds] : held->partly) {
    if ((segments & ~finished) == 0) result |= seconds;
  }
  return result;
}

Second FinalRanges::end() const {
  Second end = second_of(earliest_slot);
  for (const Seconds& held : seconds_) {
    if (!held.wholly.empty()) end = std::max(end, held.wholly.hull().end);
    for (const auto& [segments, seconds] : held.partly) end = std::max(end, seconds.hull().end);
  }
  return end;
}

RangeSet FinalRanges::gained_since(const FinalRanges& before) const {
  RangeSet gained;
  for (size_t index = 0; index < lanes_.size(); ++index) {
    gained |= seconds_[index].wholly - before.seconds(lanes_[index]);
    for (const auto& [segments, seconds] : seconds_[index].partly)
      gained |= seconds - before.seconds(lanes_[index], segments);
  }
  return gained;
}

Bytes FinalRanges::encode() const {
  constexpr size_t usual_bytes_for_a_lane = 32;
  ByteWriter out;
  out.reserve(lanes_.size() * usual_bytes_for_a_lane);
  out.fixed(write_offs.empty() ? format.version : format_with_write_offs.version);
  out.varint(lanes_.size());
  for (size_t index = 0; index < lanes_.size(); ++index) {
    const Seconds& held = seconds_[index];
    put(out, lanes_[index]);
    out.varint(held.partly.size() + (held.wholly.empty() ? 0 : 1));
    for (const auto& set : held.partly) put(out, set);
    if (!held.wholly.empty()) put(out, std::pair(match::all_segments, held.wholly));
  }
  if (!write_offs.empty()) put(out, write_offs);
  return out.take();
}

Result<FinalRanges> FinalRanges::decode(ByteView bytes) {
  using Sets = std::vector<std::pair<match::SegmentSet, RangeSet>>;
  using Lanes = std::vector<std::pair<config::Lane, Sets>>;
  using Both = std::pair<Lanes, std::vector<WriteOff>>;
  FinalRanges ranges;
  const auto keep_write_offs = [&ranges](Both both) {
    ranges.write_offs = std::move(both.second);
    return std::move(both.first);
  };
  auto lanes = !bytes.empty() && bytes[0] == format.version
                   ? unpack<Lanes>(format, bytes)
                   : unpack<Both>(format_with_write_offs, bytes).map(keep_write_offs);
  SOJOURN_TRY(lanes);
  ranges.lanes_.reserve(lanes->size());
  ranges.seconds_.reserve(lanes->size());
  for (auto& [lane, sets] : *lanes) {
    if (!ranges.lanes_.empty() && lane <= ranges.lanes_.back()) return fail("{} are out of order", format.name);
    ranges.lanes_.push_back(lane);
    Seconds& held = ranges.seconds_.emplace_back();
    if (!sets.empty() && sets.back().first == match::all_segments) {
      held.wholly = std::move(sets.back().second);
      sets.pop_back();
    }
    if (!sets.empty()) held.partly = std::move(sets);
  }
  return ranges;
}

}  // namespace sojourn::store
