#include "store/final_ranges.h"

#include <algorithm>

namespace sojourn::store {
namespace {
constexpr Format format{"a block's final ranges", 1};
/// The same, and then the write-offs. A shard with none keeps to version 1, so that earlier releases read its blocks.
constexpr Format format_with_write_offs{format.name, 2};
/// The same again, where a set of segments takes more than a byte: only while a lane with legs is partly final.
constexpr Format format_with_legs{format.name, 3};

/// In one byte, all the main segments stand for all.
void write_set(ByteWriter& out, match::SegmentSet segments, const RangeSet& seconds, bool is_wide) {
  is_wide ? put(out, segments) : put(out, static_cast<uint8_t>(segments));
  put(out, seconds);
}

std::pair<match::SegmentSet, RangeSet> read_set(ByteReader& in, bool is_wide) {
  const uint64_t segments = is_wide ? in.varint() : in.fixed<uint8_t>();
  if (segments > match::all_segments) in.reject();
  RangeSet seconds;
  get(in, seconds);
  return {!is_wide && segments == match::main_segments ? match::all_segments : segments, std::move(seconds)};
}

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
  const bool is_wide = std::ranges::any_of(seconds_, [](const Seconds& held) {
    return !held.partly.empty() && held.partly.back().first >= match::main_segments;
  });
  out.fixed((is_wide ? format_with_legs : write_offs.empty() ? format : format_with_write_offs).version);
  out.varint(lanes_.size());
  for (size_t index = 0; index < lanes_.size(); ++index) {
    const Seconds& held = seconds_[index];
    put(out, lanes_[index]);
    out.varint(held.partly.size() + (held.wholly.empty() ? 0 : 1));
    for (const auto& [segments, seconds] : held.partly) write_set(out, segments, seconds, is_wide);
    if (!held.wholly.empty()) write_set(out, match::all_segments, held.wholly, is_wide);
  }
  if (is_wide || !write_offs.empty()) put(out, write_offs);
  return out.take();
}

Result<FinalRanges> FinalRanges::decode(ByteView bytes) {
  ByteReader in(bytes);
  const auto version = in.fixed<uint8_t>();
  if (version < format.version || version > format_with_legs.version)
    return fail("{} have version {}, and this release reads up to {}", format.name, version, format_with_legs.version);
  FinalRanges ranges;
  ranges.lanes_.resize(in.count());
  ranges.seconds_.reserve(ranges.lanes_.size());
  for (config::Lane& lane : ranges.lanes_) {
    get(in, lane);
    Seconds& held = ranges.seconds_.emplace_back();
    for (size_t left = in.count(); left > 0 && !in.failed(); --left) {
      auto set = read_set(in, version == format_with_legs.version);
      set.first == match::all_segments ? void(held.wholly = std::move(set.second))
                                       : held.partly.push_back(std::move(set));
    }
  }
  if (version >= format_with_write_offs.version) get(in, ranges.write_offs);
  if (in.failed() || !in.rest().empty()) return fail("{} are damaged", format.name);
  if (std::ranges::adjacent_find(ranges.lanes_, std::greater_equal()) != ranges.lanes_.end())
    return fail("{} are out of order", format.name);
  return ranges;
}

}  // namespace sojourn::store
