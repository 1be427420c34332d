#include "reports/sla/report_line.h"

#include <algorithm>
#include <cmath>

#include "reports/json_values.h"

namespace sojourn::reports {
namespace {

using RowSpan = std::span<const results::Row* const>;

/// An outage that blinds the far tap is unknown and not lost, so a threshold with no floor on coverage would pass it.
constexpr double usual_min_coverage_percent = 95;
/// What a limit on the 99th percentile lets through.
constexpr double slow_percent = 1;
constexpr double notable_percent = 100 * results::notable_loss;

double percent(uint64_t part, uint64_t whole) { return 100 * static_cast<double>(part) / static_cast<double>(whole); }

/// Packets that passed a blind probe were never counted, so the share that was decided cannot show them.
double sighted_share(const ReportLine& line) {
  // Every blind second has a row, but a thin path's other seconds have one only if they had a sample.
  const uint64_t in_use = std::max(line.active_seconds, line.time.seconds() + line.silent_seconds);
  return in_use == 0 ? 1 : 1 - percent(line.blind_seconds, in_use) / 100;
}

void add_counts(ReportLine& line, RowSpan rows, results::Missed missed) {
  for (const results::Row* row : rows) {
    if (std::ranges::count(line.from, row->from) == 0) line.from.push_back(row->from);
    line.provisional |= row->state == results::State::provisional;
    line.sum.add(*row);
    line.active_seconds += row->active_seconds;
    line.blind_seconds += row->blind_seconds;
    if (row->worst_second && (!line.worst_second || row->worst_second->lost > line.worst_second->lost)) {
      line.worst_second = row->worst_second;
    }
  }
  line.sum.add_unseen(missed);
  const results::Estimates& packets = line.sum.packets;
  if (const auto range = line.sum.loss_range()) line.loss_range_percent = {100 * range->low, 100 * range->high};
  const uint64_t decided = packets.lost + packets.delivered;
  if (decided == 0) return;
  if (line.sum.loss()) line.loss_percent = percent(packets.lost, decided);
  // So that rounding cannot carry an exact share past a limit that it equals.
  if (line.sum.coarsest == 1 && packets.extras.repeats + packets.extras.fragments == 0)
    line.loss_range_percent = {percent(packets.lost, packets.sent()),
                               percent(packets.sent() - packets.delivered, packets.sent())};
  line.coverage_percent = percent(decided, packets.sent()) * sighted_share(line);
}

/// Of a roll-up that kept no timeline, only the worst second tells whether there may have been an outage.
results::Availability availability_of(const results::Row& row) {
  results::Availability time = row.availability.value_or(results::Availability());
  const bool had_an_outage = row.worst_second && results::is_outage(row.worst_second->lost, row.worst_second->sent);
  (had_an_outage ? time.suspect : time.unknown) += std::exchange(time.unrecorded, 0);
  return time;
}

void add_time(ReportLine& line, RowSpan rows) {
  results::Availability& time = line.time;
  for (const results::Row* row : rows) {
    time += availability_of(*row);
    line.has_unrecorded_time |= row->availability && row->availability->unrecorded > 0;
  }
  const uint64_t silent = line.silent_seconds;
  time.available -= silent;
  // With much time undecided, as on a dead circuit that traffic has left, only the range says anything.
  if (const uint64_t decided = time.available + time.unavailable;
      decided > 0 && percent(decided + silent, time.seconds() + silent) >= usual_min_coverage_percent)
    line.availability_percent = percent(time.available, decided);
  // Each end takes only that part of the doubtful time which moves it outwards. The path may have worked in silence,
  // and a poll once a minute must not make a short outage a breach.
  const results::Availability& doubtful = line.doubtful_time;
  const uint64_t at_worst = time.seconds() + doubtful.seconds() - doubtful.available;
  const uint64_t at_best = time.seconds() + silent + doubtful.seconds() - doubtful.unavailable;
  if (time.seconds() > 0)
    line.availability_range_percent = {percent(time.available, at_worst), percent(at_best - time.unavailable, at_best)};
}

/// The low end of loss takes their deliveries alone, and the high end all the others.
void allow_for_doubtful_packets(ReportLine& line) {
  if (line.doubtful.packets.sent() == 0 || !line.loss_range_percent) return;
  const auto range_with = [&](const results::Estimates& more) {
    results::RowSum sum = line.sum;
    sum.packets += more;
    sum.coarsest = std::max(sum.coarsest, line.doubtful.coarsest);
    return sum.loss_range().value();
  };
  results::Estimates best = line.doubtful.packets;
  results::Estimates worst = best;
  best.lost = best.squares = worst.delivered = 0;
  worst.extras.fragments = worst.extras.lost_fragments;
  Bounds& range = *line.loss_range_percent;
  range = {std::min(range.low, 100 * range_with(best).low),
           worst.sent() == 0 ? range.high : std::max(range.high, 100 * range_with(worst).high)};
}

/// The percentile of several probes' packets together lies between the least and the greatest of their own.
void take_in(std::optional<double>& worst_ms, std::optional<Bounds>& range_ms, const auto& figures,
             double error_bound) {
  const double error = error_bound + figures.percentile_error.value_or(0);
  const Bounds own = figures.p99_range.value_or(Bounds{figures.p99 - error, figures.p99 + error});
  const Bounds so_far = range_ms.value_or(Bounds{own.low / 1000, own.high / 1000});
  range_ms = {std::min(so_far.low, own.low / 1000), std::max(so_far.high, own.high / 1000)};
  worst_ms = std::max(worst_ms.value_or(figures.p99 / 1000), figures.p99 / 1000);
}

/// A row that has a tenth of a line's packets has far over 1% of them at or above its median.
double least_p99_ms(const ReportLine& line, const results::Row& row, const auto& figures, double error_bound) {
  const bool is_telling = row.delay && row.delay->count >= 100 && 10 * row.estimates().timed >= line.sum.packets.sent();
  return is_telling ? (figures.p50 - error_bound - figures.percentile_error.value_or(0)) / 1000 : -INFINITY;
}

/// For packets that a percentile does not allow for.
void allow_for_untimed(ReportLine& line, uint64_t packets, RowSpan rows) {
  if (packets == 0 || percent(packets, line.sum.packets.timed + packets) <= slow_percent) return;
  double longest_ms = 0;
  for (const results::Row* row : rows) longest_ms = std::max<double>(longest_ms, row->loss_wait_ms);
  for (std::optional<Bounds>* range : {&line.p99_delay_range_ms, &line.p99_variation_range_ms}) {
    if (*range) *range = Bounds{0, std::max((*range)->high, longest_ms)};
  }
}

void add_delays(ReportLine& line, RowSpan rows) {
  double sum_ms = 0;
  uint64_t unplaced = line.sum.missed;  // Open packets that no row's range allows for.
  bool all_bounded = true;
  for (const results::Row* row : rows) {
    if (!row->delay || !row->delay->p99_range) unplaced += row->estimates().most_open();
    if (const auto& variation = row->variation)
      take_in(line.p99_variation_ms, line.p99_variation_range_ms, *variation, variation->error_bound);
    if (!row->delay) continue;
    const results::Delay& delay = *row->delay;
    line.degraded |= delay.degraded();
    // A row's own range allows for those of its packets that have no bound.
    all_bounded &= delay.error_bound && (delay.unbounded == 0 || delay.p99_range);
    if (!delay.error_bound) continue;
    sum_ms += delay.mean / 1000 * static_cast<double>(row->estimates().timed);
    line.delay_error_ms = std::max(line.delay_error_ms.value_or(0), *delay.error_bound / 1000);
    take_in(line.p99_delay_ms, line.p99_delay_range_ms, delay, *delay.error_bound);
  }
  for (const results::Row* row : rows.size() > 1 ? rows : RowSpan()) {
    if (auto& range = line.p99_delay_range_ms; range && row->delay && row->delay->error_bound)
      range->low = std::max(range->low, least_p99_ms(line, *row, *row->delay, *row->delay->error_bound));
    if (auto& range = line.p99_variation_range_ms; range && row->variation)
      range->low = std::max(range->low, least_p99_ms(line, *row, *row->variation, row->variation->error_bound));
  }
  const uint64_t timed = line.sum.packets.timed;
  if (timed > 0 && percent(line.sum.overweight.timed, timed) <= slow_percent)
    line.mean_delay_ms = sum_ms / static_cast<double>(timed);
  if (!all_bounded) line.p99_delay_range_ms.reset();
  allow_for_untimed(line, unplaced, rows);
}

Outcome at_most(const std::optional<Bounds>& truth, std::optional<double> limit) {
  if (!limit) return Outcome::no_threshold;
  if (truth && truth->high <= *limit) return Outcome::met;
  return truth && truth->low > *limit ? Outcome::breached : Outcome::inconclusive;
}

Outcome at_least(const std::optional<Bounds>& truth, std::optional<double> limit) {
  return at_most(truth ? std::optional(Bounds{-truth->high, -truth->low}) : std::nullopt,
                 limit ? std::optional(-*limit) : std::nullopt);
}

/// Had senders kept sending, an outage would have lost its share of the packets. With no limit of its own it breaks
/// none, but the others are then not shown to be met.
Outcome judge_time(const ReportLine& line) {
  const config::Sla& sla = line.thresholds;
  if (sla.min_availability_percent) return at_least(line.availability_range_percent, sla.min_availability_percent);
  const uint64_t doubtful = line.doubtful_time.unavailable + line.doubtful_time.suspect;
  const uint64_t down = line.time.unavailable + line.time.suspect + doubtful;
  const bool has_limits = sla.max_loss_percent || sla.max_p99_delay || sla.max_p99_variation;
  return has_limits && down > 0 &&
                 percent(down, line.time.seconds() + line.silent_seconds + doubtful) >
                     sla.max_loss_percent.value_or(slow_percent)
             ? Outcome::inconclusive
             : Outcome::no_threshold;
}

}  // namespace

void add_unwatched(ReportLine& line, uint64_t seconds) {
  for (uint64_t* sum : {&line.unwatched_seconds, &line.active_seconds, &line.blind_seconds, &line.time.unknown})
    *sum += seconds;
}

void add_missing(ReportLine& line, uint64_t seconds) {
  for (uint64_t* sum : {&line.missing_seconds, &line.blind_seconds, &line.time.unknown}) *sum += seconds;
}

void add_figures(ReportLine& line, RowSpan rows, results::Missed missed) {
  std::vector<const results::Row*> counted;
  for (const results::Row* row : rows) {
    if (row->is_in_doubt) {
      line.provisional |= row->state == results::State::provisional;
      line.doubtful.add(*row);
      line.doubtful_time += availability_of(*row);
    } else {
      counted.push_back(row);
    }
  }
  add_time(line, counted);
  add_counts(line, counted, missed);
  add_delays(line, counted);
  allow_for_doubtful_packets(line);
}

void allow_for_thinning(ReportLine& line, RowSpan rows, uint32_t one_in) {
  // So many times `one_in` packets leave no sample once in twenty times.
  constexpr uint64_t unseen_samples = 3;
  if (!line.loss_range_percent || one_in <= line.sum.coarsest) return;
  results::RowSum sum = line.sum;
  sum.coarsest = one_in;
  line.loss_range_percent->high = std::max(line.loss_range_percent->high, 100 * sum.loss_range().value().high);
  allow_for_untimed(line, unseen_samples * one_in, rows);
}

void allow_for_gaps(ReportLine& line, RowSpan rows) {
  const double sighted = sighted_share(line);
  const double least_percent = line.thresholds.min_coverage_percent.value_or(usual_min_coverage_percent);
  line.gap.is_uncounted |= 100 * sighted < least_percent;
  // Where a far probe is awaited or was blind, the undecided packets are just those that would be lost. A long report
  // nearly always has some that are unknown, so those count only if they could breach the limit.
  const results::Estimates& packets = line.sum.packets;
  const auto exceeds = [&](uint64_t open, double limit) { return open > 0 && percent(open, packets.sent()) > limit; };
  const bool may_hide_loss =
      line.gap.is_uncounted || line.coverage_percent < least_percent || exceeds(packets.pending, notable_percent) ||
      exceeds(packets.open(), std::max(line.thresholds.max_loss_percent.value_or(slow_percent), notable_percent));
  if (may_hide_loss && line.loss_percent.value_or(0) <= notable_percent) line.loss_percent.reset();
  if (!line.gap.is_uncounted) return;
  // The low end takes the rest of the time to have been as busy, and to have lost nothing.
  line.loss_range_percent = {line.loss_range_percent.value_or(Bounds()).low * sighted, 100};
  double longest_ms = 0;
  double least_delay_ms = 0;
  double least_variation_ms = 0;
  for (const results::Row* row : rows) {
    longest_ms = std::max<double>(longest_ms, row->loss_wait_ms);
    // Half of a tenth of the counted packets must still be over 1% of all.
    if (row->is_in_doubt || 5 * sighted <= slow_percent) continue;
    if (row->delay && row->delay->error_bound)
      least_delay_ms = std::max(least_delay_ms, least_p99_ms(line, *row, *row->delay, *row->delay->error_bound));
    if (row->variation)
      least_variation_ms =
          std::max(least_variation_ms, least_p99_ms(line, *row, *row->variation, row->variation->error_bound));
  }
  if (auto& range = line.p99_delay_range_ms) range = {least_delay_ms, std::max(range->high, longest_ms)};
  if (auto& range = line.p99_variation_range_ms) range = {least_variation_ms, std::max(range->high, longest_ms)};
}

void judge(ReportLine& line, Outcome best, Outcome worst, Rules rules) {
  config::Sla& sla = line.thresholds;
  if (sla.max_loss_percent || sla.max_p99_delay || sla.max_p99_variation || sla.min_availability_percent)
    sla.min_coverage_percent = sla.min_coverage_percent.value_or(usual_min_coverage_percent);
  line.loss = at_most(line.loss_range_percent, sla.max_loss_percent);
  line.delay = at_most(line.p99_delay_range_ms, in_millis_if_set(sla.max_p99_delay));
  line.variation = at_most(line.p99_variation_range_ms, in_millis_if_set(sla.max_p99_variation));
  line.availability = judge_time(line);
  line.outcome = std::max({line.loss, line.delay, line.variation, line.availability});
  // Poor coverage is the monitor's fault and not the carrier's, so it is never a breach.
  if (sla.min_coverage_percent) {
    const bool covered = line.coverage_percent >= *sla.min_coverage_percent;
    line.outcome = std::max(line.outcome, covered ? Outcome::met : Outcome::inconclusive);
    if (!covered && rules == Rules::newest) best = Outcome::inconclusive;
  }
  for (const auto check : line_outcomes) {
    if (line.*check != Outcome::no_threshold) line.*check = std::clamp(line.*check, best, worst);
  }
}

}  // namespace sojourn::reports
