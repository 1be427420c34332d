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

/// When packs are joined, most of their intervals lie in only one of them.
bool is_summed_already(std::span<const Walk::Ref> group, Tier tier) {
  const Source* const source = group.front().opened->source;
  return source->tier() == tier &&
         std::ranges::all_of(group, [source](const Walk::Ref& ref) { return ref.opened->source == source; });
}

std::vector<Source> sources_of(const Recipe& recipe) {
  std::vector<Source> sources;
  for (const PackPtr& input : recipe.inputs) {
    if (!input->times.empty()) sources.push_back({.times = input->times, .holder = input});
  }
  for (const Page::Held& one : recipe.page ? recipe.page->blocks : std::span<const Page::Held>()) {
    if (recipe.heights.contains(one.height) && !one.times.empty())
      sources.push_back({.times = one.times, .holder = recipe.page, .block = one.block});
  }
  return sources;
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

Result<std::unique_ptr<RollUp>> RollUp::start(Library& library, const Recipe& recipe, const WantedPools& wanted) {
  if (recipe.page || recipe.inputs.front()->tier == Tier::seconds) {
    Second earliest = all_time.end;
    for (const Source& source : sources_of(recipe)) earliest = std::min(earliest, source.times.hull().begin);
    return std::unique_ptr<RollUp>(new RollUp(library, recipe, {}, pools_wanted_in(wanted, {earliest, all_time.end})));
  }
  return PoolSources::find(library.reader(), *library.history(recipe.shard()), recipe.inputs, recipe.tier, wanted,
                           recipe.adds_pools)
      .map([&](const PoolSources& found) {
        return std::unique_ptr<RollUp>(new RollUp(library, recipe, found, found.gaps()));
      });
}

RollUp::RollUp(Library& library, const Recipe& recipe, PoolSources pool_sources, PoolGaps pools)
    : PackJob(library, {.shard = recipe.shard(),
                        .tier = recipe.tier,
                        .heights = recipe.heights,
                        .stamp = recipe.stamp(),
                        .edition = recipe.adds_pools ? recipe.inputs.front()->edition + 1 : 0}),
      pool_sources_(std::move(pool_sources)),
      pools_(std::move(pools)) {
  add_stage(sources_of(recipe), {.table = Table::paths}, std::bind_front(&RollUp::add_paths, this));
  if (recipe.tier == Tier::minutes)
    add_stage(sources_of(recipe), {.table = Table::flows}, std::bind_front(&RollUp::add_flows, this));
  if (recipe.tier == Tier::minutes && !recipe.page && recipe.inputs.front()->tier == Tier::minutes)
    add_stage(sources_of(recipe), {.table = Table::losses}, std::bind_front(&RollUp::copy_losses, this));
  add_stage(pool_sources_.sources(), {}, std::bind_front(&RollUp::add_pools, this));
}

Result<bool> RollUp::add_paths(Group group) {
  if (is_summed_already(group, pack().tier)) return add_copies(group).map([] { return true; });
  SOJOURN_TRY(add_sums(group, {.roll_up = true, .by_carrier = true, .traces = true, .classes = true}));
  return true;
}

Result<bool> RollUp::add_flows(Group group) {
  if (is_summed_already(group, pack().tier)) {
    copied_[group.front().direction].add(walk().interval());
    return add_copies(group).map([] { return true; });
  }
  SOJOURN_TRY(add_sums(group, {.kind = RowKind::flow, .roll_up = true}, [&] { return pool_new_minutes(group); }));
  return true;
}

Result<> RollUp::pool_new_minutes(Group group) {
  if (group.front().opened->source->tier() != Tier::seconds) return {};
  // Pools are made from the minute's flows and not from their seconds, so that they equal a reader's sum of the minute.
  std::vector<results::LazySheet> flows;
  for (const results::Sheet& sheet : unwritten()) {
    if (sheet.name.table == Table::flows)
      flows.push_back({sheet.name.time, sheet.outline->first, [bytes = sheet.bytes] { return bytes; }});
  }
  for (const auto& [pool, gaps] : pools_) SOJOURN_TRY(add_pool(group, pool, flows));
  return {};
}

Result<bool> RollUp::copy_losses(Group group) {
  if (copied_[group.front().direction].contains(walk().interval())) SOJOURN_TRY(add_copies(group));
  return true;
}

Result<bool> RollUp::add_pools(Group group) {
  // A busy direction's hour of flows would take far more than one call's share of time.
  constexpr size_t most_sheets = 1024;
  const bool is_last = group.size() - pooled_sheets_ <= most_sheets;
  group = group.subspan(pooled_sheets_, is_last ? std::dynamic_extent : most_sheets);
  pooled_sheets_ = is_last ? 0 : pooled_sheets_ + most_sheets;
  for (auto& [pool, gaps] : pools_) {
    const std::vector<Walk::Ref> refs = pool_sources_.refs_for(pool, group);
    const uint64_t unweighed_before = walk().unweighed_sheets();
    SOJOURN_TRY(add_pool(group, pool, walk().sheets_of(refs)));
    if (walk().unweighed_sheets() != unweighed_before) gaps.add(walk().interval());
  }
  return true;
}

Result<> RollUp::finish() {
  return writer().finish(pools_).and_then([&](const PackPtr& pack) { return library().install(pack); });
}

}  // namespace sojourn::store
