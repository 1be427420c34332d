#include "store/archive/query/sums.h"

#include "results/sheets/sheet_builder.h"
#include "store/archive/query/scan.h"

namespace sojourn::store {
namespace {

using results::Figures;
using results::LazySheet;

results::MergeRules rules_for(const results::Query& query, const results::Labels& labels) {
  results::MergeRules rules{.kind = query.kind, .roll_up = true, .by_carrier = true, .pools = query.pools};
  rules.wants_label = [&](const results::Label& label) {
    return wants_entrance(query, label.segment, labels.probe(label.from));
  };
  return rules;
}

/// A list keeps its values in the order in which they were added.
Figures in_order(Figures figures) {
  for (results::Sketch* sketch : {&figures.delay, &figures.variation}) {
    std::vector<int64_t> values(sketch->list().begin(), sketch->list().end());
    std::ranges::sort(values);
    if (!values.empty()) sketch->assign_list(values);
  }
  return figures;
}

}  // namespace

Result<> add_sums(const RowMaker::Subject& subject, std::span<const LazySheet> sheets, results::Sums& sums) {
  const results::Query& query = subject.query;
  const auto& [src_site, dst_site] = subject.direction;
  std::map<Second, std::vector<LazySheet>> pieces{{subject.interval.begin, {}}};
  for (const results::Exclusion& one : query.exclusions) {
    for (const Second cut : {one.start, one.end}) {
      if (subject.interval.contains(cut) && one.covers_path(src_site, dst_site)) pieces.try_emplace(cut);
    }
  }
  for (const LazySheet& sheet : sheets) std::prev(pieces.upper_bound(sheet.time))->second.push_back(sheet);

  results::Labels labels;
  results::MergeRules rules = rules_for(query, labels);
  if (query.pools) rules.wants_flow = [&](const FlowKey& flow) { return is_among(flow, query.flows, query.dscps); };
  for (const auto& [start, parts] : pieces) {
    std::vector<results::Sheet> written;
    results::SheetBuilder builder(labels, written, true);
    builder.begin({start, src_site, dst_site});
    SOJOURN_TRY(
        results::SheetMerger(labels).merge(parts, rules, [&](const FlowKey&, std::span<const Figures* const> rows) {
          for (const Figures* row : rows) builder.add_row(in_order(*row));
          return true;
        }));
    builder.end_flow({});
    builder.finish();
    if (!written.empty()) sums[{start, src_site, dst_site}] = {written.front().bytes, subject.final_segments};
  }
  return {};
}

Result<std::vector<Source>> with_minutes_pooled(Plan& plan, const std::vector<Source>& sources) {
  std::vector<Source> minutes;
  std::vector<Source> others;
  std::ranges::partition_copy(sources, std::back_inserter(minutes), std::back_inserter(others),
                              [](const Source& source) { return source.tier() == Tier::minutes && !source.pool; });
  const Range window = plan.grid().window();
  const Scanner scanner(plan, minutes);
  Walk::Rules rules = scanner.walk_rules(Table::flows);
  rules.interval_at = [window](Second time) { return (RangeSet(period_at(Tier::hours, time)) & window).hull(); };
  Walk walk(plan.reader(), plan.directions(), minutes, std::move(rules));
  results::Sums sums;
  SOJOURN_TRY(walk.for_each_interval([&]() -> Result<> {
    for (const auto& group : walk.groups()) {
      const Direction& direction = plan.directions()[group.front().direction];
      SOJOURN_TRY(add_sums({plan.query(), direction, walk.interval()}, walk.sheets_of(group), sums));
    }
    return {};
  }));
  if (walk.unweighed_sheets() > 0) return sources;
  const auto pooled = std::make_shared<LooseSheets>();
  ListingBuilder listing;
  for (const auto& [name, sum] : sums) {
    listing.add({{name.time, name.src_site, name.dst_site, Table::pools}, results::Outline(), sum.sheet}, 0,
                pooled->sheets.size());
    pooled->sheets.push_back(sum.sheet);
  }
  pooled->listings[index_of(Table::flows)] = listing.finish();
  if (!sums.empty()) others.push_back({.times = window, .pooled = pooled});
  return others;
}

Result<std::vector<results::Row>> rows_of_sums(const results::Query& query, const results::Sums& sums) {
  std::map<Direction, std::pair<std::vector<LazySheet>, results::Segments>> directions;
  for (const auto& [name, sum] : sums) {
    if (name.time < query.start || name.time >= query.end) return fail("a sum lies outside its period");
    auto& [sheets, final_segments] = directions[{name.src_site, name.dst_site}];
    sheets.push_back({name.time, {}, [&bytes = sum.sheet] { return bytes; }});
    final_segments = sum.final_segments;
  }
  std::vector<results::Row> rows;
  const RowMaker::Filter all;
  const RowMaker::Visitor keep = [&](results::Row& row) {
    rows.push_back(std::move(row));
    return true;
  };
  results::Labels labels;
  results::SheetMerger merger(labels);
  for (const auto& [direction, own] : directions) {
    RowMaker maker({query, direction, {query.start, query.end}, own.second}, labels, all, keep);
    results::MergeRules rules = rules_for(query, labels);
    SOJOURN_TRY(maker.apply_exclusions(merger, own.first, rules));
    SOJOURN_TRY(merger.merge(own.first, rules, std::bind_front(&RowMaker::take, &maker)));
  }
  return rows;
}

}  // namespace sojourn::store
