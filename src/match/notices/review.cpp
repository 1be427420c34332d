#include "match/notices/review.h"

#include "match/notices/unchecked.h"

namespace sojourn::match {
namespace {

/// Beyond these limits a review grows coarser, and doubts more.
constexpr size_t most_doubts = 128;
constexpr size_t most_ranges = 128;
constexpr size_t most_closed_ranges = 256;
constexpr size_t most_exact_ranges = 4096;
constexpr Second coarse_doubt_seconds = 600;
constexpr size_t most_lists_of_vias = 32;

/// Fills the shortest gap between two of the ranges.
RangeSet coarser(RangeSet seconds) {
  SlotRange shortest = seconds.hull();
  for (const SlotRange* range = seconds.begin() + 1; range != seconds.end(); ++range) {
    const SlotRange gap{range[-1].end, range->begin};
    if (gap.end - gap.begin < shortest.end - shortest.begin) shortest = gap;
  }
  seconds.add(shortest);
  return seconds;
}

TapDoubt as_kept(TapDoubt doubt, const Review& review) {
  // These must leave room for the doubts about the tap itself.
  if (is_of_unchecked_lanes(doubt))
    return review.doubts.size() < most_doubts / 2 || review.doubts.contains(doubt) ? doubt : unchecked_by(0);
  // A site is contradicted by each other site in a few ways at most, and no coarser doubt could stand for that.
  const bool has_room = review.doubts.size() < most_doubts || doubt.trait == 0 || review.doubts.contains(doubt) ||
                        doubt.kind == batch::Notice::Kind::wrong_source;
  return has_room ? doubt : TapDoubt{batch::Notice::Kind::lacks_flows};
}

}  // namespace

SlotRange seconds_of(const batch::Notice& notice) {
  return {second_of(notice.slots.begin), second_of(notice.slots.end - 1) + 1};
}

void Review::add(TapDoubt doubt, const RangeSet& seconds) {
  RangeSet open = seconds - covered(doubt);
  if (open.empty()) return;
  // Closed seconds cannot change, so only longer doubts keep their ranges from adding up.
  size_t ranges = 0;
  for (const auto& [other, doubted] : doubts) ranges += doubted.range_count();
  if (ranges >= most_exact_ranges) open.add({open.hull().begin, open.hull().end + coarse_doubt_seconds});
  RangeSet& doubted = doubts[as_kept(doubt, *this)];
  open |= doubted - closed;
  while (open.range_count() > most_ranges) open = coarser(std::move(open));
  doubted |= open - closed;
}

std::vector<TapDoubt> Review::doubts_in(Second second) const {
  std::vector<TapDoubt> found;
  for (const auto& [doubt, seconds] : doubts) {
    if (seconds.contains(second)) found.push_back(doubt);
  }
  return found;
}

void Review::close(const RangeSet& seconds, const batch::Vias& their_vias) {
  RangeSet now_closed = closed | seconds;
  while (now_closed.range_count() > most_closed_ranges) now_closed = coarser(std::move(now_closed));
  const RangeSet open = now_closed - closed;
  closed = std::move(now_closed);
  if (open.empty() || their_vias.empty()) return;
  auto list = std::ranges::find_if(vias, [&](const auto& one) { return one.first == their_vias; });
  if (list == vias.end())
    list = vias.size() < most_lists_of_vias ? vias.emplace(list, their_vias, RangeSet()) : list - 1;
  list->second |= open;
}

std::span<const batch::Via> Review::vias_in(Second second) const {
  for (const auto& [list, seconds] : vias) {
    if (seconds.contains(second)) return list;
  }
  return {};
}

RangeSet Review::covered(TapDoubt doubt) const {
  const auto doubted = doubts.find(as_kept(doubt, *this));
  return doubted != doubts.end() ? closed | doubted->second : closed;
}

void Review::keep(SlotRange seconds) {
  closed &= seconds;
  for (auto& [list, listed] : vias) listed &= seconds;
  std::erase_if(vias, [](const auto& entry) { return entry.second.empty(); });
  for (auto& [doubt, doubted] : doubts) doubted &= seconds;
  std::erase_if(doubts, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace sojourn::match
