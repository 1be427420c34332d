#include "store/archive/upkeep/long_sums.h"

#include "store/archive/upkeep/roll_up.h"
#include "store/archive/upkeep/shortcut_job.h"

namespace sojourn::store {
namespace {

/// By then a period's minutes have been rolled up and copied, so none is read from its seconds.
constexpr Second ripe_after = 600;

bool is_whole(const History& history) {
  return history.tip && !history.outruns_tip() &&
         std::ranges::all_of(all_tiers, [&](Tier tier) { return history.lacking(tier).empty(); });
}

/// Those of `times` that may have a row.
RangeSet with_rows(Reader& reader, const History& history, const RangeSet& times) {
  // A replay beside live traffic gives a pack whose ends are years apart.
  constexpr Second longest_taken_whole = Second{14} * 86'400;
  RangeSet found;
  for (const auto& shelf : history.shelves->packs) {
    for (const auto& [first, pack] : shelf) {
      if (!times.overlaps(pack->times)) continue;
      const auto summary =
          pack->times.end - pack->times.begin > longest_taken_whole ? reader.summary(pack).value_or(nullptr) : nullptr;
      found |= summary ? summary->times : pack->times;
    }
  }
  for (const auto& [first, page] : history.pages) {
    for (const Page::Held& block : page->blocks) found.add(block.times);
  }
  return found & times;
}

RangeSet expired_times(const History& history, Tier shortcut) {
  return history.shelves->expired[index_of(source_of(shortcut))].times;
}

}  // namespace

void LongSums::set_pools(WantedPools pools) {
  if (pools == pools_) return;
  pools_ = std::move(pools);
  pooling_job_.reset();
  for (auto& [shard, notes] : notes_) {
    notes.pooled.clear();
    notes.pooled_shelves.reset();
  }
}

void LongSums::abandon(Shard shard) {
  for (Job* job : {&shortcut_job_, &pooling_job_}) {
    if (*job && (*job)->pack().shard == shard) job->reset();
  }
  notes_.erase(shard);
  unsaved_.erase(shard);
  std::erase_if(due_, [shard](const auto& due) { return due.first.second == shard; });
}

Result<> LongSums::drop_stale_shortcuts(const History& history, Notes& notes) {
  return library_.change_shortcuts(history.shard, [&](Shortcuts& all, std::vector<PackPtr>& removed) {
    RangeSet changed;
    if (all.basis) {
      const auto hash = library_.reader().hash_at(history, static_cast<int64_t>(all.basis->header.height));
      changed = hash && *hash != all.basis->hash ? all_time : changed_since(history, *all.basis, all.lost);
    }
    notes.changing.front() |= changed;
    for (const Tier tier : shortcut_tiers)
      all.forget(tier, periods_reaching(tier, changed | expired_times(history, tier)), removed);
    all.basis = history.tip;
    all.lost = history.lost();
    if (!removed.empty()) unsaved_.insert(history.shard);
  });
}

Result<> LongSums::look_at_shards(Second now) {
  for (const HistoryPtr& history : library_.histories()) {
    Notes& notes = notes_[history->shard];
    const Second minutes_gone = now / 60 - std::exchange(notes.minute, now / 60);
    if (minutes_gone > 0) notes.changing = {RangeSet(), minutes_gone == 1 ? notes.changing.front() : RangeSet()};
    if (minutes_gone == 0 && notes.shelves.lock() == history->shelves && notes.shortcuts.lock() == history->shortcuts)
      continue;
    // A replica that lost its newest blocks in a crash will have them back soon, and its shortcuts with them.
    const auto& basis = history->shortcuts->basis;
    if (!history->tip || (basis && basis->header.height > history->tip->header.height)) continue;
    SOJOURN_TRY(drop_stale_shortcuts(*history, notes));
    const auto shortcuts = library_.history(history->shard)->shortcuts;
    notes.shelves = history->shelves;
    notes.shortcuts = shortcuts;
    const RangeSet unripe = notes.changing.front() | notes.changing.back() |
                            Range{history->tip->final_ranges.end() - ripe_after, all_time.end};
    for (const Tier tier : shortcut_tiers) {
      const RangeSet open =
          RangeSet(all_time) - shortcuts->done(tier) - periods_reaching(tier, unripe | expired_times(*history, tier));
      due_[{tier, history->shard}] = widened(with_rows(library_.reader(), *history, open), resolution_of(tier));
    }
  }
  std::erase_if(due_, [](const auto& due) { return due.second.empty(); });
  return {};
}

/// Those of paths first, since they are cheap. Then the newest, which readers ask for most, and a day after its hours.
Result<LongSums::Job> LongSums::next_shortcut() {
  while (!due_.empty()) {
    const auto next = std::ranges::min_element(due_, {}, [](const auto& due) {
      const Tier tier = due.first.first;
      return std::pair(source_of(tier) == Tier::minutes, -period_at(tier, due.second.hull().end - 1).begin);
    });
    const auto [tier, shard] = next->first;
    const Range period = period_at(tier, next->second.hull().end - 1);
    next->second -= period;
    if (next->second.empty()) due_.erase(next);
    const HistoryPtr history = library_.history(shard);
    const Shortcuts& made = *history->shortcuts;
    if (!is_whole(*history) || made.done(tier).overlaps(period) ||
        changed_since(*history, *made.basis, made.lost).overlaps(reach_of(tier, period)))
      continue;
    const auto lacks_hours = [&] {
      const RangeSet others = RangeSet(period) - made.done(Tier::flow_hours);
      return !with_rows(library_.reader(), *history, others).empty();
    };
    if (tier != Tier::flow_days || !lacks_hours()) return ShortcutJob::start(library_, history, tier, period, pools_);
  }
  return Job();
}

std::vector<PackPtr> LongSums::unchecked_hours(const History& history) {
  Notes& notes = notes_[history.shard];
  if (pools_.empty() || notes.pooled_shelves.lock() == history.shelves) return {};
  std::erase_if(notes.pooled, [](const auto& pack) { return pack.expired(); });
  const RangeSet has_minutes = history.shelves->accounted(Tier::minutes);
  std::vector<PackPtr> unchecked;
  for (const auto& [first, pack] : history.shelves->packs[index_of(Tier::hours)]) {
    if (!notes.pooled.contains(pack) && has_minutes.contains(pack->heights)) unchecked.push_back(pack);
  }
  if (unchecked.empty()) notes.pooled_shelves = history.shelves;
  return unchecked;
}

std::map<Shard, RangeSet> LongSums::unpooled_heights(bool only_of_whole_shards) {
  std::map<Shard, RangeSet> heights;
  for (const HistoryPtr& history : library_.histories()) {
    if (only_of_whole_shards && !is_whole(*history)) continue;
    for (const PackPtr& pack : unchecked_hours(*history)) heights[history->shard].add(pack->heights);
  }
  return heights;
}

/// The oldest first, since their minutes are the next to expire.
Result<LongSums::Job> LongSums::next_pooling() {
  std::vector<PackPtr> unchecked;
  for (const HistoryPtr& history : library_.histories()) {
    const std::vector<PackPtr> hours = unchecked_hours(*history);
    if (!hours.empty() && is_whole(*history)) unchecked.insert(unchecked.end(), hours.begin(), hours.end());
  }
  std::ranges::stable_sort(unchecked, {}, &Pack::stamp);
  for (const PackPtr& pack : unchecked) {
    const Recipe recipe{.tier = Tier::hours, .heights = pack->heights, .inputs = {pack}, .adds_pools = true};
    auto job = RollUp::start(library_, recipe, pools_);
    SOJOURN_TRY(job);
    if ((*job)->reads_pools_from_minutes()) return std::move(*job);
    notes_[pack->shard].pooled.insert(pack);
  }
  return Job();
}

Result<> LongSums::note_made(const Pack& pack) {
  if (makes_shortcuts_) unsaved_.insert(pack.shard);
  if (is_shortcut(pack.tier)) return {};
  const PackPtr hours = library_.history(pack.shard)->shelves->pack_at(Tier::hours, pack.heights.begin);
  if (!hours || hours->heights != pack.heights) return {};
  notes_[pack.shard].pooled.insert(hours);
  return library_.change_shortcuts(pack.shard, [&](Shortcuts& all, std::vector<PackPtr>& removed) {
    for (const Tier tier : {Tier::pool_days, Tier::pool_weeks})
      all.forget(tier, periods_reaching(tier, hours->times), removed);
  });
}

Result<> LongSums::carry_on(Job& job, int64_t& budget, const std::function<Result<Job>()>& next) {
  if (job && job->has_lost_a_source()) job.reset();
  while (budget > 0) {
    if (!job) SOJOURN_TRY(next().map([&](Job started) { job = std::move(started); }));
    if (!job) return {};
    const auto is_finished = job->work(budget);
    if (is_finished && !*is_finished) break;
    const Job ended = std::exchange(job, nullptr);
    SOJOURN_TRY(is_finished);
    SOJOURN_TRY(note_made(ended->pack()));
  }
  has_work_left_ = true;
  return {};
}

Result<> LongSums::make_pools(int64_t& budget) {
  return carry_on(pooling_job_, budget, [this] { return next_pooling(); });
}

Result<> LongSums::work(Second now, int64_t budget) {
  has_work_left_ = false;
  // Pools for a month of a large network's minutes take days, so shortcuts get their half meanwhile.
  int64_t share = budget / 2;
  budget -= share;
  Result<> pooled = make_pools(share);
  if (!makes_shortcuts_) return pooled;
  budget += std::max<int64_t>(share, 0);
  SOJOURN_TRY(look_at_shards(now));
  const Result<> made = carry_on(shortcut_job_, budget, [this] { return next_shortcut(); });
  // A list that is behind is still true, and a crash then costs only a minute's work.
  if (has_work_left_ && now < last_saved_ + 60) return pooled ? made : pooled;
  for (last_saved_ = now; !unsaved_.empty(); unsaved_.erase(unsaved_.begin()))
    SOJOURN_TRY(save_shortcuts(library_.disk(), *unsaved_.begin(), *library_.history(*unsaved_.begin())->shortcuts));
  return pooled ? made : pooled;
}

}  // namespace sojourn::store
