// The lines of a report as someone has handed it over, to be held against the report that its evidence gives.
#pragma once

#include "reports/sla/sla_report.h"

namespace sojourn::reports {

/// By its first bytes, whether a file is a report in JSON or CSV, and not rows.
[[nodiscard]] bool looks_like_a_report(std::string_view first_line);

class Claims {
 public:
  [[nodiscard]] static Result<Claims> read(std::string_view text);

  /// A total counts as one.
  [[nodiscard]] size_t lines() const { return lines_.size(); }
  [[nodiscard]] size_t provisional_lines() const;
  /// The newest that give its columns.
  [[nodiscard]] Rules rules() const;
  /// Whether it reads as the whole of a carrier's account.
  [[nodiscard]] bool has_an_unfiltered_total() const;

  /// The API's parameters for each report that it may be, the likeliest first. Those of 0.7.0 do not state their
  /// filters, which are guessed.
  using Parameters = std::map<std::string, std::string>;
  [[nodiscard]] std::vector<Parameters> possible_requests() const;

  /// A sentence for each line that is not among those of `truth`.
  [[nodiscard]] std::vector<std::string> findings(const SlaReport& truth) const;
  /// A sentence for each note of `truth` that it lacks. It may have more, since those come and go with the cluster.
  [[nodiscard]] std::vector<std::string> missing_notes(const SlaReport& truth) const;
  /// All that findings() compares.
  [[nodiscard]] std::string text() const;

 private:
  Result<> read_csv(std::string_view text);
  Result<> read_json(std::string_view text);

  ReportFilters filters_;
  bool is_csv_ = false;
  bool names_gaps_ = true;       ///< False if any line, or the report, leaves `unavailable` blank.
  bool names_multicast_ = true;  ///< The same for `unmeasured`.
  std::string network_version_;
  std::vector<json::object> lines_;  ///< Never empty. Each has the report's period and segment.
};

}  // namespace sojourn::reports
