#include "store/archive/shortcuts.h"

#include "store/archive/library.h"

namespace sojourn::store {
namespace {

constexpr Format list_format{"the list of shortcuts", 1};

struct ListedShelf {
  RangeSet done;
  std::map<Second, int64_t> end_heights;  ///< By start. They tell a pack from an older one that a crash brought back.
};

struct List {
  results::BlockHeader basis;
  RangeSet lost;
  std::map<Tier, ListedShelf> shelves;
};

/// What begins late in a day may show only with what follows, and an hour's usual state is learnt from those before.
constexpr Second episodes_look_back = results::usual_span + 3600;
constexpr Second episodes_look_ahead = Second{2} * 3600;

}  // namespace

Range reach_of(Tier tier, Range period) {
  return has_episodes(tier) ? Range{period.begin - episodes_look_back, period.end + episodes_look_ahead} : period;
}

RangeSet periods_reaching(Tier tier, const RangeSet& times) {
  const Range margins = reach_of(tier, {});
  RangeSet reached;
  for (const Range& range : times) reached.add({range.begin - margins.end, range.end - margins.begin});
  return widened(reached, resolution_of(tier));
}

PackPtr Shortcuts::pack_at(Tier tier, Second start) const {
  const std::vector<PackPtr> found = packs_within(tier, Range{start, start + resolution_of(tier)});
  return found.empty() ? nullptr : found.front();
}

std::vector<PackPtr> Shortcuts::packs_within(Tier tier, const RangeSet& times) const {
  std::vector<PackPtr> found;
  if (!shelves.contains(tier)) return found;
  const auto& packs = shelves.at(tier).packs;
  for (const Range& range : times) {
    for (auto at = packs.lower_bound(range.begin); at != packs.end() && at->second->times.end <= range.end; ++at)
      found.push_back(at->second);
  }
  return found;
}

std::vector<PackPtr> Shortcuts::all_packs() const {
  std::vector<PackPtr> all;
  for (const auto& [tier, shelf] : shelves) {
    for (const auto& [start, pack] : shelf.packs) all.push_back(pack);
  }
  return all;
}

RangeSet Shortcuts::done(Tier tier) const { return shelves.contains(tier) ? shelves.at(tier).done : RangeSet(); }

void Shortcuts::add(const PackPtr& pack) {
  shelves[pack->tier].packs[pack->times.begin] = pack;
  shelves[pack->tier].done.add(pack->times);
  bytes[index_of(source_of(pack->tier))] += pack->bytes;
}

void Shortcuts::forget(Tier tier, const RangeSet& periods, std::vector<PackPtr>& removed) {
  for (const PackPtr& pack : packs_within(tier, periods)) {
    shelves[tier].packs.erase(pack->times.begin);
    bytes[index_of(source_of(tier))] -= pack->bytes;
    removed.push_back(pack);
  }
  shelves[tier].done -= periods;
}

RangeSet changed_since(const History& history, const Tip& basis, const RangeSet& lost) {
  const bool is_at_it = history.tip && history.tip->hash == basis.hash;
  if (!is_at_it && std::cmp_less_equal(history.height(), basis.header.height)) return all_time;
  RangeSet changed = is_at_it ? RangeSet() : history.tip->final_ranges.gained_since(basis.final_ranges);
  const RangeSet lost_now = history.lost();
  const RangeSet lost_or_found = (lost_now - lost) | (lost - lost_now);
  for (const auto& [hole, closed_before] : history.write_offs()) {
    // A later write-off may have put other blocks in the place of those that were summed.
    if (lost_or_found.overlaps(hole.heights) || std::cmp_greater(hole.heights.end, basis.header.height))
      changed |= hole.seconds;
  }
  return changed & all_time;
}

std::string shortcuts_file_name(Shard shard) { return folder_of(shard) + "shortcuts.v1"; }

Result<> save_shortcuts(Disk& disk, Shard shard, const Shortcuts& shortcuts) {
  List list{shortcuts.basis ? shortcuts.basis->header : results::BlockHeader(), shortcuts.lost};
  for (const auto& [tier, shelf] : shortcuts.shelves) {
    list.shelves[tier].done = shelf.done;
    for (const auto& [start, pack] : shelf.packs) list.shelves[tier].end_heights[start] = pack->heights.end;
  }
  return save_whole(disk, shortcuts_file_name(shard), pack(list_format, list));
}

Shortcuts load_shortcuts(Disk& disk, Shard shard, std::span<const Pack> found) {
  if (found.empty()) return {};
  auto list = load_whole(disk, shortcuts_file_name(shard)).and_then([](const std::optional<SharedBytes>& bytes) {
    return unpack<List>(list_format, bytes.value_or(SharedBytes()));
  });
  const auto basis = list.and_then([](const List& read) { return tip_of(read.basis); });
  if (!basis) return {};
  Shortcuts shortcuts{*basis, list->lost};
  for (const Tier tier : shortcut_tiers) {
    RangeSet packed;
    for (const auto& [start, end_height] : list->shelves[tier].end_heights)
      packed.add({start, start + resolution_of(tier)});
    shortcuts.shelves[tier].done = list->shelves[tier].done - packed;
  }
  for (const Pack& pack : found) {
    auto& unmatched = list->shelves[pack.tier].end_heights;
    const auto listed = unmatched.find(pack.times.begin);
    if (listed == unmatched.end() || listed->second != pack.heights.end) continue;
    unmatched.erase(listed);
    shortcuts.add(std::make_shared<const Pack>(pack));
  }
  return shortcuts;
}

}  // namespace sojourn::store
