// What a query's exclusions take out of one direction's sums.
#pragma once

#include "results/query.h"
#include "results/sheets/sheet_merge.h"

namespace sojourn::store {

class Excluder {
 public:
  using Visitor = std::function<void(const FlowKey&, const results::Figures&)>;

  /// `query` and `labels` must outlive it.
  Excluder(const results::Query& query, std::string_view src_site, std::string_view dst_site,
           const results::Labels& labels);

  /// Visits the sums, under `rules`, of what only exclusions in doubt take.
  [[nodiscard]] Result<> sum_what_is_in_doubt(results::SheetMerger& merger, std::span<const results::LazySheet> sheets,
                                              const results::MergeRules& rules, const Visitor& visit) const;
  /// Makes a merge skip all that exclusions take. This must outlive it.
  void apply_to(results::MergeRules& rules);
  /// What that merge skipped. A path that is down as an exclusion ends is not back until a packet gets through.
  [[nodiscard]] const results::Timeline& left_out_of(const results::Figures& sum) {
    return left_out_[labels_.circuit(sum.terms.label)].timeline;
  }

  /// Call it before that merge is repeated.
  void forget_left_out() { left_out_.clear(); }

 private:
  /// In order of precedence.
  enum class Taken : uint8_t { no, in_doubt, surely };

  /// For a row of the sheet at `time`. No sheet lies only partly in an exclusion, since the plan then reads finer ones.
  [[nodiscard]] Taken takes(const results::Figures& row, Second time) const;
  [[nodiscard]] bool may_doubt(Second time) const;

  std::map<uint64_t, results::Figures> left_out_;  // By circuit.
  std::vector<const results::Exclusion*> exclusions_;
  const results::Labels& labels_;
};

/// Widens the ranges of the percentiles of `row`, which was made from `figures`, so that they hold whichever of the
/// packets of `doubtful` belong in it.
void allow_for(const results::Row& doubtful, const results::Figures& figures, results::Row& row);

}  // namespace sojourn::store
