// Makes the rows that a query asks for from one direction's sheets in one interval. It knows nothing of files, so
// evidence is summed by the same code as the archive.
#pragma once

#include "store/archive/query/day_episodes.h"
#include "store/archive/query/exclusions.h"
#include "store/archive/query/focus.h"

namespace sojourn::store {

[[nodiscard]] bool wants_entrance(const results::Query& query, match::Segment segment, const std::string& from);

class RowMaker {
 public:
  /// Is shown a row's figures before the row is made, and says whether to make it.
  using Filter = std::function<bool(const FlowKey&, const results::Figures&)>;
  /// May move from the row. Returns whether to go on.
  using Visitor = std::function<bool(results::Row&)>;
  /// By segment: nothing if no verdict of it is provisional, or else the probes that those verdicts wait for.
  using Waits = std::array<std::optional<std::set<std::string>>, match::segment_count>;

  struct Subject {
    const results::Query& query;
    const Direction& direction;
    Range interval;
    results::Segments final_segments = 0;
    Waits waits;
    std::optional<EpisodesByRow> episodes;  ///< If they were found apart, and the sums have no traces.
  };

  /// All that is given by reference must outlive it. An empty `filter` takes all.
  RowMaker(Subject subject, const results::Labels& labels, const Filter& filter, const Visitor& visit);

  [[nodiscard]] bool is_listed(const results::Label& label) const;
  /// Visits the rows of the time that exclusions leave in doubt, and makes `rules` skip all that any takes. Returns
  /// whether to go on.
  [[nodiscard]] Result<bool> apply_exclusions(results::SheetMerger& merger, std::span<const results::LazySheet> sheets,
                                              results::MergeRules& rules);
  /// Makes `rules` only count the rows that the query lets be bare. Call it after apply_exclusions().
  void apply_focus(results::MergeRules& rules);
  /// Whether the merge must be repeated under the same rules, since take() found that it needs more than was summed.
  [[nodiscard]] bool needs_another_merge();
  /// Takes what a merge under those rules gives. Returns whether to go on.
  [[nodiscard]] bool take(const FlowKey& flow, std::span<const results::Figures* const> rows);
  /// Call it after the merge.
  [[nodiscard]] Result<> outcome() const;

 private:
  [[nodiscard]] results::State state_of(match::Segment segment) const;
  results::Row row_of(const FlowKey& flow, const results::Figures& figures, bool is_in_doubt);
  bool take_row(const FlowKey& flow, const results::Figures& figures, std::optional<uint8_t> dscp);

  Subject subject_;
  const results::Query& query_;
  const results::Labels& labels_;
  const Filter& filter_;
  const Visitor& visit_;
  Excluder excluder_;
  Focus focus_;
  std::map<RowName, results::Row> in_doubt_;
  bool are_classes_sound_ = true;
  bool lacks_figures_ = false;
};

}  // namespace sojourn::store
