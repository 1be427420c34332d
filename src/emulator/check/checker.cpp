#include "emulator/check/checker.h"

#include <algorithm>
#include <bit>

#include "results/row_text.h"

namespace sojourn::emulator {
namespace {

using results::Row;

constexpr double degraded_above_us = 200;
constexpr double good_errors_sum_us = 180;

std::string json_of(const Row& row) {
  std::string text;
  results::append_json(text, row);
  return text;
}

/// Whether the row says that its own probe may not have reported all that it saw.
bool admits_blindness(const Row& row, uint32_t base_one_in) {
  return row.one_in > base_one_in || std::ranges::any_of(row.unknown_because, [&](const match::Cause& cause) {
           return cause.probe == row.from && cause.reason <= Reason::settings_differ;
         });
}

bool is_true_to_its_word(const Tap& tap) {
  const ClockRule& rule = tap.clock.rule;
  return rule.source == Source::declared && rule.offset_ms == 0 && rule.drift_ppm == 0 && rule.step_ms == 0;
}

bool has_loose_edges(const Emulation& emulation, const Route& route) {
  return std::ranges::any_of(emulation.taps(), [&](const Tap& tap) {
    return (tap.site == route.src || tap.site == route.dst) &&
           (tap.clock.rule.source != Source::declared || std::ranges::any_of(tap.rules, &TapRule::sees_siblings));
  });
}

}  // namespace

RouteChecker::RouteChecker(const Emulation& emulation, const Route& route, Second flows_from)
    : emulation_(emulation),
      route_(route),
      truth_(emulation, route),
      second_(seconds_of(emulation).begin),
      flows_from_(flows_from),
      total_flows_(flows_from <= second_ && has_loose_edges(emulation, route)) {}

void RouteChecker::check(Second second, std::span<const Row> rows) {
  if (second < second_ || second >= seconds_of(emulation_).end) {
    for (const Row& row : rows) {
      if (row.sent() > 0) score_.report(Fault::extra_row, json_of(row));
    }
    return;
  }
  while (second_ < second) check_next({});
  check_next(rows);
}

void RouteChecker::check_next(std::span<const Row> rows) {
  const Passages passages = truth_.take(second_);
  size_t placed = 0;
  for (const SegmentEnds& ends : segments_of(route_)) {
    const std::vector<size_t>& near_taps = route_.stages[ends.near_stage];
    Totals& totals = totals_[static_cast<size_t>(ends.segment)];
    std::vector<Cells> cells(near_taps.size());
    for (const Passage& passage : passages[static_cast<size_t>(ends.segment)]) expect(passage, cells, totals);
    for (const Row& row : rows) {
      if (row.segment != ends.segment) continue;
      place(row, ends, cells, totals);
      ++placed;
    }
    for (size_t ordinal = 0; ordinal < cells.size(); ++ordinal) {
      judge(cells[ordinal], ends, emulation_.taps()[near_taps[ordinal]], totals);
    }
  }
  if (placed < rows.size())
    score_.report(Fault::extra_row, "a segment that does not exist, beside " + json_of(rows[0]));
  ++second_;
}

void RouteChecker::expect(const Passage& passage, std::vector<Cells>& cells, Totals& totals) {
  const bool sure = passage.first == passage.last && std::has_single_bit(passage.from) && !passage.may_be_absent;
  const bool with_flows = second_ >= flows_from_;
  for (size_t ordinal = 0; ordinal < cells.size(); ++ordinal) {
    if ((passage.from >> ordinal & 1) == 0) continue;
    if (!passage.watch_only) cells[ordinal].path.truth.add(passage, sure);
    if (with_flows) cells[ordinal].flows[passage.flow].truth.add(passage, sure);
  }
  if (passage.first != second_) return;
  if (total_flows_) totals.flows[passage.flow].truth.count(passage, !passage.may_be_absent);
  if (with_flows && !passage.identical) ++score_.distinct;
  if (passage.watch_only) return;
  totals.path.truth.count(passage, !passage.may_be_absent);
  ++score_.packets;
  if (!passage.delivered) ++score_.truly_lost;
}

void RouteChecker::place(const Row& row, const SegmentEnds& ends, std::vector<Cells>& cells, Totals& totals) {
  const std::vector<size_t>& near_taps = route_.stages[ends.near_stage];
  const auto from = std::ranges::find(
      near_taps, row.from, [&](size_t tap) -> auto& { return emulation_.taps()[tap].name; });
  if (from == near_taps.end()) return score_.report(Fault::extra_row, json_of(row));
  if (row.state != results::State::final || row.pending > 0) score_.report(Fault::not_final, json_of(row));
  if (row.unknown > 0 && row.unknown_because.empty()) score_.report(Fault::unknown_without_cause, json_of(row));

  Cells& own = cells[from - near_taps.begin()];
  Cell& cell = row.flow ? own.flows[*row.flow] : own.path;
  if (std::exchange(cell.row, &row) != nullptr) score_.report(Fault::double_count, "a second row like " + json_of(row));
  if (row.flow) {
    ++score_.flow_rows;
    if (total_flows_) totals.flows[*row.flow].claim.add(row);
    return;
  }
  totals.path.claim.add(row);
  ++score_.path_rows;
  score_.delivered += row.delivered;
  score_.lost += row.lost;
  if (!row.delay) return;
  score_.timed += row.delay->count;
  if (row.delay->error_bound && *row.delay->error_bound <= degraded_above_us) return;
  ++score_.degraded_path_rows;
  if (has_good_clocks(emulation_.taps()[*from], ends)) score_.report(Fault::good_clocks_degraded, json_of(row));
}

void RouteChecker::judge(Cells& cells, const SegmentEnds& ends, const Tap& from, Totals& totals) {
  const bool may_fall_short =
      cells.path.row != nullptr && admits_blindness(*cells.path.row, emulation_.scenario().one_in);
  totals.may_fall_short = totals.may_fall_short || may_fall_short;
  const auto judge_cell = [&](Cell& cell, const FlowKey* flow) {
    Claim claim;
    if (cell.row != nullptr) claim.add(*cell.row);
    std::optional<Fault> fault = cell.truth.judge_counts(claim, may_fall_short);
    if (!fault && cell.row != nullptr) fault = cell.truth.judge_delays(*cell.row);
    if (fault) {
      const std::string row = cell.row != nullptr
                                  ? json_of(*cell.row)
                                  : fmt::format("{} from {} at {}", name_row(ends.segment, flow), from.name, second_);
      score_.report(*fault, fmt::format("{} s in, {}: {}", second_ - emulation_.start(), cell.truth.describe(), row));
    }
    if (flow != nullptr) score_.distinct_undecided += cell.truth.distinct_undecided(claim);
  };
  judge_cell(cells.path, nullptr);
  for (auto& [flow, cell] : cells.flows) judge_cell(cell, &flow);
}

Score RouteChecker::finish() {
  while (second_ < seconds_of(emulation_).end) check_next({});
  for (const SegmentEnds& ends : segments_of(route_)) {
    const Totals& totals = totals_[static_cast<size_t>(ends.segment)];
    const auto judge_total = [&](const Total& total, const FlowKey* flow) {
      if (const std::optional<Fault> fault = total.truth.judge_counts(total.claim, totals.may_fall_short)) {
        score_.report(*fault,
                      fmt::format("over the whole run, {}: {} has {} delivered, {} lost, {} undecided, {} duplicates",
                                  total.truth.describe(), name_row(ends.segment, flow), total.claim.delivered,
                                  total.claim.lost, total.claim.undecided, total.claim.duplicates));
      }
    };
    judge_total(totals.path, nullptr);
    for (const auto& [flow, total] : totals.flows) judge_total(total, &flow);
  }
  return std::move(score_);
}

bool RouteChecker::has_good_clocks(const Tap& from, const SegmentEnds& ends) const {
  const bool any_false_clock = std::ranges::any_of(emulation_.taps(), [&](const Tap& tap) {
    return (tap.site == route_.src || tap.site == route_.dst) && tap.clock.rule.source == Source::declared &&
           !is_true_to_its_word(tap);
  });
  return !any_false_clock && is_true_to_its_word(from) &&
         std::ranges::all_of(route_.stages[ends.far_stage], [&](size_t index) {
           const Tap& to = emulation_.taps()[index];
           return is_true_to_its_word(to) &&
                  from.clock.rule.max_error_us + to.clock.rule.max_error_us <= good_errors_sum_us;
         });
}

std::string RouteChecker::name_row(Segment segment, const FlowKey* flow) const {
  std::string path = fmt::format("{} to {}, {}", emulation_.sites()[route_.src].name,
                                 emulation_.sites()[route_.dst].name, results::name_of(segment));
  if (flow == nullptr) return path;
  return fmt::format("{}, flow {} port {} to {} port {}", path, format_address(flow->src), flow->src_port,
                     format_address(flow->dst), flow->dst_port);
}

VerdictChecker::VerdictChecker(EmulationPtr emulation) : emulation_(std::move(emulation)) {
  for (const Route& route : emulation_->routes()) {
    routes_.emplace(std::pair(emulation_->sites()[route.src].name, emulation_->sites()[route.dst].name),
                    Pending{RouteChecker(*emulation_, route)});
  }
}

void VerdictChecker::add(const match::Verdict& verdict) {
  const auto route = routes_.find({verdict.src_site, verdict.dst_site});
  const auto keep = [&](const Row& row) {
    if (route == routes_.end()) {
      if (row.sent() > 0) score_.report(Fault::extra_row, json_of(row));
      return;
    }
    Pending& pending = route->second;
    if (!pending.rows.empty() && pending.rows.front().time != row.time) pending.flush();
    pending.rows.push_back(row);
  };
  for (const auto kind : {results::RowKind::path, results::RowKind::flow}) {
    results::for_each_row(verdict, kind, results::State::final, keep);
  }
}

void VerdictChecker::Pending::flush() {
  if (!rows.empty()) checker.check(rows.front().time, rows);
  rows.clear();
}

Score VerdictChecker::finish() {
  for (auto& [sites, pending] : routes_) {
    pending.flush();
    score_ += pending.checker.finish();
  }
  return std::move(score_);
}

}  // namespace sojourn::emulator
