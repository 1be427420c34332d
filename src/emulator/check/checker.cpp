#include "emulator/check/checker.h"

#include <algorithm>
#include <bit>
#include <valarray>

#include "config/routes.h"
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

Doubts doubts_among(std::span<const Passage> passages) {
  Doubts doubts;
  for (const Passage& passage : passages) {
    doubts.twins =
        doubts.twins || passage.identical || passage.same_hash || passage.near_copies + passage.far_copies > 0;
    doubts.borderline = doubts.borderline || passage.borderline;
    doubts.short_lived = doubts.short_lived || passage.short_lived;
    doubts.near_a_leave = doubts.near_a_leave || passage.is_near_a_leave;
    doubts.multicast = doubts.multicast || config::is_multicast({passage.flow.dst, 128});
    doubts.bypassed = doubts.bypassed || passage.bypassed;
    doubts.missing_datagram = doubts.missing_datagram || (!passage.delivered && passage.flow.proto != proto_tcp &&
                                                          !config::is_multicast({passage.flow.dst, 128}));
    doubts.several_ways = doubts.several_ways || passage.has_several_ways;
    doubts.unjoined = doubts.unjoined || passage.is_unjoined;
  }
  return doubts;
}

bool is_on(const Emulation& emulation, const Route& route, const Tap& tap) {
  const auto is_or_lists_it = [&](size_t end) {
    return end == tap.site || emulation.sites()[end].via.contains(tap.site);
  };
  return is_or_lists_it(route.src) || is_or_lists_it(route.dst);
}

bool has_loose_edges(const Emulation& emulation, const Route& route) {
  if (std::ranges::any_of(route.rules,
                          [](const PathRule& rule) { return rule.duplicate_after_ms > 0 || rule.both_carriers; }))
    return true;
  return std::ranges::any_of(emulation.taps(), [&](const Tap& tap) {
    return is_on(emulation, route, tap) &&
           (tap.clock.rule.source != Source::declared || std::ranges::any_of(tap.rules, &TapRule::sees_siblings));
  });
}

}  // namespace

RouteChecker::RouteChecker(const Emulation& emulation, const Route& route, Second flows_from, const Mishaps& mishaps)
    : emulation_(emulation),
      route_(route),
      truth_(emulation, route, mishaps),
      second_(seconds_of(emulation, mishaps).begin),
      end_(seconds_of(emulation, mishaps).end),
      flows_from_(flows_from),
      total_flows_(flows_from <= second_ && has_loose_edges(emulation, route)) {}

void RouteChecker::check(Second second, std::span<const Row> rows) {
  if (second < second_ || second >= end_) {
    for (const Row& row : rows) {
      if (row.sent() + row.extras.repeats > 0) score_.report(Fault::extra_row, json_of(row));
    }
    return;
  }
  while (second_ < second) check_next({});
  check_next(rows);
}

void RouteChecker::check_next(std::span<const Row> rows) {
  Passages passages = truth_.take(second_);
  size_t placed = 0;
  for (const SegmentEnds& ends : segments_of(route_)) {
    const std::vector<size_t>& near_taps = truth_.entrances(ends.segment);
    Totals& totals = totals_[static_cast<size_t>(ends.segment)];
    std::vector<Cells> cells(near_taps.size());
    std::vector<FlowKey> pinged_in_vain;
    if (emulation_.scenario().one_in == 1)
      pinged_in_vain = totals.unseen_subnets.pinged_in_vain(passages[static_cast<size_t>(ends.segment)]);
    for (const Passage& passage : passages[static_cast<size_t>(ends.segment)]) expect(passage, cells, totals);
    Doubts doubts = doubts_among(passages[static_cast<size_t>(ends.segment)]);
    for (const Row& row : rows) {
      if (row.segment != ends.segment) continue;
      place(row, ends, cells, totals);
      if (row.segment == Segment::wan && !row.flow && row.one_in > emulation_.scenario().one_in)
        thinned_wan_.push_back(second_);
      doubts.left_while_thinned = left_while_thinned(row, passages[static_cast<size_t>(ends.segment)]);
      judge_causes(row, ends, doubts, pinged_in_vain);
      ++placed;
    }
    for (size_t ordinal = 0; ordinal < cells.size(); ++ordinal) {
      judge(cells[ordinal], ends, near_taps[ordinal], totals);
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
  if (second_ == flows_from_ && passage.first < second_) {
    // A guessed second may put it in the first flow rows that are read, or before them.
    Passage unsure = passage;
    unsure.may_be_absent = true;
    unsure.measurable = false;
    totals.evenness[1].count(unsure);
  }
  if (passage.first != second_) return;
  if (total_flows_) totals.flows[passage.flow].truth.count(passage, !passage.may_be_absent);
  if (!passage.watch_only) totals.path.truth.count(passage, !passage.may_be_absent);
  totals.evenness[0].count(passage);
  if (with_flows) totals.evenness[1].count(passage);
  if (passage.expired || passage.is_spare) return;
  if (passage.measurable && passage.is_beside_strays) ++totals.losses_beside_strays;
  const bool is_sample = !emulation_.scenario().is_auto;
  if (is_sample && with_flows && !passage.identical) ++score_.distinct;
  if (passage.watch_only) return;
  if (is_sample) ++score_.packets;
  if (!passage.delivered) ++score_.truly_lost;
}

void RouteChecker::place(const Row& row, const SegmentEnds& ends, std::vector<Cells>& cells, Totals& totals) {
  const std::vector<size_t>& near_taps = truth_.entrances(ends.segment);
  const auto from = std::ranges::find(
      near_taps, row.from, [&](size_t tap) -> auto& { return emulation_.taps()[tap].name; });
  if (from == near_taps.end()) return score_.report(Fault::extra_row, json_of(row));
  if (row.state != results::State::final || row.pending > 0) score_.report(Fault::not_final, json_of(row));
  if (row.unknown + row.extras.repeats > 0 && row.unknown_because.empty())
    score_.report(Fault::unknown_without_cause, json_of(row));
  if (row.time_error_ms != truth_.time_error_ms(*from, second_))
    score_.report(Fault::false_cause, "not the time error that was announced: " + json_of(row));

  Cells& own = cells[from - near_taps.begin()];
  Cell& cell = row.flow ? own.flows[*row.flow] : own.path;
  if (std::exchange(cell.row, &row) != nullptr) score_.report(Fault::double_count, "a second row like " + json_of(row));
  totals.evenness[row.flow ? 1 : 0].add(row);
  if (row.flow) {
    ++score_.flow_rows;
    if (total_flows_) totals.flows[*row.flow].claim.add(row);
    return;
  }
  totals.path.claim.add(row);
  totals.evenness[1].allow_for(row.one_in);
  ++score_.path_rows;
  score_.delivered += row.delivered;
  score_.lost += row.lost;
  if (!row.delay) return;
  score_.timed += row.delay->count;
  if (row.delay->error_bound && *row.delay->error_bound <= degraded_above_us) return;
  ++score_.degraded_path_rows;
  if (has_good_clocks(emulation_.taps()[*from], ends)) score_.report(Fault::good_clocks_degraded, json_of(row));
}

void RouteChecker::judge_causes(const Row& row, const SegmentEnds& ends, Doubts doubts,
                                std::span<const FlowKey> pinged_in_vain) {
  doubts.ping_in_vain = row.flow ? std::ranges::count(pinged_in_vain, *row.flow) > 0 : !pinged_in_vain.empty();
  for (const match::Cause& cause : row.unknown_because) {
    if (truth_.troubles().bear_out(cause, row, ends, doubts)) continue;
    score_.report(Fault::false_cause, fmt::format("{} s in, {} at {} is untrue: {}", second_ - emulation_.start(),
                                                  name_of(cause.reason), cause.probe, json_of(row)));
  }
}

bool RouteChecker::left_while_thinned(const Row& row, std::span<const Passage> passages) const {
  return is_step(row.segment) && row.unknown > 0 && !thinned_wan_.empty() &&
         std::ranges::any_of(passages, [&](const Passage& one) {
           return !one.delivered && !one.is_spare && (!row.flow || *row.flow == one.flow) &&
                  one.left_source < second_ && std::ranges::binary_search(thinned_wan_, one.left_source);
         });
}

/// If all flows have one rate, a path row is the sum of its flow rows.
void RouteChecker::judge_agreement(const Cells& cells) {
  const bool watched = emulation_.scenario().traffic.watched_share > 0 ||
                       std::ranges::any_of(emulation_.scenario().stream, &StreamRule::watch_one_in);
  if (cells.path.row == nullptr || second_ < flows_from_ || watched) return;
  if (emulation_.scenario().is_auto && cells.path.row->one_in > 1) return;
  const auto counts_of = [](const Row& row) {
    return std::valarray<uint64_t>{row.delivered,  row.lost,           row.unknown,
                                   row.duplicates, row.extras.repeats, row.delay ? row.delay->count : 0};
  };
  std::valarray<uint64_t> sums = counts_of({});
  for (const auto& [flow, cell] : cells.flows) {
    if (cell.row != nullptr) sums += counts_of(*cell.row);
  }
  if (std::ranges::equal(sums, counts_of(*cells.path.row))) return;
  score_.report(
      Fault::rows_disagree,
      fmt::format(
          "{} s in, the flow rows have {} delivered, {} lost, {} unknown, {} duplicates, {} repeats, {} timed: {}",
          second_ - emulation_.start(), sums[0], sums[1], sums[2], sums[3], sums[4], sums[5],
          json_of(*cells.path.row)));
}

/// Whatever its rate, a row may leave packets out if its probe truly withheld records and the row says so. No row
/// at all is right only where nothing that reached the collectors shows that the path was in use.
bool RouteChecker::may_be_withheld(const Cell& path, size_t from) const {
  const Troubles& troubles = truth_.troubles();
  if (path.row == nullptr)
    return troubles.is_thinned(second_) || (troubles.may_withhold(from, second_) && !path.truth.is_witnessed());
  const Row& row = *path.row;
  const bool owns_up = std::ranges::count(row.unknown_because, row.from, &match::Cause::probe) > 0;
  return owns_up && troubles.may_withhold(from, second_);
}

void RouteChecker::judge(Cells& cells, const SegmentEnds& ends, size_t from, Totals& totals) {
  const bool is_auto = emulation_.scenario().is_auto;
  const bool is_sparser = cells.path.row != nullptr && cells.path.row->one_in > emulation_.scenario().one_in;
  const bool may_be_withheld = this->may_be_withheld(cells.path, from);
  const bool may_fall_short = may_be_withheld || is_sparser;
  const bool shed = truth_.troubles().is_thinned(second_) || is_sparser;
  totals.may_be_withheld = totals.may_be_withheld || may_be_withheld;
  totals.shed = totals.shed || shed;
  totals.may_fall_short = totals.may_fall_short || may_fall_short;
  const auto judge_cell = [&](Cell& cell, const FlowKey* flow) {
    Claim claim;
    if (cell.row != nullptr) claim.add(*cell.row);
    const bool is_whole = is_auto && cell.row != nullptr && cell.row->one_in == 1;
    std::optional<Fault> fault = cell.truth.judge_counts(claim, is_whole ? may_be_withheld : may_fall_short);
    if (!fault && cell.row != nullptr) fault = cell.truth.judge_thinned_loss(*cell.row);
    if (!fault && cell.row != nullptr) fault = cell.truth.judge_delays(*cell.row);
    if (fault) {
      const std::string row = cell.row != nullptr ? json_of(*cell.row)
                                                  : fmt::format("{} from {} at {}", name_row(ends.segment, flow),
                                                                emulation_.taps()[from].name, second_);
      score_.report(*fault, fmt::format("{} s in, {}: {}", second_ - emulation_.start(), cell.truth.describe(), row));
    }
    // What automatic rates passed over is no sample, and so is not undecided.
    const uint64_t passed_over = is_auto && is_sparser && !is_whole ? cell.truth.left_out(claim) : 0;
    if (is_auto) (flow == nullptr ? score_.packets : score_.distinct) += claim.sent();
    if (flow == nullptr) return;
    score_.distinct_undecided += cell.truth.distinct_undecided(claim, passed_over);
    if (!shed || is_auto) totals.dues += !shed || is_whole ? cell.truth.dues(claim) : cell.truth.dues_of_sample(claim);
    if (!is_auto || ends.segment != Segment::wan || !cell.truth.has_sure_delivery()) return;
    ++score_.flow_seconds;
    score_.timed_flow_seconds += cell.row != nullptr && cell.row->delay ? 1 : 0;
  };
  judge_cell(cells.path, nullptr);
  for (auto& [flow, cell] : cells.flows) judge_cell(cell, &flow);
  judge_agreement(cells);
}

Score RouteChecker::finish() {
  while (second_ < end_) check_next({});
  for (const SegmentEnds& ends : segments_of(route_)) {
    const Totals& totals = totals_[static_cast<size_t>(ends.segment)];
    const auto judge_total = [&](const Total& total, const FlowKey* flow) {
      if (const std::optional<Fault> fault = total.truth.judge_counts(total.claim, totals.may_fall_short)) {
        score_.report(
            *fault,
            fmt::format("over the whole run, {}: {} has {} delivered, {} lost, {} undecided, {} duplicates, {} repeats",
                        total.truth.describe(), name_row(ends.segment, flow), total.claim.delivered, total.claim.lost,
                        total.claim.undecided, total.claim.duplicates, total.claim.repeats));
      }
    };
    judge_total(totals.path, nullptr);
    for (const auto& [rows, evenness] :
         {std::pair("path", &totals.evenness[0]), std::pair("flow", &totals.evenness[1])}) {
      if (!emulation_.scenario().is_auto || totals.may_be_withheld || evenness->flaw().empty()) continue;
      score_.report(Fault::uneven_sample,
                    fmt::format("{}, {} rows: {}", name_row(ends.segment, nullptr), rows, evenness->flaw()));
    }
    Dues dues;
    for (const auto& [flow, total] : totals.flows) {
      judge_total(total, &flow);
      dues += total.truth.dues(total.claim);
    }
    if (!total_flows_ || totals.shed) dues = totals.dues;
    // Each stray may excuse one loss of its time. That need not count as undecided, since its flow's decided twins make
    // up for it.
    const uint64_t losses = std::min({truth_.strays(), totals.losses_beside_strays, dues.hidden_losses});
    const uint64_t packets = std::min(losses, dues.undecided);
    for (uint64_t* count : {&dues.losses, &dues.hidden_losses}) *count -= losses;
    for (uint64_t* count : {&dues.packets, &dues.undecided}) *count -= packets;
    score_.add_path(name_row(ends.segment, nullptr), dues);
  }
  return std::move(score_);
}

bool RouteChecker::has_good_clocks(const Tap& from, const SegmentEnds& ends) const {
  const bool any_false_clock = std::ranges::any_of(emulation_.taps(), [&](const Tap& tap) {
    return (tap.site == route_.src || tap.site == route_.dst ||
            (is_step(ends.segment) && is_on(emulation_, route_, tap))) &&
           tap.clock.rule.source == Source::declared && !is_true_to_its_word(tap);
  });
  std::vector<size_t> exits = route_.stages[ends.far_stage];
  if (ends.segment == Segment::leg) exits.insert(exits.end(), route_.stages.back().begin(), route_.stages.back().end());
  return !any_false_clock && is_true_to_its_word(from) && std::ranges::all_of(exits, [&](size_t index) {
    const Tap& to = emulation_.taps()[index];
    return is_true_to_its_word(to) && from.clock.rule.max_error_us + to.clock.rule.max_error_us <= good_errors_sum_us;
  });
}

std::string RouteChecker::name_row(Segment segment, const FlowKey* flow) const {
  std::string path = fmt::format("{} to {}, {}", emulation_.sites()[route_.src].name,
                                 emulation_.sites()[route_.dst].name, results::name_of(segment));
  if (flow == nullptr) return path;
  return fmt::format("{}, flow {} port {} to {} port {}", path, format_address(flow->src), flow->src_port,
                     format_address(flow->dst), flow->dst_port);
}

VerdictChecker::VerdictChecker(EmulationPtr emulation, const Mishaps& mishaps) : emulation_(std::move(emulation)) {
  for (const Route& route : emulation_->routes()) {
    routes_.emplace(std::pair(emulation_->sites()[route.src].name, emulation_->sites()[route.dst].name),
                    Pending{RouteChecker(*emulation_, route, 0, mishaps)});
  }
}

void VerdictChecker::add(const match::Verdict& verdict) {
  const auto route = routes_.find({verdict.src_site, verdict.dst_site});
  const auto keep = [&](const Row& row) {
    if (route == routes_.end()) {
      if (row.sent() + row.extras.repeats > 0) score_.report(Fault::extra_row, json_of(row));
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
