#include "store/archive/query/exclusions.h"

#include <algorithm>

namespace sojourn::store {
namespace {

using results::Bounds;

/// `shifted` takes the doubtful packets for the fastest of all, or the slowest. But they lie within `doubtful`, if set.
void widen(std::optional<Bounds>& own, const std::optional<Bounds>& shifted, const std::optional<Bounds>& doubtful) {
  if (!own || !shifted) return;
  const Bounds reach = doubtful.value_or(*shifted);
  own = Bounds{std::min(own->low, std::max(shifted->low, reach.low)),
               std::max(own->high, std::min(shifted->high, reach.high))};
}

}  // namespace

Excluder::Excluder(const results::Query& query, std::string_view src_site, std::string_view dst_site,
                   const results::Labels& labels)
    : labels_(labels) {
  for (const results::Exclusion& one : query.exclusions) {
    if (one.covers_path(src_site, dst_site)) exclusions_.push_back(&one);
  }
}

bool Excluder::may_doubt(Second time) const {
  return std::ranges::any_of(exclusions_, [time](const results::Exclusion* one) {
    return one->is_in_doubt && one->start <= time && time < one->end;
  });
}

Excluder::Taken Excluder::takes(const results::Figures& row, Second time) const {
  const results::Label& label = labels_[row.terms.label];
  Taken taken = Taken::no;
  for (const results::Exclusion* one : exclusions_) {
    if (one->start <= time && time < one->end &&
        one->covers_entrance(label.segment, labels_.probe(label.from), labels_.carrier_of(row.terms.label)))
      taken = std::max(taken, one->is_in_doubt ? Taken::in_doubt : Taken::surely);
  }
  return taken;
}

Result<> Excluder::sum_what_is_in_doubt(results::SheetMerger& merger, std::span<const results::LazySheet> sheets,
                                        const results::MergeRules& rules, const Visitor& visit) const {
  std::vector<results::LazySheet> doubted;
  std::ranges::copy_if(sheets, std::back_inserter(doubted), [this](const auto& one) { return may_doubt(one.time); });
  if (doubted.empty()) return {};
  results::MergeRules only_those = rules;
  only_those.skips = [this](const results::Figures& row, const results::LazySheet& sheet) {
    return takes(row, sheet.time) != Taken::in_doubt;
  };
  return merger.merge(doubted, only_those, [&](const FlowKey& flow, std::span<const results::Figures* const> sums) {
    for (const results::Figures* sum : sums) visit(flow, *sum);
    return true;
  });
}

void Excluder::apply_to(results::MergeRules& rules) {
  if (exclusions_.empty()) return;
  const bool has_time = rules.roll_up && rules.kind == results::RowKind::path;
  rules.skips = [this, has_time](const results::Figures& row, const results::LazySheet& sheet) {
    if (takes(row, sheet.time) == Taken::no) return false;
    if (has_time) left_out_[labels_.circuit(row.terms.label)].add_time(row, sheet.time, labels_);
    return true;
  };
}

void allow_for(const results::Row& doubtful, const results::Figures& figures, results::Row& row) {
  const results::Estimates packets = doubtful.estimates();
  const uint64_t more = packets.delivered + packets.most_open();
  if (more == 0 || !row.delay || !row.variation) return;
  results::Figures with_more = figures;
  with_more.unknown += (more + row.one_in - 1) / row.one_in;
  if (with_more.mixture) with_more.mixture->packets.unknown += more;
  results::Row shifted = row;
  results::fill_report_numbers(shifted, with_more, {});

  std::optional<Bounds> delays;
  std::optional<Bounds> variations;
  if (const auto& delay = doubtful.delay;
      delay && delay->error_bound && delay->count == doubtful.delivered && packets.most_open() == 0) {
    delays = {delay->min - *delay->error_bound, delay->max + *delay->error_bound};
    variations = {0, delays->high - delays->low};
  }
  widen(row.delay->p99_range, shifted.delay.value().p99_range, delays);
  widen(row.variation->p99_range, shifted.variation.value().p99_range, variations);
}

}  // namespace sojourn::store
