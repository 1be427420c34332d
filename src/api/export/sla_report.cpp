#include "api/export/sla_report.h"

#include <algorithm>

#include "api/json_values.h"

namespace sojourn::api {
namespace {

using Rows = std::vector<const results::Row*>;

/// An outage that blinds the far tap is unknown and not lost, so a threshold with no floor on coverage would pass it.
constexpr double usual_min_coverage_percent = 95;

Outcome judge(const std::optional<Range>& truth, std::optional<double> limit) {
  if (!limit) return Outcome::no_threshold;
  if (truth && truth->high <= *limit) return Outcome::met;
  return truth && truth->low > *limit ? Outcome::breached : Outcome::inconclusive;
}

double percent(uint64_t part, uint64_t whole) { return 100 * static_cast<double>(part) / static_cast<double>(whole); }

void add_counts(ReportLine& line, const Rows& rows) {
  for (const results::Row* row : rows) {
    line.from.push_back(row->from);
    line.provisional |= row->state == results::State::provisional;
    line.sent += row->sent();
    line.delivered += row->delivered;
    line.lost += row->lost;
    line.unknown += row->unknown;
    line.active_seconds += row->active_seconds;
    line.blind_seconds += row->blind_seconds;
    if (row->worst_second && (!line.worst_second || row->worst_second->lost > line.worst_second->lost)) {
      line.worst_second = row->worst_second;
    }
  }
  const auto interval = results::loss_interval(line.lost, line.delivered);
  if (!interval) return;
  const uint64_t decided = line.lost + line.delivered;
  line.loss_percent = percent(line.lost, decided);
  const bool all_sampled = std::ranges::all_of(rows, [](const results::Row* row) { return row->one_in == 1; });
  line.loss_range_percent =
      all_sampled ? Range{*line.loss_percent, *line.loss_percent} : Range{100 * interval->low, 100 * interval->high};
  // Packets that passed a blind probe were never counted, so the share that was decided cannot show them.
  const double sighted = line.active_seconds == 0 ? 1 : 1 - percent(line.blind_seconds, line.active_seconds) / 100;
  line.coverage_percent = percent(decided, line.sent) * sighted;
}

void add_delays(ReportLine& line, const Rows& rows) {
  uint64_t count = 0;
  double sum_ms = 0;
  bool all_bounded = true;
  for (const results::Row* row : rows) {
    if (!row->delay) continue;
    const results::Delay& delay = *row->delay;
    line.degraded |= delay.degraded();
    all_bounded &= delay.error_bound && delay.unbounded == 0;
    if (!delay.error_bound) continue;
    count += delay.count;
    sum_ms += delay.mean / 1000 * static_cast<double>(delay.count);
    const double p99 = delay.p99 / 1000;
    line.p99_delay_ms = std::max(line.p99_delay_ms.value_or(p99), p99);
    line.delay_error_ms = std::max(line.delay_error_ms.value_or(0), *delay.error_bound / 1000);
    // The percentile of several probes' packets together lies between the least and the greatest of their own.
    const double error = (*delay.error_bound + delay.percentile_error.value_or(0)) / 1000;
    const Range so_far = line.p99_delay_range_ms.value_or(Range{p99, p99});
    line.p99_delay_range_ms = {std::min(so_far.low, p99 - error), std::max(so_far.high, p99 + error)};
  }
  if (count > 0) line.mean_delay_ms = sum_ms / static_cast<double>(count);
  if (!all_bounded) line.p99_delay_range_ms.reset();
}

void judge(ReportLine& line, bool answer_is_whole) {
  config::Sla& sla = line.thresholds;
  if (sla.max_loss_percent || sla.max_p99_delay)
    sla.min_coverage_percent = sla.min_coverage_percent.value_or(usual_min_coverage_percent);
  line.loss = judge(line.loss_range_percent, sla.max_loss_percent);
  line.delay =
      judge(line.p99_delay_range_ms, sla.max_p99_delay ? std::optional(in_millis(*sla.max_p99_delay)) : std::nullopt);
  line.outcome = std::max(line.loss, line.delay);
  // Poor coverage is the monitor's fault and not the carrier's, so it is never a breach.
  if (sla.min_coverage_percent) {
    const bool covered = line.coverage_percent >= *sla.min_coverage_percent;
    line.outcome = std::max(line.outcome, covered ? Outcome::met : Outcome::inconclusive);
  }
  if (answer_is_whole) return;
  for (Outcome* outcome : {&line.loss, &line.delay, &line.outcome}) {
    if (*outcome != Outcome::no_threshold) *outcome = Outcome::inconclusive;
  }
}

using Groups = std::map<std::tuple<std::string, std::string, std::string>, Rows>;

/// A path that has thresholds of its own is listed even if nothing was seen on it.
void add_silent_paths(Groups& groups, const results::Query& query, const config::Network& network) {
  for (const config::Sla& sla : network.slas) {
    if (!sla.src_site || !sla.dst_site || query.from) continue;
    const std::string& src = network.site(*sla.src_site)->name;
    const std::string& dst = network.site(*sla.dst_site)->name;
    if (query.src_site.value_or(src) != src || query.dst_site.value_or(dst) != dst) continue;
    const auto next = groups.lower_bound({src, dst, ""});
    const bool seen = next != groups.end() && std::get<0>(next->first) == src && std::get<1>(next->first) == dst;
    if (sla.carrier || !seen) groups.try_emplace({src, dst, sla.carrier.value_or("")});
  }
}

}  // namespace

const char* name_of(Outcome outcome) {
  return std::array{"no_threshold", "met", "inconclusive", "breached"}.at(static_cast<size_t>(outcome));
}

SlaReport make_report(const results::Query& query, const results::Answer& answer, const config::Network& network) {
  Groups groups;
  for (const results::Row& row : answer.rows) {
    groups[{row.src_site, row.dst_site, network.carrier_of(row.from)}].push_back(&row);
  }
  add_silent_paths(groups, query, network);

  SlaReport report{query.start, query.end, *query.segment, {}, answer.unavailable};
  for (const auto& [path, rows] : groups) {
    ReportLine& line = report.lines.emplace_back();
    std::tie(line.src_site, line.dst_site, line.carrier) = path;
    const config::Sla* sla = network.sla(config::id_of(line.src_site), config::id_of(line.dst_site), line.carrier);
    if (sla != nullptr) line.thresholds = *sla;
    add_counts(line, rows);
    add_delays(line, rows);
    // Being provisional is not enough: so is any period with seconds in which no probe ran.
    const auto is_awaited = [](const results::Row* row) { return row->pending > 0 || !row->waiting_for.empty(); };
    judge(line, answer.unavailable.empty() && std::ranges::none_of(rows, is_awaited));
  }
  return report;
}

}  // namespace sojourn::api
