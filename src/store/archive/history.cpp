#include "store/archive/history.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

namespace sojourn::store {
namespace {

template <typename Pointer>
Pointer covering(const std::map<int64_t, Pointer>& by_first_height, int64_t height) {
  auto found = by_first_height.upper_bound(height);
  if (found == by_first_height.begin()) return nullptr;
  return (--found)->second->heights.contains(height) ? found->second : nullptr;
}

}  // namespace

PackPtr Shelves::pack_at(Tier tier, int64_t height) const { return covering(packs[index_of(tier)], height); }

std::vector<PackPtr> Shelves::packs_within(Tier tier, Range heights) const {
  std::vector<PackPtr> found;
  const auto& shelf = packs[index_of(tier)];
  for (auto at = shelf.lower_bound(heights.begin); at != shelf.end() && at->second->heights.end <= heights.end; ++at) {
    found.push_back(at->second);
  }
  return found;
}

std::vector<PackPtr> Shelves::packs_during(Tier tier, Range times) const {
  std::vector<PackPtr> found;
  const auto& shelf = by_end[index_of(tier)];
  for (auto at = shelf.upper_bound({times.begin, INT64_MAX}); at != shelf.end(); ++at) {
    if (overlap(at->second->times, times)) found.push_back(at->second);
  }
  return found;
}

RangeSet Shelves::accounted(Tier tier) const { return held[index_of(tier)] | expired[index_of(tier)].heights; }

void Shelves::add(const PackPtr& pack) {
  const size_t tier = index_of(pack->tier);
  packs[tier][pack->heights.begin] = pack;
  by_end[tier][{pack->times.end, pack->heights.begin}] = pack;
  held[tier].add(pack->heights);
  bytes[tier] += pack->bytes;
}

void Shelves::remove(const Pack& pack) {
  const size_t tier = index_of(pack.tier);
  by_end[tier].erase({pack.times.end, pack.heights.begin});
  held[tier] -= pack.heights;
  bytes[tier] -= pack.bytes;
  packs[tier].erase(int64_t{pack.heights.begin});
}

PagePtr History::page_at(int64_t height) const { return covering(pages, height); }

std::optional<Second> History::stamp_of(const Page& page) const {
  const auto& shelf = shelves->packs[index_of(Tier::seconds)];
  const auto next = shelf.upper_bound(page.heights.begin);
  return next != shelf.end() ? std::optional(next->second->stamp) : std::nullopt;
}

RangeSet History::blocks() const {
  RangeSet heights = shelves->held[index_of(Tier::seconds)];
  for (const auto& [first, page] : pages) heights |= page->held;
  return heights;
}

RangeSet History::lacking(Tier tier) const {
  const RangeSet needed =
      tier == Tier::seconds ? RangeSet({1, height() + 1}) - blocks() : shelves->expired[index_of(tier) - 1].heights;
  RangeSet lacking = needed - shelves->accounted(tier);
  if (tier != Tier::seconds) return lacking;
  for (const WriteOff& write_off : write_offs()) lacking -= write_off.hole.heights;
  return lacking;
}

std::span<const WriteOff> History::write_offs() const {
  return tip ? tip->final_ranges.write_offs : std::span<const WriteOff>();
}

RangeSet History::lost() const {
  RangeSet heights;
  for (const WriteOff& write_off : write_offs()) heights.add(write_off.hole.heights);
  return heights.empty() ? heights : heights - blocks() - shelves->accounted(Tier::seconds);
}

RangeSet History::lost_seconds(Range heights) const {
  const RangeSet gone = lost() & heights;
  RangeSet seconds;
  for (const WriteOff& write_off : write_offs()) {
    if (!gone.overlaps(write_off.hole.heights)) continue;
    const int64_t first = (gone & write_off.hole.heights).hull().begin;
    const WriteOff* rest = first > write_off.hole.heights.begin ? rest_of(write_offs(), first) : nullptr;
    seconds |= (rest != nullptr ? *rest : write_off).hole.seconds;
  }
  return seconds;
}

const WriteOff* rest_of(std::span<const WriteOff> write_offs, int64_t end) {
  const auto found =
      std::ranges::find(write_offs, Range{end, end}, [](const WriteOff& one) { return one.hole.heights; });
  return found != write_offs.end() ? &*found : nullptr;
}

std::map<int64_t, RangeSet> History::rests_of_write_offs() const {
  std::map<int64_t, RangeSet> rests;
  const RangeSet gone = lost();
  for (const auto& [hole, closed_before] : write_offs()) {
    // The write-off of blocks below a head that is held closes nothing.
    if (closed_before == latest_slot || gone.overlaps(hole.heights)) continue;
    const WriteOff* rest = rest_of(write_offs(), hole.heights.end);
    rests[hole.heights.end] = rest != nullptr ? rest->hole.seconds : hole.seconds;
  }
  return rests;
}

RangeSet History::seconds_lost_for_good() const {
  RangeSet seconds;
  for (const auto& [height, rest] : rests_of_write_offs()) seconds |= rest;
  for (const WriteOff& write_off : write_offs())
    seconds |= lost_seconds(write_off.hole.heights) & Range{earliest_slot, write_off.closed_before};
  return seconds;
}

std::string describe_period(const RangeSet& seconds) {
  constexpr size_t most_named = 3;
  const auto utc = [](Second second) { return fmt::format("{:%F %T}", fmt::gmtime(second)); };
  std::vector<std::string> periods;
  for (const Range range : seconds.range_count() > most_named ? RangeSet(seconds.hull()) : seconds) {
    periods.push_back(range.begin <= 0 ? "before " + utc(range.end)
                                       : fmt::format("from {} until {}", utc(range.begin), utc(range.end)));
  }
  return fmt::format("{} UTC", fmt::join(periods, " and "));
}

match::SegmentSet segments_asked_for(const results::Query& query, int direction) {
  match::SegmentSet asked = 0;
  for (int index = 0; index < match::segment_count; ++index) {
    const auto segment = static_cast<match::Segment>(index);
    if (query.segment.value_or(segment) == segment ||
        (query.with_legs && query.segment == results::filed_under(segment)))
      asked |= match::segment_bit(direction, segment);
  }
  return asked;
}

results::Omission lost_results(Shard shard, const RangeSet& seconds) {
  return {.text = fmt::format("shard {} has lost the results that it had {}", shard, describe_period(seconds)),
          .kind = results::Omission::Kind::lost,
          .seconds = seconds,
          .shard = shard};
}

bool History::outruns_tip() const {
  return std::ranges::any_of(all_tiers, [&](Tier tier) { return shelves->accounted(tier).hull().end > height() + 1; });
}

uint64_t History::bytes() const {
  uint64_t total = 0;
  for (const Tier tier : all_tiers) total += shelves->bytes[index_of(tier)] + shortcuts->bytes[index_of(tier)];
  for (const auto& [first, page] : pages) total += page->file->size();
  return total;
}

bool History::holds(const Pack& pack) const {
  const PackPtr held = is_shortcut(pack.tier) ? shortcuts->pack_at(pack.tier, pack.times.begin)
                                              : shelves->pack_at(pack.tier, pack.heights.begin);
  return held.get() == &pack;
}

void History::change_shelves(const std::function<void(Shelves&)>& change) {
  auto changed = std::make_shared<Shelves>(*shelves);
  change(*changed);
  shelves = std::move(changed);
}

}  // namespace sojourn::store
