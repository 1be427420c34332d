// Works out the coverage of an answer's rows (results/coverage.h), from all that the collector knows: the rows, what
// the answer omits, the path rows under them, and which probes are late.
#pragma once

#include "reports/coverage/gaps.h"
#include "results/row_sum.h"

namespace sojourn::reports {

[[nodiscard]] bool waits_for_its_entry(const results::Row& row);
/// Why a path row's entry probe counted nothing for some of its time. Empty if it counted throughout.
[[nodiscard]] std::string why_blind(const results::Row& path);
/// For a row with packets that are unknown, pending or perhaps copies.
[[nodiscard]] std::string why_undecided(const results::Row& row);

class Assessor {
 public:
  /// Rows of flows and classes count no blind or late time, so `paths` has the path rows under them. Those may be
  /// longer than they are. For an answer about whole paths it is `answer` itself. All must outlive this.
  Assessor(const Overview& overview, const results::Query& query, const results::Answer& answer,
           const results::Answer& paths);

  /// Of one of the answer's rows.
  [[nodiscard]] results::Coverage of_row(const results::Row& row) const;
  /// For each of the answer's flow rows: its coverage if it is shown for that flow in all segments.
  [[nodiscard]] std::vector<results::Coverage> of_whole_ways() const;
  /// Of the sum of one direction's rows, of which there may be none.
  [[nodiscard]] results::Coverage of_sum(std::span<const results::Row* const> rows, const results::RowSum& sum) const;
  /// Of the sum of all directions. `parts` is the worst of their own coverage.
  [[nodiscard]] results::Coverage of_total(results::Coverage parts, const results::RowSum& sum) const;

  /// Where a missing row does not mean that nothing was sampled. The most telling come first.
  [[nodiscard]] std::vector<Gap> gaps() const;

 private:
  /// The seconds that the row is the answer for.
  [[nodiscard]] SlotRange asked_of(const results::Row& row) const;
  /// The path rows of its direction that overlap those.
  [[nodiscard]] std::vector<const results::Row*> paths_along(const results::Row& row) const;
  /// The part that goes by time. `path` is the row's own entrance, and null if that has no row.
  [[nodiscard]] results::Coverage time_of(const results::Row& row, const results::Row* path) const;
  [[nodiscard]] results::Coverage time_of(const results::Row& row) const;
  [[nodiscard]] results::Coverage of_whole_way(const results::Row& row, std::span<const results::Row* const> own) const;
  /// Why a direction has seconds that are not final.
  [[nodiscard]] std::string why_held_up(const results::Row& row) const;

  const results::Query& query_;
  const results::Answer& answer_;
  const results::Answer& paths_;
  Second present_;
  Unreported unreported_;
  std::vector<Gap> in_the_cluster_;
  results::Omissions omissions_;                                          ///< Of both answers.
  std::vector<Gap> lost_;                                                 ///< Those that a served sum may lack.
  std::vector<Gap> withheld_;                                             ///< Those for which whole sums are left out.
  std::map<results::Direction, std::vector<const results::Row*>> along_;  ///< Only if `paths` is another answer.
};

}  // namespace sojourn::reports
