// Which of one direction's rows a report needs only the counts of (Query::focus).
#pragma once

#include "results/figures.h"
#include "results/query.h"

namespace sojourn::store {

class Focus {
 public:
  /// Both must outlive it.
  Focus(const results::Query& query, const results::Labels& labels) : query_(query), labels_(labels) {}

  /// For MergeRules::only_counts. For another carrier's rows it is a guess, which was_too_narrow() checks.
  [[nodiscard]] bool leaves_bare(const results::Label& label);
  /// Whether the merge that gave these sums must be repeated. Other carriers' rows are whole from then on.
  [[nodiscard]] bool was_too_narrow(std::span<const results::Figures* const> sums);
  /// For a sum of a merge that need not be repeated.
  [[nodiscard]] bool is_bare(const results::Figures& sum) const;
  void keep_other_carriers_whole() { may_leave_others_ = has_left_others_ = false; }

 private:
  [[nodiscard]] bool is_only_compared(const results::Label& label) const;
  [[nodiscard]] bool is_of_another_carrier(const results::Label& label) const;
  [[nodiscard]] bool may_have_crossed_it(const results::Label& label) const;

  const results::Query& query_;
  const results::Labels& labels_;
  bool may_leave_others_ = query_.focus && !query_.focus->empty() && !query_.episodes;
  bool has_left_others_ = false;
};

/// Sets the numbers that a bare row has.
void fill_counts(results::Row& row, const results::Figures& sum);

}  // namespace sojourn::store
