#include "cluster/schedule/scheduler.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace sojourn::cluster {
namespace {

constexpr Nanos late_tick = 100ms;
/// A tick that is this late found the loop at work. The share of those tells how busy it is.
constexpr Nanos delayed_tick = 5ms;
constexpr Nanos strain_lasts = 2s;
constexpr Nanos calm_before_taking_more = 4s;
/// One that has no shards is never late, however busy it is with catching up.
constexpr double most_use_for_taking_more = 0.85;
constexpr Nanos least_time_between_logs = 5s;

/// Even a trickle adds a quarter to the saving. It never quite stops, since a full disk is freed only by its backlog.
constexpr Second lag_that_thins_the_trickle = 2;

constexpr Nanos slow_save = 200ms;
/// One slow sync is no sign of a queue, and would hold the backlog back for seconds.
constexpr Nanos slow_save_spell = 500ms;

/// A slow link or a busy reader delays a piece of any size, and must not shrink a repair to nothing.
constexpr Nanos longest_calm_piece = 1s;
constexpr Nanos longest_repair_rest = 2s;
constexpr Nanos backup_rest = 1s;

constexpr size_t places_of_a_weight = 3;
/// By QueryWeight: what a large one may take before the next tick could see it.
constexpr std::array<size_t, 4> query_bytes{8 << 20, 32 << 20, 48 << 20, 48 << 20};
/// As it is read, packed for a peer, merged and rendered.
constexpr size_t bytes_for_a_row = 4 << 10;
constexpr size_t least_rows_for_a_page = 2000;
/// A query that waited much longer would be declined.
constexpr Nanos longest_giving_way = 3s;
constexpr Nanos longest_query_rest = 500ms;

/// A reader who follows the newest rows gets pages far quicker than this, so such a one is catching up.
constexpr Nanos slow_page = 150ms;
/// One who reads all of history must not stop the backlog.
constexpr Nanos longest_wait_for_streams = 1s;

// These are marks, for bytes_at(). What lies above them all is for what has started and cannot be stopped.
constexpr size_t whole_budget = 1024;
/// By Work.
constexpr std::array<size_t, 6> ceilings{930, 930, 880, 910, 870, 860};
/// Above the first, joins are dropped down to the second, which leaves every kind of work some room.
constexpr size_t most_kept = 890;
constexpr size_t most_after_dropping = 850;
constexpr size_t most_before_thinning = 920;
/// Above this the allocator keeps no freed pages, which costs page faults.
constexpr size_t most_with_spare_pages = 840;
constexpr size_t most_after_taking_back = 800;

constexpr Nanos calm_before_taking_back = 10s;
/// After live seconds were late, no time goes to saving memory for this long, since that may have been the cause.
constexpr Nanos calm_before_saving = 30s;
/// Meanwhile freed pages are still returned this often. That costs little, and they would else add up to 300 MiB.
constexpr Nanos hurried_giving_back_spacing = 500ms;
/// Turns can double the work of matching.
constexpr double most_use_for_turns = 0.45;
/// A peer that comes or goes moves shards, and the time in use takes this long to settle.
constexpr Nanos use_settles = 5s;
/// Thinning shrinks a shard's live joins, but not those of its backlog.
constexpr Nanos large_backlog_lasts = 5min;

/// Marks count down from the budget in 1,024ths of it, or of its half from 1 GiB on. A job or a query is no smaller
/// under a small budget, so that must leave a larger part free. A large one that did so would drop joins that fit.
size_t bytes_at(size_t mark, MemoryBudget budget) {
  const MemoryBudget scale{std::clamp(size_t{512} << 20, budget.bytes / 2, budget.bytes)};
  return budget.bytes - scale.share(whole_budget - mark);
}

std::string_view advice_on(Shortage shortage) {
  if (shortage == Shortage::memory)
    return "live seconds need more than its memory budget; raise --memory-gib, or add collectors";
  if (shortage == Shortage::saving)
    return "live reports come faster than they are saved; check its disks, links and cores";
  return "live seconds come faster than they are matched; add cores or collectors";
}

double share(Nanos part, Nanos whole) { return std::chrono::duration<double>(part) / whole; }

}  // namespace

size_t memory_ceiling(Work work, MemoryBudget budget) {
  return bytes_at(ceilings.at(static_cast<size_t>(work)), budget);
}

Scheduler::Scheduler(Loop& loop, const Resources& resources)
    : loop_(loop), resources_(resources), ticked_at_(now()), weighed_at_(now()) {}

void Scheduler::tick() {
  const Nanos late = now() - std::exchange(ticked_at_, now()) - tick_period;
  if (late > late_tick) note_strain(fmt::format("its event loop was {} ms late", late / 1ms));
  ++ticks_;
  delayed_ticks_ += late > delayed_tick ? 1 : 0;
  was_without_backlog_ |= !has_backlog_ && !others_.has_backlog;
  watch_memory();
  if (now() - weighed_at_ >= 1s) weigh_overload();
}

void Scheduler::note_matching(int late_shards, Second lag, bool has_backlog) {
  has_backlog_ = has_backlog;
  lag_ = lag;
  worst_lag_ = std::max(worst_lag_, lag);
  if (late_shards == 0) return;
  note_strain(fmt::format("live seconds are waiting in {} shards", late_shards));
  short_of_time_until_ = now() + calm_before_saving;
  trio_late_until_ = now() + strain_lasts;
}

void Scheduler::note_joins(uint32_t shards_without_memory, size_t largest_bytes) {
  shards_without_memory_ = shards_without_memory;
  largest_join_bytes_ = largest_bytes;
  if (is_large(largest_bytes)) large_joins_until_ = now() + large_backlog_lasts;
}

void Scheduler::note_others(const Others& others) {
  if (std::exchange(others_, others).count != others.count) {
    overload_.note_upheaval();
    busy_until_ = now() + use_settles;
  }
  worst_lag_ = std::max(worst_lag_, others.lag);
  if (others.late) trio_late_until_ = now() + strain_lasts;
}

void Scheduler::note_live_save(Nanos took) {
  quickest_save_ = std::min(quickest_save_.value_or(took), took);
  if (took <= slow_save) return saves_slow_since_.reset();
  if (!saves_slow_since_) saves_slow_since_ = now();
  if (now() - *saves_slow_since_ >= slow_save_spell) saves_slow_until_ = now() + slot_length;
}

void Scheduler::note_strain(const std::string& why) {
  strained_until_ = now() + strain_lasts;
  if (now() < quiet_until_) return;
  quiet_until_ = now() + least_time_between_logs;
  spdlog::info("slowing backlogs and repairs, because {}", why);
}

Saving Scheduler::saving() const {
  if (now() < short_of_time_until_) return Saving::none;
  return now() < busy_until_ ? Saving::pages : Saving::joins;
}

void Scheduler::watch_memory() {
  if (resources_.gauge == nullptr) return;
  resources_.gauge->saving = saving();
  resident_bytes_ = resources_.gauge->resident_bytes();
  if (saving() == Saving::none && now() - gave_back_at_ < hurried_giving_back_spacing) return;
  // Turns free pages all the time, and those must not hide the room that would end them.
  const bool seeks_room = shards_without_memory_ > 0 && now() - gave_back_at_ >= 1s;
  if (resident_bytes_ <= bytes_at(most_with_spare_pages, budget()) && !seeks_room) return;
  if (std::exchange(giving_back_, true)) return;
  gave_back_at_ = now();
  loop_.compute(
      Pool::disk,
      [gauge = resources_.gauge] {
        gauge->give_back();
        return gauge->resident_bytes();
      },
      [this](size_t in_use) {
        giving_back_ = false;
        if (in_use <= bytes_at(most_kept, budget())) return;
        made_room_at_ = now();
        free_scratch();
        const size_t dropped =
            saving() == Saving::joins ? make_room(in_use - bytes_at(most_after_dropping, budget())) : 0;
        // No reader and no backlog may cost the probes their samples.
        lacked_memory_ |= is_large(largest_join_bytes_) &&
                          in_use > bytes_at(most_before_thinning, budget()) + dropped + bytes_promised_to_queries();
      });
}

/// Only a large shard's jobs leave enough to be worth the page faults.
void Scheduler::free_scratch() {
  if (now() >= large_joins_until_ || now() - freed_scratch_at_ < 1s) return;
  freed_scratch_at_ = now();
  loop_.free_scratch();
}

bool Scheduler::has_bytes_for(Work work, size_t bytes) const {
  return resident_bytes_ + bytes <= memory_ceiling(work, budget());
}

size_t Scheduler::bytes_promised_to_queries() const {
  size_t bytes = 0;
  for (size_t weight = 0; weight < places_.size(); ++weight) bytes += places_.at(weight).taken * query_bytes.at(weight);
  return bytes;
}

MemoryBudget Scheduler::budget_for_caches() const {
  const bool has_room = has_bytes_for(Work::queries) && shards_without_memory_ == 0;
  return {has_room || saving() == Saving::none ? budget().bytes : budget().bytes / 4};
}

bool Scheduler::has_lasting_room_for(size_t bytes) const {
  return now() - made_room_at_ >= calm_before_taking_back &&
         resident_bytes_ + bytes <= bytes_at(most_after_taking_back, budget());
}

void Scheduler::weigh_overload() {
  const Nanos period = now() - std::exchange(weighed_at_, now());
  Nanos all_lines{};
  Nanos matching_time = all_threads_live_.take(now());
  for (const auto& [line, time] : std::exchange(line_times_, {})) {
    all_lines += time;
    matching_time = std::max(matching_time, time);
  }
  const Nanos each_thread = all_lines / static_cast<int64_t>(matching_threads());
  if (share(each_thread, period) > most_use_for_turns) busy_until_ = now() + use_settles;
  matching_time = std::max(matching_time, each_thread);
  if (std::exchange(unbroken_live_jobs_, live_jobs_) > 0) matching_time = std::max(matching_time, period);
  const double loop_use = static_cast<double>(std::exchange(delayed_ticks_, 0)) / std::exchange(ticks_, 0);
  Overload::Reading reading{std::exchange(worst_lag_, 0), std::exchange(quickest_save_, {}).value_or(0ns),
                            std::exchange(lacked_memory_, false)};
  // A job takes about as much again as the joins that it leaves.
  const double memory_use = 2 * static_cast<double>(largest_join_bytes_) / static_cast<double>(budget().bytes);
  reading.use =
      std::min(1.0, std::max({memory_use, share(matching_time, period), loop_use, share(reading.save_time, 1s)}));
  if (std::max(share(matching_time, period), loop_use) > most_use_for_taking_more) full_until_ = now() + strain_lasts;
  reading.has_backlog = !std::exchange(was_without_backlog_, false);
  spdlog::debug("load: lag {} s, saves take {} ms, matching {:.2f}, loop {:.2f}", reading.lag, reading.save_time / 1ms,
                share(matching_time, period), loop_use);

  const batch::Thinning before = overload_.thinning();
  overload_.note(reading);
  if (overload_.thinning() > before) {
    spdlog::warn("this collector {}", problems().front());
  } else if (overload_.thinning() < before) {
    spdlog::info("there is room again, so probes may keep more of their samples; {} doublings are left",
                 overload_.thinning().steps);
  }
}

/// Its pages are read on threads of their own, but on the same cores, of which the loop needs one.
bool Scheduler::stream_needs_the_threads() const {
  return now() < stream_slow_until_ && free_threads() <= std::max<size_t>(streams_, 1) + 1;
}

size_t Scheduler::free_threads() const {
  const size_t taken = live_jobs_ + backlog_jobs_ - std::min<size_t>(scout_jobs_, 1);
  return matching_threads() - std::min(matching_threads(), taken);
}

bool Scheduler::has_thread_for(Work work) const {
  if (work == Work::scouts && scout_jobs_ == 0) return true;
  if (work != Work::backlog) return free_threads() > 0;
  if (streams_ > 0 && stream_needs_the_threads() && now() - backlog_job_began_ < longest_wait_for_streams) return false;
  return free_threads() > 0 && (backlog_jobs_ == 0 || has_bytes_for(work));
}

/// Readers who had the backlog's seconds judged again and again would leave it no time to make them final.
bool Scheduler::matches_for_queries() const {
  return !is_strained() && !gives_way(Work::queries) &&
         (now() - backlog_job_began_ >= strain_lasts || now() >= busy_until_);
}

void Scheduler::begin_job(Work work) {
  if (work == Work::backlog) {
    ++backlog_jobs_;
    backlog_job_began_ = now();
    return;
  }
  scout_jobs_ += work == Work::scouts ? 1 : 0;
  all_threads_live_.set(++live_jobs_ >= matching_threads(), now());
}

void Scheduler::end_job(Work work, uint64_t line, Nanos took) {
  if (work == Work::backlog) return void(--backlog_jobs_);
  scout_jobs_ -= work == Work::scouts ? 1 : 0;
  all_threads_live_.set(--live_jobs_ >= matching_threads(), now());
  if (unbroken_live_jobs_ > (took >= now() - weighed_at_ ? 0 : live_jobs_)) --unbroken_live_jobs_;
  line_times_[line] += took;
}

bool Scheduler::can_take_more() const {
  return now() >= strained_until_ + calm_before_taking_more && now() >= full_until_;
}

/// In overload a late actor is only slow, and a second would double the work.
bool Scheduler::can_step_in(bool actor_is_late) const {
  return !is_strained() && !(actor_is_late && overload_.thinning().steps > 0);
}

batch::Allowance Scheduler::allowance() const {
  batch::Allowance allowance{.live_bytes = budget().live_reports(),
                             .backlog_bytes = budget().backlog_reports(),
                             .trickles = gives_way(Work::backlog),
                             .thinning = std::max(overload_.thinning(), others_.thinning)};
  if (saves_slow_since_) allowance.live_per_recent = allowance.live_per_old;
  if (std::max(lag_, others_.lag) >= lag_that_thins_the_trickle) allowance.live_per_old *= 4;
  return allowance;
}

bool Scheduler::gives_way(Work work) const {
  // A backlog's reports have a fixed share, and the seconds that wait for them hold far more.
  if (work > Work::stream && !has_bytes_for(work)) return true;
  const bool trio_is_strained = now() < strained_until_ || others_.strained;
  if (work == Work::backlog) return trio_is_strained || now() < saves_slow_until_;
  if (work == Work::repair) return trio_is_strained || stream_needs_the_threads();
  // Queries take little of the loop, so one late tick is no reason to keep a person waiting.
  return work == Work::queries && now() < trio_late_until_;
}

Nanos Scheduler::end_piece(PieceSize& size, Nanos took, const Load& source) const {
  const bool slowed = gives_way(Work::repair) || source.strained;
  size.note(took, slowed ? PieceSize::brief : longest_calm_piece);
  return std::min(slowed ? 3 * took : took / 4, longest_repair_rest);
}

Nanos Scheduler::rest_before_backup_piece() const { return gives_way(Work::repair) ? backup_rest : 0ns; }

bool Scheduler::has_place_for(Work work, QueryWeight weight, Nanos waited) const {
  const Places& places = places_.at(static_cast<size_t>(weight));
  if (gives_way(work) && waited < longest_giving_way) return places.taken == 0 && now() >= places.rested_at;
  const size_t bytes = bytes_promised_to_queries() + query_bytes.at(static_cast<size_t>(weight));
  const size_t most = places_of_a_weight + (weight == QueryWeight::survey ? resources_.survey_threads : 0);
  return places.taken < (weight == QueryWeight::path_stream || has_bytes_for(work, bytes) ? most : 1);
}

size_t Scheduler::threads_for_surveys() const {
  if (gives_way(Work::queries)) return 1;
  constexpr auto surveys = static_cast<size_t>(QueryWeight::survey);
  const size_t others = resident_bytes_ + bytes_promised_to_queries() - places_[surveys].taken * query_bytes[surveys];
  const size_t ceiling = memory_ceiling(Work::queries, budget());
  return std::clamp<size_t>((ceiling - std::min(ceiling, others)) / query_bytes[surveys], 2,
                            resources_.survey_threads + 1) -
         1;
}

uint32_t Scheduler::rows_for_a_page() const {
  // Pages that begin together each count on the same room, so they leave more of it than other work does.
  const size_t ceiling = budget().share(ceilings.front());
  const size_t room = ceiling - std::min(ceiling, resident_bytes_ + bytes_promised_to_queries());
  return std::clamp<size_t>(room / bytes_for_a_row, least_rows_for_a_page, UINT32_MAX);
}

void Scheduler::begin_query(QueryWeight weight, Work work) {
  ++places_.at(static_cast<size_t>(weight)).taken;
  if (work == Work::stream) ++streams_;
}

void Scheduler::end_query(QueryWeight weight, Nanos took, Work work) {
  Places& places = places_.at(static_cast<size_t>(weight));
  places = {places.taken - 1, now() + std::min(2 * took, longest_query_rest)};
  if (work != Work::stream) return;
  --streams_;
  if (took > slow_page) stream_slow_until_ = now() + strain_lasts;
}

std::vector<std::string> Scheduler::problems() const {
  std::vector<std::string> problems;
  if (const batch::Thinning thinning = overload_.thinning(); thinning.steps > 0) {
    problems.push_back(
        fmt::format("is overloaded, so probes keep 1 in {} of their samples, and {} of watched flows': {}",
                    1 << thinning.halvings(),
                    thinning.watch_halvings() > 0 ? fmt::format("1 in {}", 1 << thinning.watch_halvings()) : "all",
                    advice_on(overload_.shortage())));
  }
  if (shards_without_memory_ > 0) {
    problems.push_back(fmt::format(
        "is at its memory budget, so the rows of {} shards come some seconds later and cost more; raise --memory-gib",
        shards_without_memory_));
  } else if (resident_bytes_ > budget().bytes && saving() != Saving::joins) {
    problems.emplace_back("is over its memory budget, since saving memory would make rows late; raise --memory-gib");
  }
  return problems;
}

Load Scheduler::load() const {
  return {now() < strained_until_, static_cast<uint8_t>(std::clamp<Second>(lag_, 0, UINT8_MAX)), overload_.thinning(),
          overload_.shortage()};
}

}  // namespace sojourn::cluster
