#include "store/archive/query/row_maker.h"

#include "results/episodes/find.h"

namespace sojourn::store {
namespace {

using results::Figures;
using results::Query;
using results::Row;
using results::State;

/// Rows of `egress` come first. If they timed every packet that was not lost, `wan` cannot have missed any.
std::span<const Figures* const> without_plain_egress(std::span<const Figures* const> rows,
                                                     const results::Labels& labels) {
  size_t plain = 0;
  for (; plain < rows.size() && labels[rows[plain]->terms.label].segment == match::Segment::egress; ++plain) {
    if (rows[plain]->delivered + rows[plain]->unknown > rows[plain]->timed_samples()) return rows;
  }
  return rows.subspan(plain);
}

}  // namespace

bool wants_entrance(const Query& query, match::Segment segment, const std::string& from) {
  const bool is_asked = query.segment.value_or(segment) == segment ||
                        (query.with_egress && segment == match::Segment::egress) ||
                        (query.with_legs && query.segment == results::filed_under(segment));
  return is_asked && (!query.from || *query.from == from);
}

RowMaker::RowMaker(Subject subject, const results::Labels& labels, const Filter& filter, const Visitor& visit)
    : subject_(std::move(subject)),
      query_(subject_.query),
      labels_(labels),
      filter_(filter),
      visit_(visit),
      excluder_(query_, subject_.direction.first, subject_.direction.second, labels),
      focus_(query_, labels) {}

State RowMaker::state_of(match::Segment segment) const {
  return (subject_.final_segments & results::only(segment)) != 0 ? State::final : State::provisional;
}

bool RowMaker::is_listed(const results::Label& label) const {
  return wants_entrance(query_, label.segment, labels_.probe(label.from)) &&
         (!query_.state || query_.episodes || *query_.state == state_of(label.segment));
}

Row RowMaker::row_of(const FlowKey& flow, const Figures& figures, bool is_in_doubt) {
  const auto [begin, end] = subject_.interval;
  Row row{.time = begin,
          .seconds = static_cast<uint32_t>(std::min<Second>(end - begin, UINT32_MAX)),
          .src_site = subject_.direction.first,
          .dst_site = subject_.direction.second};
  row.is_in_doubt = is_in_doubt;
  results::fill_names(row, figures.terms.label, labels_);
  if (focus_.is_bare(figures)) {
    fill_counts(row, figures);
  } else if (query_.by_carrier || !query_.exclusions.empty()) {
    results::fill_report_numbers(row, figures, excluded_seconds(query_.exclusions, row),
                                 excluder_.left_out_of(figures));
  } else {
    results::fill_numbers(row, figures);
  }
  row.state = state_of(row.segment);
  if (query_.kind == results::RowKind::flow) row.flow = flow;
  if (const auto& probes = subject_.waits[index_of(row.segment)])
    row.waiting_for.assign(probes->begin(), probes->end());
  return row;
}

bool RowMaker::take_row(const FlowKey& flow, const Figures& figures, std::optional<uint8_t> dscp) {
  // Such a query also merges rows that it only compares.
  if (query_.notes_unseen && !is_listed(labels_[figures.terms.label])) return true;
  // Only a report has a use for time without samples.
  if (figures.is_rowless() && (!query_.by_carrier || figures.vanished == 0)) return true;
  if (filter_ && !filter_(flow, figures)) return true;
  std::vector<results::Episode> episodes;
  if (query_.episodes) {
    episodes = subject_.episodes ? with_moves((*subject_.episodes)[row_name(figures, labels_)], figures.timeline)
                                 : find_episodes(figures.trace, figures.timeline);
    if (episodes.empty() && !may_hide_trouble(figures)) return true;
  }
  Row row = row_of(flow, figures, false);
  row.dscp = dscp;
  if (query_.episodes) row.episodes = std::move(episodes);
  if (query_.episodes && query_.directions) {
    for (const results::Trace::Volume& minute : figures.trace.volumes)
      row.ways.value.emplace_back(minute.begin, minute.way);
  }
  const auto doubtful = in_doubt_.empty() ? in_doubt_.end() : in_doubt_.find(row_name(figures, labels_));
  if (doubtful != in_doubt_.end()) allow_for(doubtful->second, figures, row);
  return visit_(row);
}

Result<bool> RowMaker::apply_exclusions(results::SheetMerger& merger, std::span<const results::LazySheet> sheets,
                                        results::MergeRules& rules) {
  SOJOURN_TRY(excluder_.sum_what_is_in_doubt(merger, sheets, rules, [&](const FlowKey& flow, const Figures& sum) {
    in_doubt_[row_name(sum, labels_)] = row_of(flow, sum, true);
  }));
  for (auto [circuit, row] : in_doubt_) {
    if (!visit_(row)) return false;
  }
  excluder_.apply_to(rules);
  return true;
}

void RowMaker::apply_focus(results::MergeRules& rules) {
  if (!query_.focus || !rules.roll_up) return;
  // Doubtful time may have crossed other carriers than the rest did.
  if (!in_doubt_.empty()) focus_.keep_other_carriers_whole();
  rules.only_counts = std::bind_front(&Focus::leaves_bare, &focus_);
}

bool RowMaker::needs_another_merge() {
  excluder_.forget_left_out();
  return std::exchange(lacks_figures_, false);
}

bool RowMaker::take(const FlowKey& flow, std::span<const Figures* const> rows) {
  lacks_figures_ = focus_.was_too_narrow(rows);
  if (lacks_figures_) return false;
  // A report must learn that they may still change.
  if (query_.with_egress && (!query_.by_carrier || state_of(match::Segment::egress) == State::final))
    rows = without_plain_egress(rows, labels_);
  return std::ranges::all_of(rows, [&](const Figures* figures) {
    if (!query_.by_dscp) return take_row(flow, *figures, std::nullopt);
    if (figures->is_rowless()) return true;
    bool goes_on = true;
    are_classes_sound_ &= results::for_each_class(
        *figures, [&](uint8_t dscp, const Figures& one) { goes_on = goes_on && take_row({}, one, dscp); });
    return goes_on;
  });
}

Result<> RowMaker::outcome() const {
  return are_classes_sound_ ? Result<>() : fail("classes of time {} cannot be decoded", subject_.interval.begin);
}

}  // namespace sojourn::store
