#include "store/final_ranges.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

#include "store/inventory.h"

namespace sojourn::store {
namespace {

constexpr Format format{"a block's final ranges", 4};
constexpr uint8_t first_version_with_write_offs = 2;
constexpr uint8_t first_version_with_sites = 3;
constexpr uint8_t first_version_with_lost_parts = 4;

/// Few of the values differ. Each is written as its number among those, and the first of its kind follows that number.
template <typename T>
void put_numbered(ByteWriter& out, const std::vector<T>& values) {
  boost::unordered_flat_map<Bytes, size_t> numbers;
  size_t number = 0;
  for (size_t index = 0; index < values.size(); ++index) {
    bool is_new = false;
    if (index == 0 || values[index] != values[index - 1]) {
      ByteWriter value;
      put(value, values[index]);
      const auto entry = numbers.try_emplace(value.take(), numbers.size());
      std::tie(number, is_new) = std::pair(entry.first->second, entry.second);
    }
    out.varint(number);
    if (is_new) put(out, values[index]);
  }
}

template <typename T>
void get_numbered(ByteReader& in, size_t count, std::vector<T>& values) {
  std::vector<T> kinds;
  values.reserve(count);
  while (values.size() < count && !in.failed()) {
    const uint64_t number = in.varint();
    if (number > kinds.size()) return in.reject();
    if (number == kinds.size()) get(in, kinds.emplace_back());
    values.push_back(kinds[number]);
  }
}

}  // namespace

size_t FinalRanges::place_of(config::SiteId site) {
  const ptrdiff_t place = std::ranges::lower_bound(sites_, site) - sites_.begin();
  if (place == std::ssize(sites_) || sites_[place] != site) {
    sites_.insert(sites_.begin() + place, site);
    site_seconds_.emplace(site_seconds_.begin() + place);
  }
  return place;
}

FinalRanges::Seconds& FinalRanges::seconds_of(config::Lane lane) {
  const auto place = std::ranges::lower_bound(lanes_, lane);
  const auto seconds = seconds_.begin() + (place - lanes_.begin());
  if (place != lanes_.end() && *place == lane) return *seconds;
  for (const config::SiteId site : {lane.low, lane.high}) place_of(site);
  lanes_.insert(place, lane);
  return *seconds_.emplace(seconds);
}

const FinalRanges::Seconds* FinalRanges::find(config::Lane lane) const {
  const auto place = std::ranges::lower_bound(lanes_, lane);
  return place != lanes_.end() && *place == lane ? &seconds_[place - lanes_.begin()] : nullptr;
}

const RangeSet& FinalRanges::of_site(config::SiteId site) const {
  static const RangeSet none;
  const auto place = std::ranges::lower_bound(sites_, site);
  return place != sites_.end() && *place == site ? site_seconds_[place - sites_.begin()] : none;
}

RangeSet FinalRanges::of_both_sites(config::Lane lane) const {
  return lane.low < lane.high && shard_of(lane) == shard_ ? of_site(lane.low) & of_site(lane.high) : RangeSet();
}

RangeSet FinalRanges::withheld(config::Lane lane) const {
  const Seconds* held = find(lane);
  return held != nullptr ? held->withheld : RangeSet();
}

void FinalRanges::Seconds::take_from_partly(const RangeSet& taken) {
  for (auto& [segments, seconds] : partly) seconds -= taken;
  std::erase_if(partly, [](const auto& set) { return set.second.empty(); });
}

void FinalRanges::add(config::Lane lane, Second second, match::SegmentSet segments) {
  const SlotRange just{second, second + 1};
  if (segments == match::all_segments) return add(lane, just);
  const match::SegmentSet before = at(lane, second);
  const match::SegmentSet after = before | segments;
  if (after == before) return;
  if (after == match::all_segments) return add(lane, just);
  Seconds& seconds = seconds_of(lane);
  if (before != 0) seconds.take_from_partly(just);
  auto place = std::ranges::lower_bound(seconds.partly, after, {}, [](const auto& set) { return set.first; });
  if (place == seconds.partly.end() || place->first != after) place = seconds.partly.emplace(place, after, RangeSet());
  place->second.add(second);
}

void FinalRanges::add(config::Lane lane, const RangeSet& seconds) {
  if (seconds.empty()) return;
  Seconds& held = seconds_of(lane);
  held.take_from_partly(seconds);
  held.withheld -= seconds;
  held.wholly |= seconds;
}

void FinalRanges::withhold(config::Lane lane, const RangeSet& seconds) {
  if (const RangeSet open = seconds - this->seconds(lane); !open.empty()) seconds_of(lane).withheld |= open;
}

void FinalRanges::add_to_site(uint32_t shard, config::SiteId site, const RangeSet& seconds) {
  shard_ = shard;
  const size_t place = place_of(site);
  site_seconds_[place] |= seconds;
}

void FinalRanges::shorten() {
  size_t kept = 0;
  for (size_t index = 0; index < lanes_.size(); ++index) {
    Seconds& held = seconds_[index];
    const RangeSet implied = of_both_sites(lanes_[index]) - held.withheld;
    held.wholly -= implied;
    held.take_from_partly(implied);
    if (held == Seconds()) continue;
    if (kept != index) std::tie(lanes_[kept], seconds_[kept]) = std::pair(lanes_[index], std::move(held));
    ++kept;
  }
  lanes_.resize(kept);
  seconds_.resize(kept);
}

match::SegmentSet FinalRanges::at(config::Lane lane, Second second) const {
  static const Seconds unlisted;
  const Seconds* found = find(lane);
  const Seconds& held = found != nullptr ? *found : unlisted;
  if (held.wholly.contains(second) || (!held.withheld.contains(second) && of_both_sites(lane).contains(second)))
    return match::all_segments;
  for (const auto& [segments, seconds] : held.partly) {
    if (seconds.contains(second)) return segments;
  }
  return 0;
}

RangeSet FinalRanges::seconds(config::Lane lane, match::SegmentSet segments) const {
  RangeSet result = of_both_sites(lane);
  const Seconds* held = find(lane);
  if (held == nullptr) return result;
  result -= held->withheld;
  result |= held->wholly;
  for (const auto& [finished, seconds] : held->partly) {
    if ((segments & ~finished) == 0) result |= seconds;
  }
  return result;
}

Second FinalRanges::end() const {
  const RangeSet all = gained_since({});
  return all.empty() ? second_of(earliest_slot) : all.hull().end;
}

RangeSet FinalRanges::gained_since(const FinalRanges& before) const {
  RangeSet gained;
  const auto include = [&](config::Lane lane) { gained |= seconds(lane) - before.seconds(lane); };
  std::ranges::for_each(before.lanes_, include);
  for (size_t index = 0; index < lanes_.size(); ++index) {
    gained |= seconds_[index].wholly - before.seconds(lanes_[index]);
    for (const auto& [segments, seconds] : seconds_[index].partly)
      gained |= seconds - before.seconds(lanes_[index], segments);
  }
  for (size_t place = 0; place < sites_.size(); ++place) {
    if (before.sites_.empty()) {
      gained |= site_seconds_[place];
    } else if (!(site_seconds_[place] - before.of_site(sites_[place]) - gained).empty()) {
      for (const config::SiteId other : sites_) {
        if (const auto lane = config::Lane::between(sites_[place], other); shard_of(lane) == shard_) include(lane);
      }
    }
  }
  return gained;
}

RangeSet FinalRanges::written_off_in_all_lanes() const {
  RangeSet seconds;
  for (const auto& [hole, closed_before] : write_offs) {
    if (hole.heights.empty()) continue;  // The rest of another.
    const auto listed = lost_parts.listed_before.find(hole.heights.begin);
    seconds |= hole.seconds -
               SlotRange{earliest_slot, listed != lost_parts.listed_before.end() ? listed->second : earliest_slot};
  }
  return seconds;
}

RangeSet FinalRanges::written_off_in_parts() const {
  RangeSet seconds;
  for (const WriteOff& write_off : write_offs) seconds |= write_off.hole.seconds;
  return seconds - written_off_in_all_lanes();
}

RangeSet FinalRanges::written_off(config::Lane lane, match::SegmentSet segments) const {
  RangeSet seconds = written_off_in_all_lanes();
  for (const LostParts::Part& part : lost_parts.parts) {
    if (part.lane == lane && (part.segments & segments) != 0) seconds |= part.seconds;
  }
  return seconds;
}

Bytes FinalRanges::encode() const {
  const bool has_lost_parts = !lost_parts.listed_before.empty();
  constexpr size_t usual_bytes_for_each = 6;
  ByteWriter out;
  out.reserve((sites_.size() + lanes_.size()) * usual_bytes_for_each);
  out.fixed(has_lost_parts ? first_version_with_lost_parts : first_version_with_sites);
  out.varint(shard_);
  out.varint(sites_.size());
  for (config::SiteId previous = 0; const config::SiteId site : sites_)
    out.varint(site - std::exchange(previous, site));
  put_numbered(out, site_seconds_);
  out.varint(lanes_.size());
  for (auto previous = sites_.begin(); const config::Lane lane : lanes_) {
    const auto low = std::ranges::lower_bound(sites_, lane.low);
    out.varint(low - std::exchange(previous, low));
    out.varint(std::ranges::lower_bound(sites_, lane.high) - sites_.begin());
  }
  put_numbered(out, seconds_);
  put(out, fingerprints);
  put(out, write_offs);
  if (has_lost_parts) put(out, lost_parts);
  return out.take();
}

void FinalRanges::read_sites_and_lanes(ByteReader& in) {
  get(in, shard_);
  sites_.resize(in.count());
  for (config::SiteId previous = 0; config::SiteId & site : sites_) site = previous += in.varint();
  get_numbered(in, sites_.size(), site_seconds_);
  lanes_.resize(in.count());
  for (uint64_t low = 0; config::Lane & lane : lanes_) {
    low += in.varint();
    const uint64_t high = in.varint();
    if (std::max(low, high) >= sites_.size()) return in.reject();
    lane = {sites_[low], sites_[high]};
  }
  get_numbered(in, lanes_.size(), seconds_);
  get(in, fingerprints);
}

void FinalRanges::read_every_lane(ByteReader& in) {
  lanes_.resize(in.count());
  seconds_.reserve(lanes_.size());
  for (config::Lane& lane : lanes_) {
    get(in, lane);
    sites_.insert(sites_.end(), {lane.low, lane.high});
    Seconds& held = seconds_.emplace_back();
    for (size_t left = in.count(); left > 0 && !in.failed(); --left) {
      // In one byte, all the main segments stand for all.
      const match::SegmentSet segments = in.fixed<uint8_t>();
      get(in, segments == match::main_segments ? held.wholly : held.partly.emplace_back(segments, RangeSet()).second);
    }
  }
  std::ranges::sort(sites_);
  sites_.erase(std::ranges::unique(sites_).begin(), sites_.end());
  site_seconds_.resize(sites_.size());
}

Result<FinalRanges> FinalRanges::decode(ByteView bytes) {
  ByteReader in(bytes);
  const auto version = in.fixed<uint8_t>();
  if (version == 0 || version > format.version)
    return fail("{} have version {}, and this release reads up to {}", format.name, version, format.version);
  FinalRanges ranges;
  version >= first_version_with_sites ? ranges.read_sites_and_lanes(in) : ranges.read_every_lane(in);
  if (version >= first_version_with_write_offs) get(in, ranges.write_offs);
  if (version >= first_version_with_lost_parts) get(in, ranges.lost_parts);
  if (in.failed() || !in.rest().empty()) return fail("{} are damaged", format.name);
  const auto is_in_order = [](const auto& all) {
    return std::ranges::adjacent_find(all, std::greater_equal()) == all.end();
  };
  if (!is_in_order(ranges.sites_) || !is_in_order(ranges.lanes_)) return fail("{} are out of order", format.name);
  return ranges;
}

}  // namespace sojourn::store
