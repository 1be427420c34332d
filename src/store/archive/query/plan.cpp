#include "store/archive/query/plan.h"

#include "results/sheets/sheet_writer.h"
#include "store/inventory.h"

namespace sojourn::store {
namespace {

using results::Query;
using results::RowKind;
using results::State;

/// Rows longer than this are made shard by shard, since their listings would not fit in memory together.
constexpr Second longest_joint_interval = 600;

Second on_axis(Second time) { return std::clamp(time, 2 * second_of(earliest_slot), 2 * second_of(latest_slot)); }

void add_times(ByTier<RangeSet>& times, const results::LazySheet& roll_up) {
  const Tier tier = roll_up.length == resolution_of(Tier::hours) ? Tier::hours : Tier::minutes;
  times[index_of(tier)].add({roll_up.time, roll_up.time + roll_up.length});
}

Source source_of_pool(const FlowPool& pool, const Holder& holder, const RangeSet& times) {
  return {.times = times, .holder = holder, .table = Table::pools, .pool = pool.key()};
}

bool has_had(const History& history, config::Lane lane) {
  // Blocks that were written off may have had lanes that no other block knows.
  if (shard_of(lane) == history.shard && !history.write_offs().empty()) return true;
  return history.tip && !history.tip->final_ranges.seconds(lane, 0).empty();
}

RangeSet times_of_roll_ups(const Shelves& shelves, Tier tier, Range heights) {
  RangeSet times;
  for (int64_t height = heights.begin; height < heights.end;) {
    const PackPtr pack = shelves.pack_at(tier, height);
    times.add(pack->times);
    height = pack->heights.end;
  }
  return times;
}

/// What is final in the first block after the expired ones.
std::optional<FinalRanges> final_at_expiry(Reader& reader, const History& history) {
  const int64_t end = history.shelves->expired[index_of(Tier::seconds)].heights.hull().end;
  const RangeSet later = history.blocks() & Range{end, greatest_height};
  if (later.empty()) return std::nullopt;
  const auto final = reader.block_at(history, later.hull().begin).and_then([](const Block& block) {
    return FinalRanges::decode(block.header.final_ranges.view());
  });
  return final ? std::optional(*final) : std::nullopt;
}

LooseSheets listed_sheets(const std::vector<results::Sheet>& sheets) {
  LooseSheets loose;
  ByTable<ListingBuilder> builders;
  for (const results::Sheet& sheet : sheets) {
    builders[index_of(sheet.name.table)].add(sheet, 0, loose.sheets.size());
    loose.sheets.push_back(sheet.bytes);
  }
  std::ranges::transform(builders, loose.listings.begin(), &ListingBuilder::finish);
  return loose;
}

LooseSheets loose_sheets_of(const match::Verdict& verdict, RowKind kind, uint8_t segments,
                            std::span<const uint32_t> only_flows) {
  results::Labels labels;
  std::vector<results::Sheet> sheets;
  const auto is_open = [&](const match::SegmentVerdict& one) { return (segments >> index_of(one.segment) & 1) != 0; };
  results::SheetWriter writer(labels, sheets);
  results::write_sheets(verdict, kind, is_open, writer, only_flows);
  return listed_sheets(sheets);
}

Provisional provisional_of(const std::shared_ptr<const match::Verdict>& verdict, RowKind kind, uint8_t segments,
                           ProvisionalSheets& cache) {
  const auto write = [=, &cache](std::span<const uint32_t> only_flows) -> Result<std::shared_ptr<const LooseSheets>> {
    if (only_flows.empty()) return cache.of(verdict, kind, segments);
    return std::make_shared<const LooseSheets>(loose_sheets_of(*verdict, kind, segments, only_flows));
  };
  return {.verdict = verdict, .segments = segments, .write = write};
}

Provisional provisional_of(const SettledRowsPtr& rows, RowKind kind, ProvisionalSheets& cache) {
  return {.verdict =
              std::make_shared<const match::Verdict>(match::Verdict{rows->time(), rows->src_site(), rows->dst_site()}),
          .write = [=, &cache](std::span<const uint32_t>) { return cache.of(rows, kind); },
          .is_encoded = true};
}

}  // namespace

Grid::Grid(const Query& query)
    : step_(query.step),
      has_hours_(query.kind == RowKind::path || query.pools),
      is_for_a_report_(query.step == 0 && query.by_carrier),
      window_{on_axis(query.start), on_axis(query.end)} {
  for (const results::Exclusion& one : query.exclusions)
    cuts_.insert(cuts_.end(), {on_axis(one.start), on_axis(one.end)});
  if (step_ == 0 || window_.empty()) return;
  const auto resume = results::resume_position(query);
  if (resume && query.order == results::Order::time) window_.begin = std::max(window_.begin, on_axis(resume->time));
  window_ = {round_down(window_.begin, step_), round_up(window_.end, step_)};
}

Range Grid::interval_at(Second time) const {
  return step_ == 0 ? window_ : Range{round_down(time, step_), round_down(time, step_) + step_};
}

RangeSet Grid::served_by(Tier tier) const {
  const Second resolution = resolution_of(tier);
  if (step_ % resolution != 0 || (tier == Tier::hours && !has_hours_)) return {};
  RangeSet times = Range{round_up(window_.begin, resolution), round_down(window_.end, resolution)};
  for (const Second cut : cuts_) times -= Range{round_down(cut, resolution), round_up(cut, resolution)};
  return times;
}

RangeSet Grid::served_only_by(Tier tier) const {
  return served_by(tier) - (tier != all_tiers.back() ? served_by(all_tiers[index_of(tier) + 1]) : RangeSet());
}

Result<std::shared_ptr<const LooseSheets>> ProvisionalSheets::find_or_make(
    const std::shared_ptr<const void>& source, RowKind kind, uint8_t segments,
    const std::function<Result<LooseSheets>()>& make) {
  const std::tuple key(source.get(), kind, segments);
  std::shared_ptr<const Kept> kept = kept_.find(key);
  if (!kept || kept->source.lock() != source) {
    auto made = make();
    SOJOURN_TRY(made);
    kept = std::make_shared<const Kept>(Kept{source, std::move(*made)});
    size_t bytes = 1024;
    for (const SharedBytes& sheet : kept->sheets.sheets) bytes += sheet.size() + sizeof(results::Sheet);
    kept_.put(key, kept, bytes);
  }
  return std::shared_ptr<const LooseSheets>(kept, &kept->sheets);
}

Result<std::shared_ptr<const LooseSheets>> ProvisionalSheets::of(const std::shared_ptr<const match::Verdict>& verdict,
                                                                 RowKind kind, uint8_t segments) {
  return find_or_make(verdict, kind, segments, [&] { return loose_sheets_of(*verdict, kind, segments, {}); });
}

Result<std::shared_ptr<const LooseSheets>> ProvisionalSheets::of(const SettledRowsPtr& rows, RowKind kind) {
  const auto read = [&] { return rows->sheets(kind).map(listed_sheets); };
  // Sheets that are in memory share one buffer with the other kind's, which the cache would keep alive uncounted.
  if (!rows->is_in_memory()) return find_or_make(rows, kind, 0, read);
  return read().map([](LooseSheets sheets) { return std::make_shared<const LooseSheets>(std::move(sheets)); });
}

bool wants_direction(const Query& query, std::string_view src_site, std::string_view dst_site) {
  return (!query.src_site || *query.src_site == src_site) && (!query.dst_site || *query.dst_site == dst_site) &&
         (!query.src_sites || std::ranges::binary_search(*query.src_sites, config::id_of(src_site))) &&
         (!query.directions ||
          std::ranges::binary_search(*query.directions,
                                     results::SitePair(config::id_of(src_site), config::id_of(dst_site))));
}

DirectionFilter direction_filter_of(const Query& query) {
  const bool takes_all = !query.src_site && !query.dst_site && !query.src_sites && !query.directions;
  return takes_all ? DirectionFilter() : std::bind_front(wants_direction, std::cref(query));
}

bool may_hold_path(const Query& query, const History& history) {
  if (!query.src_site || !query.dst_site || history.outruns_tip()) return true;
  const auto lane = config::Lane::between(config::id_of(*query.src_site), config::id_of(*query.dst_site));
  return has_had(history, lane);
}

Second end_of_times_in(Reader& reader, const History& history, Range hole) {
  const auto child = reader.block_at(history, hole.end).and_then([](const Block& block) {
    return FinalRanges::decode(block.header.final_ranges.view());
  });
  return child ? child->end() : history.tip->final_ranges.end();
}

results::Omission lacking_results(Shard shard) {
  return {.text = fmt::format("shard {} lacks results, which it copies from another collector if any has them", shard),
          .kind = results::Omission::Kind::lacking,
          .shard = shard};
}

Plan::Plan(Reader& reader, const Query& query, std::span<const HistoryPtr> histories, const Verdicts& provisional,
           ProvisionalSheets& provisional_sheets, bool shard_by_shard, const ByTier<RangeSet>& avoided)
    : reader_(reader), query_(query), grid_(query), pool_(pool_of(query)), histories_(histories) {
  for (const Tier tier : all_tiers) served_[index_of(tier)] = grid_.served_by(tier) - avoided[index_of(tier)];
  for (const HistoryPtr& history : pool_ ? histories : std::span<const HistoryPtr>()) {
    for (const PackPtr& pack : history->shelves->packs_during(Tier::hours, served_[index_of(Tier::hours)].hull()))
      served_[index_of(Tier::hours)] -= times_without(*pool_, pack);
  }
  find_cut_hours();
  if (query.episodes && query.kind == RowKind::path && query.step == 0 && query.state == State::final &&
      query.by_carrier && !query.by_dscp && query.exclusions.empty()) {
    episode_days_ =
        RangeSet(grid_.window()) - periods_reaching(Tier::episode_days, RangeSet(all_time) - grid_.window());
  }
  // With one row a path no shard's work is thrown away, and one shard's sheets stay in the processor's cache.
  shard_by_shard |= query.kind == RowKind::path && query.step == 0 && query.order == results::Order::time;
  // The last part is for lanes that have no block yet.
  parts_.resize(shard_by_shard || grid_.length() > longest_joint_interval ? histories.size() + 1 : 1);
  const bool wants_stored = grid_.rolls_up() || query.state != State::provisional;
  for (size_t index = 0; index < histories.size(); ++index) {
    const History& history = *histories[index];
    const bool relevant = wants_stored && may_hold_path(query, history);
    gaps_.push_back(relevant ? note_gaps(reader, history) : Gaps());
    if (!relevant || history.outruns_tip()) continue;
    std::vector<Source>& sources = parts_[std::min(index, parts_.size() - 1)];
    const RangeSet covered =
        add_shortcuts(history, avoided[index_of(Tier::minutes)] | avoided[index_of(Tier::hours)], sources);
    std::ranges::move(sources_behind(history, RangeSet(grid_.window()) - covered), std::back_inserter(sources));
  }
  if (query.state == State::final || query.sums) return;
  add_provisional(provisional, provisional_sheets);
}

RangeSet Plan::wanted(const History& history, Tier tier, Range heights) const {
  RangeSet times = served_[index_of(tier)];
  for (size_t coarser = index_of(tier) + 1; coarser < all_tiers.size(); ++coarser) {
    if (history.shelves->held[coarser].contains(heights)) times -= served_[coarser];
  }
  return times;
}

std::vector<Tier> Plan::useful_shortcuts() const {
  if (grid_.length() < resolution_of(Tier::hours)) return {};
  if (pool_) return {Tier::pool_weeks, Tier::pool_days};
  if (query_.kind == RowKind::flow) {
    if (!query_.exclusions.empty()) return {};
    return {Tier::flow_days, Tier::flow_hours};
  }
  if (!query_.episodes) return {Tier::path_weeks, Tier::path_days};
  if (episode_days_.empty()) return {};
  return {Tier::episode_weeks, Tier::episode_days, Tier::path_weeks, Tier::path_days};
}

RangeSet Plan::add_shortcuts(const History& history, const RangeSet& avoided, std::vector<Source>& sources) {
  const Shortcuts& shortcuts = *history.shortcuts;
  const std::vector<Tier> tiers = useful_shortcuts();
  if (!shortcuts.basis || tiers.empty()) return {};
  const RangeSet changed = changed_since(history, *shortcuts.basis, shortcuts.lost);
  RangeSet with_sums;
  RangeSet with_episodes;
  RangeSet weeks_with_episodes;
  for (const Tier tier : tiers) {
    RangeSet& covered = has_episodes(tier) ? with_episodes : with_sums;
    RangeSet served = has_episodes(tier) ? episode_days_ : grid_.served_by(tier);
    // A week's sum does not tell which of its days have rows, but its episodes do.
    if (tier == Tier::path_weeks && query_.episodes) served &= weeks_with_episodes;
    for (const PackPtr& pack :
         shortcuts.packs_within(tier, served - covered - periods_reaching(tier, changed | avoided))) {
      if (pool_ && !times_without(*pool_, pack).empty()) continue;
      sources.push_back(pool_ ? source_of_pool(*pool_, pack, pack->times) : Source{pack->times, pack});
      covered.add(pack->times);
    }
    if (tier == Tier::episode_weeks) weeks_with_episodes = covered;
  }
  return with_sums;
}

RangeSet Plan::times_without(const FlowPool& pool, const PackPtr& pack) {
  const auto summary = reader_.summary(pack);
  if (!summary) soundness_ = fail(summary.error());
  return summary ? (*summary)->times_without(pool) : RangeSet();
}

void Plan::find_cut_hours() {
  const bool is_kept = pool_ || (query_.kind == RowKind::path && !query_.episodes && !query_.by_dscp);
  if (!is_kept || query_.step != 0) return;
  const Second hour = resolution_of(Tier::hours);
  const RangeSet by_minutes = served_[index_of(Tier::minutes)] - grid_.served_by(Tier::hours);
  RangeSet gone;
  for (const HistoryPtr& history : histories_)
    gone |= history->shelves->expired[index_of(Tier::minutes)].times & by_minutes;
  for (const Range& hours : widened(gone, hour)) {
    for (Second start = hours.begin; start < hours.end; start += hour) {
      FlowPool pool = pool_.value_or(FlowPool{.is_of_paths = true});
      pool.cut_hour = start;
      const auto has_it = [&](const HistoryPtr& history) {
        return !history->shelves->expired[index_of(Tier::hours)].times.overlaps(pool.times()) &&
               std::ranges::all_of(history->shelves->packs_during(Tier::hours, pool.times()),
                                   [&](const PackPtr& pack) { return times_without(pool, pack).empty(); });
      };
      if (!std::ranges::all_of(histories_, has_it)) continue;
      served_[index_of(Tier::hours)] |= by_minutes & pool.times();
      cut_pools_.push_back(std::move(pool));
    }
  }
}

Walk::Rules Plan::completed(Walk::Rules rules) const {
  rules.segments = segments_of(query_);
  rules.goes_on = goes_on_;
  return rules;
}

Result<> Plan::walk_behind(const Walk::Ref& stored, const RangeSet& times, Walk::Rules rules,
                           const GroupVisitor& visit) {
  if (times.empty()) return {};
  const Shard shard = std::visit([](const auto& holder) { return holder->shard; }, stored.opened->source->holder);
  const std::vector<Source> sources = sources_behind(**std::ranges::find(histories_, shard, &History::shard), times);
  rules.wants_direction = [&wanted = directions_[stored.direction]](std::string_view src_site,
                                                                    std::string_view dst_site) {
    return src_site == wanted.first && dst_site == wanted.second;
  };
  Walk walk(reader_, directions_, sources, completed(std::move(rules)));
  return walk.for_each_interval(
      [&] { return walk.groups().empty() ? Result<>() : visit(walk, walk.groups().front()); });
}

std::vector<Source> Plan::sources_behind(const History& history, const RangeSet& asked) {
  std::vector<Source> sources;
  const Range window = asked.hull();
  const auto add = [&](Tier tier, Range heights, Range times, const Holder& holder, const PagedBlock* block) {
    if (!asked.overlaps(times)) return;
    RangeSet taken = wanted(history, tier, heights) & times & asked;
    const auto take_from = [&](const FlowPool& pool, const RangeSet& pooled) {
      if (!pooled.empty()) sources.push_back(source_of_pool(pool, holder, pooled));
      taken -= pooled;
    };
    for (const FlowPool& pool : tier == Tier::hours ? std::span(cut_pools_) : std::span<FlowPool>())
      take_from(pool, taken & pool.times());
    if (pool_ && tier != Tier::seconds && !taken.empty())
      take_from(*pool_, taken - times_without(*pool_, std::get<PackPtr>(holder)));
    if (!taken.empty()) sources.push_back({.times = taken, .holder = holder, .block = block});
  };
  for (const Tier tier : all_tiers) {
    if (served_[index_of(tier)].empty()) continue;
    for (const PackPtr& pack : history.shelves->packs_during(tier, window)) {
      // Minutes that hours cover only in part are read whole, and those hours would count twice.
      const PackPtr finer =
          tier == Tier::hours ? history.shelves->pack_at(Tier::minutes, pack->heights.begin) : nullptr;
      if (finer && !history.shelves->held[index_of(tier)].contains(finer->heights)) continue;
      add(tier, pack->heights, pack->times, pack, nullptr);
    }
  }
  for (const auto& [first, page] : history.pages) {
    for (const Holder holder = page; const Page::Held& one : page->blocks)
      add(Tier::seconds, Range{one.height, one.height + 1}, one.times, holder, one.block);
  }
  return sources;
}

RangeSet Gaps::expired_in(const Query& query, config::SiteId src_site, config::SiteId dst_site) const {
  if (!final_at_expiry) return expired;
  const auto lane = config::Lane::between(src_site, dst_site);
  RangeSet final;
  // Blocks that were written off and turned up had lanes of their own.
  for (const auto& [hole, closed_before] : final_at_expiry->write_offs)
    final |= closed_before == latest_slot ? hole.seconds : Range{earliest_slot, closed_before};
  for (int index = 0; index < match::segment_count; ++index) {
    const auto segment = static_cast<match::Segment>(index);
    if ((segments_of(query) & results::only(segment)) != 0)
      final |= final_at_expiry->seconds(lane, match::segment_bit(src_site == lane.low ? 0 : 1, segment));
  }
  return expired & final;
}

Gaps Plan::note_gaps(Reader& reader, const History& history) {
  const Shelves& shelves = *history.shelves;
  RangeSet lacking = history.outruns_tip() ? grid_.window() : Range{};
  Gaps gaps;
  for (const Tier tier : all_tiers) {
    const size_t coarser = index_of(tier) + 1;
    const bool has_coarser = coarser < all_tiers.size();
    const RangeSet needed_here = served_[index_of(tier)] - (has_coarser ? served_[coarser] : RangeSet());
    RangeSet gone = shelves.expired[index_of(tier)].times & needed_here;
    if (tier == Tier::seconds && !gone.empty()) {
      // A lane that was late has its seconds in later blocks.
      gaps.expired = gone;
      gaps.final_at_expiry = final_at_expiry(reader, history);
      if (query_.src_site && query_.dst_site)
        gone = gaps.expired_in(query_, config::id_of(*query_.src_site), config::id_of(*query_.dst_site));
    }
    if (!gone.empty()) {
      const char* remedy = tier == Tier::seconds   ? "; a step of whole minutes reaches further back"
                           : tier == Tier::minutes ? "; path rows with a step of whole hours reach further back"
                                                   : "";
      unavailable_.push_back({fmt::format("{} past their retention have expired{}", name_of(tier), remedy),
                              results::Omission::Kind::expired, gone});
      if (tier != Tier::seconds) gaps.doubtful |= gone;
      if (has_coarser) (tier == Tier::seconds ? expired_.seconds : expired_.minutes) |= gone;
    }
    for (const Range& hole : history.lacking(tier)) {
      // What lacks is not known, but the block after it, a roll-up of it or the record of its expiry bounds its times.
      RangeSet times = wanted(history, tier, hole);
      if (times.empty()) continue;
      times &= tier == Tier::seconds ? Range{grid_.window().begin, end_of_times_in(reader, history, hole)}
                                     : widened(shelves.expired[index_of(tier) - 1].times, resolution_of(tier));
      if (has_coarser && shelves.held[coarser].contains(hole))
        times &= times_of_roll_ups(shelves, all_tiers[coarser], hole);
      (tier != Tier::seconds && history.is_all_there_is ? gaps.gone : lacking) |= times;
    }
  }
  if (!lacking.empty()) unavailable_.emplace_back(lacking_results(history.shard)).seconds = lacking;
  gaps.doubtful |= lacking;
  // What was rolled up before its blocks were lost is whole.
  for (const Range& hole : history.lost())
    gaps.lost |= history.lost_seconds(hole) & wanted(history, Tier::seconds, hole);
  for (const auto& [height, rest] : history.rests_of_write_offs()) gaps.lost |= rest & grid_.window();
  if (const RangeSet named = gaps.lost | gaps.gone; !named.empty())
    unavailable_.push_back(lost_results(history.shard, named));
  gaps.lost &= history.seconds_lost_for_good();
  return gaps;
}

const Standing& Plan::standing(uint32_t direction) {
  const auto [found, is_new] = standings_.try_emplace(direction);
  Standing& standing = found->second;
  if (!is_new) return standing;
  const config::SiteId src = config::id_of(directions_[direction].first);
  const auto lane = config::Lane::between(src, config::id_of(directions_[direction].second));
  const auto has_lane = [&](const HistoryPtr& history) { return has_had(*history, lane); };
  auto owner = std::ranges::find(histories_, shard_of(lane), &History::shard);
  if (owner == histories_.end() || !has_lane(*owner)) owner = std::ranges::find_if(histories_, has_lane);
  const auto index = static_cast<size_t>(owner - histories_.begin());
  standing.part = std::min(index, parts_.size() - 1);
  if (owner == histories_.end()) return standing;
  standing.doubtful =
      gaps_[index].doubtful | gaps_[index].expired_in(query_, src, src == lane.low ? lane.high : lane.low);
  standing.lost = (*owner)->lost_seconds();
  // The tip does not say what is final in blocks that were written off and have turned up.
  RangeSet turned_up;
  for (const auto& [hole, closed_before] : (*owner)->write_offs()) {
    if ((*owner)->blocks().overlaps(hole.heights)) turned_up |= hole.seconds & Range{earliest_slot, closed_before};
  }
  const auto life_of = [&](config::SiteId site) {
    return query_.lives.contains(site) ? query_.lives.at(site) : Range{};
  };
  const RangeSet lifeless = RangeSet({earliest_slot, query_.lives_until}) - (life_of(lane.low) & life_of(lane.high));
  for (int segment = 0; segment < match::segment_count; ++segment) {
    const auto bit = match::segment_bit(src == lane.low ? 0 : 1, static_cast<match::Segment>(segment));
    standing.final_seconds[segment] = (*owner)->tip->final_ranges.seconds(lane, bit) | lifeless | turned_up;
  }
  const match::SegmentSet asked = segments_asked_for(query_, src == lane.low ? 0 : 1);
  // A period's summary still gives what is left of it, or one hole would void a month's report for good.
  if (query_.step != 0)
    standing.doubtful |= gaps_[index].gone | (gaps_[index].lost & (*owner)->tip->final_ranges.written_off(lane, asked));
  return standing;
}

uint32_t Plan::finest_rate(const FlowKey& flow, const results::LazySheet& sheet, uint32_t one_in) {
  const Range times{sheet.time, sheet.time + sheet.length};
  uint32_t finest = one_in;
  for (const results::Rate& rate : query_.rates) {
    const bool matches = (!rate.flows || rate.flows->matches(flow)) && rate.dscp.value_or(flow.dscp) == flow.dscp;
    if (matches && overlap(times, {rate.start, rate.end})) finest = std::min(finest, rate.one_in);
  }
  if (finest < one_in) add_times(of_mixed_rates_, sheet);
  return finest;
}

RangeSet Plan::still_in_parts(Tier tier, RangeSet times) const {
  for (const HistoryPtr& history : histories_)
    times -= widened(history->shelves->expired[index_of(tier) - 1].times, resolution_of(tier));
  return times;
}

bool Plan::avoid_doubted(ByTier<RangeSet>& avoided) const {
  // A probe may have shed all day, and a day of a large network's seconds would not be read in time.
  constexpr Second most_roll_ups = 60;
  bool any = false;
  for (const Tier tier : {Tier::minutes, Tier::hours}) {
    RangeSet& all = avoided[index_of(tier)];
    const RangeSet times = still_in_parts(tier, of_mixed_rates_[index_of(tier)] - all);
    if (times.empty() || std::cmp_greater((times | all).size(), most_roll_ups * resolution_of(tier))) continue;
    all |= times;
    any = true;
  }
  return any;
}

std::optional<uint32_t> Plan::provisional_direction(Second time, const std::string& src_site,
                                                    const std::string& dst_site) {
  if (!grid_.window().contains(time) || !wants_direction(query_, src_site, dst_site)) return std::nullopt;
  const uint32_t direction = directions_.number_of(id_of(src_site, dst_site), {src_site, dst_site});
  return standing(direction).lost.contains(time) ? std::nullopt : std::optional(direction);
}

results::Segments Plan::open_segments(uint32_t direction, Second time) {
  const Standing& known = standing(direction);
  results::Segments segments = 0;
  for (int segment = 0; segment < match::segment_count; ++segment)
    segments |= known.final_seconds[segment].contains(time) ? 0 : 1U << segment;
  return segments;
}

void Plan::add_provisional(const Verdicts& provisional, ProvisionalSheets& provisional_sheets) {
  const auto add = [&](uint32_t direction, Provisional some) {
    const Second time = some.verdict->time;
    some.shows_losses = time < provisional.losses_before;
    parts_[standing(direction).part].push_back({.times = Range{time, time + 1}, .provisional = std::move(some)});
  };
  boost::unordered_flat_map<std::pair<uint32_t, Second>, results::Segments> settled;
  std::map<Shard, RangeSet> left_out;
  for (const SettledRowsPtr& rows : provisional.settled) {
    const auto direction = provisional_direction(rows->time(), rows->src_site(), rows->dst_site());
    if (!direction) continue;
    settled[{*direction, rows->time()}] |= rows->segments();
    const results::Segments asked = rows->with_entries() & segments_of(query_);
    const results::Segments open = asked & open_segments(*direction, rows->time());
    if (open == 0) continue;
    // Another collector's block may just have made some of the segments final, and a sheet cannot be split.
    if (open == asked && !provisional.unreadable.contains(rows.get())) {
      add(*direction, provisional_of(rows, query_.kind, provisional_sheets));
    } else {
      const auto lane = config::Lane::between(config::id_of(rows->src_site()), config::id_of(rows->dst_site()));
      left_out[shard_of(lane)].add(rows->time());
      standings_[*direction].doubtful.add(rows->time());
    }
  }
  for (const auto& [shard, seconds] : left_out) {
    unavailable_.push_back({.text = fmt::format("some provisional rows that shard {} must make again", shard),
                            .kind = results::Omission::Kind::provisional,
                            .seconds = seconds,
                            .shard = shard});
  }
  for (const auto& verdict : provisional.all) {
    const auto direction = provisional_direction(verdict->time, verdict->src_site, verdict->dst_site);
    if (!direction) continue;
    results::Segments segments = 0;
    for (const match::SegmentVerdict& one : verdict->segments) segments |= results::only(one.segment);
    segments &= segments_of(query_) & open_segments(*direction, verdict->time) & ~settled[{*direction, verdict->time}];
    if (segments != 0) add(*direction, provisional_of(verdict, query_.kind, segments, provisional_sheets));
  }
}

}  // namespace sojourn::store
