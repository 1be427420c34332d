#include "store/archive/upkeep/roll_up.h"

#include <set>

namespace sojourn::store {
namespace {

using results::RowKind;

constexpr Second nearly_a_minute = 45;

/// The first aligned range of `length` heights that lies wholly in `heights` and that `wanted` accepts.
std::optional<Range> first_aligned(const RangeSet& heights, int64_t length, const auto& wanted) {
  for (const Range& range : heights) {
    for (int64_t begin = round_up(range.begin - 1, length) + 1; begin + length <= range.end; begin += length) {
      if (wanted(Range{begin, begin + length})) return Range{begin, begin + length};
    }
  }
  return std::nullopt;
}

std::optional<Recipe> coarsening(const Shelves& shelves, Tier from, Tier to, int64_t length, const auto& wanted) {
  const auto heights = first_aligned(shelves.held[index_of(from)] - shelves.accounted(to), length, wanted);
  return heights ? std::optional(Recipe{to, *heights, shelves.packs_within(from, *heights)}) : std::nullopt;
}

std::optional<Recipe> joining(const Shelves& shelves, Tier tier, int64_t length) {
  const auto is_in_pieces = [&](Range range) { return shelves.pack_at(tier, range.begin)->heights.end < range.end; };
  const auto heights = first_aligned(shelves.held[index_of(tier)], length, is_in_pieces);
  return heights ? std::optional(Recipe{tier, *heights, shelves.packs_within(tier, *heights)}) : std::nullopt;
}

/// A page with written-off heights is rolled up in the pieces between them. Every replica cuts it in the same places,
/// and a piece that turns up later is rolled up by itself.
std::optional<Recipe> piece_of_a_page(const History& history) {
  const RangeSet has_minutes = history.shelves->accounted(Tier::minutes);
  for (const auto& [first, page] : history.pages) {
    const std::optional<Second> stamp = history.stamp_of(*page);
    if (!stamp) continue;
    std::set<int64_t> cuts;
    for (const WriteOff& write_off : history.write_offs())
      cuts.insert({write_off.hole.heights.begin, write_off.hole.heights.end});
    for (const Range& rest : RangeSet(page->heights) - has_minutes) {
      for (Range piece{rest.begin, rest.begin}; piece.end < rest.end;) {
        const auto cut = cuts.upper_bound(piece.end);
        piece = {piece.end, cut == cuts.end() ? rest.end : std::min(*cut, rest.end)};
        if (piece != page->heights && page->held.contains(piece)) return Recipe{Tier::minutes, piece, {}, page, *stamp};
      }
    }
  }
  return std::nullopt;
}

/// Hours for less than a book, so that its minutes can expire.
std::optional<Recipe> short_hours(const History& history, const ArchiveLayout& layout, bool over_cap) {
  const Shelves& shelves = *history.shelves;
  const RangeSet has_hours = shelves.accounted(Tier::hours);
  const RangeSet never_whole = has_hours | history.lost() | shelves.expired[index_of(Tier::minutes)].heights;
  for (const Range& range : shelves.held[index_of(Tier::minutes)] - has_hours) {
    for (int64_t height = range.begin; height < range.end;) {
      const PackPtr pack = shelves.pack_at(Tier::minutes, height);
      if (never_whole.overlaps(aligned_around(height, layout.book_blocks())) ||
          (over_cap && shelves.expired[index_of(Tier::seconds)].heights.contains(pack->heights)))
        return Recipe{Tier::hours, pack->heights, {pack}};
      height = pack->heights.end;
    }
  }
  return std::nullopt;
}

}  // namespace

Second Recipe::stamp() const { return page ? page_stamp : std::ranges::max(inputs, {}, &Pack::stamp)->stamp; }

std::optional<Recipe> next_recipe(const History& history, const ArchiveLayout& layout, Second overdue_before,
                                  bool over_cap) {
  const Shelves& shelves = *history.shelves;
  const auto any = [](Range) { return true; };
  const auto stands_alone = [&](Range heights) {
    const PackPtr page = shelves.pack_at(Tier::seconds, heights.begin);
    return over_cap || page->times.end - page->times.begin >= nearly_a_minute || page->stamp < overdue_before;
  };
  if (auto recipe = coarsening(shelves, Tier::seconds, Tier::minutes, layout.quire_blocks(), any)) return recipe;
  if (auto recipe = coarsening(shelves, Tier::seconds, Tier::minutes, layout.page_blocks, stands_alone)) return recipe;
  if (auto recipe = piece_of_a_page(history)) return recipe;
  if (auto recipe = coarsening(shelves, Tier::minutes, Tier::hours, layout.book_blocks(), any)) return recipe;
  if (auto recipe = short_hours(history, layout, over_cap)) return recipe;
  if (auto recipe = joining(shelves, Tier::minutes, layout.book_blocks())) return recipe;
  if (auto recipe = joining(shelves, Tier::hours, layout.book_blocks())) return recipe;
  return joining(shelves, Tier::hours, layout.volume_blocks());
}

RollUp::RollUp(Library& library, const Recipe& recipe) : library_(library) {
  Pack pack{.shard = recipe.shard(), .tier = recipe.tier, .heights = recipe.heights, .stamp = recipe.stamp()};
  for (const PackPtr& input : recipe.inputs) {
    if (!input->times.empty()) sources_.push_back({.times = input->times, .holder = input});
  }
  for (const Page::Held& one : recipe.page ? recipe.page->blocks : std::span<const Page::Held>()) {
    if (recipe.heights.contains(one.height) && !one.times.empty())
      sources_.push_back({.times = one.times, .holder = recipe.page, .block = one.block});
  }
  writer_ = library.start_pack(pack);
  start_walk(RowKind::path);
}

void RollUp::start_walk(RowKind kind) {
  kind_ = kind;
  const Second step = resolution_of(writer_->pack().tier);
  walk_.emplace(library_.reader(), directions_, sources_,
                Walk::Rules{.table = results::table_of(kind), .interval_at = [step](Second time) {
                              return Range{round_down(time, step), round_down(time, step) + step};
                            }});
}

Result<> RollUp::add_up(std::span<const Walk::Ref> group) {
  const auto& [src_site, dst_site] = directions_[group.front().direction];
  sheet_writer_.begin({walk_->interval().begin, src_site, dst_site}, kind_);
  Result<> written;
  SOJOURN_TRY(merger_.merge(walk_->sheets_of(group),
                            {.kind = kind_,
                             .roll_up = true,
                             .by_carrier = kind_ == RowKind::path,
                             .traces = kind_ == RowKind::path,
                             .classes = kind_ == RowKind::path},
                            [&](const FlowKey& flow, std::span<const results::Figures* const> rows) {
                              sheet_writer_.add(flow, rows);
                              if (!sheets_.empty()) written = writer_->add(std::exchange(sheets_, {}));
                              return written.has_value();
                            }));
  SOJOURN_TRY(written);
  sheet_writer_.finish();
  return writer_->add(std::exchange(sheets_, {}));
}

Result<bool> RollUp::work(int64_t& budget) {
  while (budget > 0) {
    if (next_group_ < walk_->groups().size()) {
      const uint64_t before = walk_->cost();
      SOJOURN_TRY(add_up(walk_->groups()[next_group_++]));
      budget -= static_cast<int64_t>(walk_->cost() - before);
      continue;
    }
    next_group_ = 0;
    const auto more = walk_->next();
    SOJOURN_TRY(more);
    if (*more) continue;
    if (kind_ == RowKind::path && writer_->pack().tier == Tier::minutes) {
      start_walk(RowKind::flow);
      continue;
    }
    constexpr int64_t file_cost = 1 << 20;
    budget -= file_cost;
    const auto pack = writer_->finish();
    SOJOURN_TRY(pack);
    SOJOURN_TRY(library_.install(*pack));
    return true;
  }
  return false;
}

}  // namespace sojourn::store
