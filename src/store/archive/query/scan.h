// Turns the sheets of one direction and interval into the rows that a query asks for.
#pragma once

#include "results/row_sum.h"
#include "store/archive/query/row_maker.h"

namespace sojourn::store {

class Scanner {
 public:
  using Filter = RowMaker::Filter;
  using Visitor = RowMaker::Visitor;

  /// Narrows the query further. What is left empty takes all.
  struct Selection {
    FlowKey first_flow;
    std::span<const FlowKey> only_flows;  ///< In order.
    Filter filter;
    results::Segments final_segments = results::every_segment;  ///< The others count as provisional.
    std::function<bool(const results::Outline&)> wants_peaks;   ///< As in MergeRules.
  };

  Scanner(Plan& plan, std::span<const Source> sources) : plan_(plan), sources_(sources) {}

  [[nodiscard]] Plan& plan() const { return plan_; }
  [[nodiscard]] const results::Query& query() const { return plan_.query(); }
  [[nodiscard]] const Direction& direction_of(const Walk::Ref& ref) { return plan_.directions()[ref.direction]; }

  /// The flows of each direction, in order.
  using Shortlist = std::map<DirectionId, std::vector<FlowKey>>;

  /// Skips what the query's sites and flows rule out, and what `only`, if given, lacks. It must outlive the walk.
  [[nodiscard]] Walk::Rules walk_rules(Table table, const Shortlist* only = nullptr) const;
  [[nodiscard]] Walk walk(Walk::Rules rules) {
    return {plan_.reader(), plan_.directions(), sources_, std::move(rules)};
  }
  /// Visits each interval. One that is the whole period may come in several slices.
  [[nodiscard]] Result<> for_each_slice(Walk::Rules rules, const std::function<Result<>(Walk&)>& visit);
  /// In the walk's interval.
  [[nodiscard]] results::Segments final_segments(const Walk& walk, uint32_t direction);
  /// `refs` are of one direction, in the walk's interval.
  [[nodiscard]] Result<> scan(Walk& walk, std::span<const Walk::Ref> refs, const Selection& selection,
                              const Visitor& visit);
  /// For the answer's fields of these names, from all that has been scanned.
  [[nodiscard]] std::map<Direction, double> unseen();
  [[nodiscard]] results::Sums take_sums() { return std::move(sums_); }

 private:
  [[nodiscard]] results::MergeRules rules_for(const Selection& selection);
  void note_sight(uint32_t direction, std::span<const results::Figures* const> rows);

  Plan& plan_;
  std::span<const Source> sources_;
  results::Labels labels_;
  results::SheetMerger merger_{labels_};
  std::vector<results::WanSight> sights_;  ///< By direction.
  results::Sums sums_;
};

[[nodiscard]] bool wants_flow(const results::Query& query, const FlowKey& flow);

/// One page, in order of time, of the rows that `filter` accepts.
[[nodiscard]] Result<results::Answer> list_rows(Scanner& scanner, const Scanner::Filter& filter = {});
/// The worst rows, by the query's order.
[[nodiscard]] Result<results::Answer> rank_rows(Scanner& scanner);
/// The rows or the evidence of the blocks after the query's heights.
[[nodiscard]] Result<results::Answer> follow_blocks(Reader& reader, const results::Query& query,
                                                    std::span<const HistoryPtr> histories);

}  // namespace sojourn::store
