// Which lines a report has, which rows make each, and under which names and thresholds.
#pragma once

#include <algorithm>
#include <ranges>

#include "reports/sla/sla_report.h"

namespace sojourn::reports {

using Names = std::vector<std::string>;
using Rows = std::vector<const results::Row*>;

struct LineKey {
  std::string src_site;
  std::string dst_site;
  std::string carrier;
  Names other_carriers;
  std::string watch;
  config::SiteId hub = 0;  ///< Where the leg begins, if that is on the way.

  auto operator<=>(const LineKey&) const = default;
};

[[nodiscard]] inline bool has(const Names& names, const std::string& name) {
  return std::ranges::count(names, name) > 0;
}

[[nodiscard]] inline bool lacks_rows(const results::Answer& answer) { return results::lacks_rows(answer.unavailable); }

class LineSet {
 public:
  /// Both must outlive it.
  LineSet(const ReportRequest& request, const ReportInput& input);

  [[nodiscard]] const std::map<LineKey, Rows>& all() const { return groups_; }
  /// The packets of the line's path or watch that `wan` did not see.
  [[nodiscard]] results::Missed unseen_of(const LineKey& key) const;
  /// The rows of all the hand-offs by which the path leaves its source, whichever lines the report has.
  [[nodiscard]] Rows exits_of(const results::Direction& direction) const;
  /// The provisional rows of `egress` that unseen_of() rests on.
  [[nodiscard]] Rows open_egress_of(const LineKey& key) const;
  [[nodiscard]] bool wants_sites(const LineKey& key) const;
  /// A blind probe has a row for each path that its site uses, even one on which the far site lacks its carrier.
  [[nodiscard]] bool is_an_unused_crossing(const LineKey& key, const Rows& rows) const;
  /// The lines of one path, and of its watches.
  [[nodiscard]] std::ranges::subrange<std::map<LineKey, Rows>::const_iterator> lines_of(
      const results::Direction& direction) const;
  [[nodiscard]] const config::Sla* sla_of(const LineKey& key, std::string_view carrier) const;

 private:
  [[nodiscard]] bool has_a_line(const results::Row& row) const;
  [[nodiscard]] config::SiteId hub_of(const results::Row& row) const;
  void add_rows(const results::Answer& answer, const std::string& watch);
  void add_silent_watches();
  [[nodiscard]] LineKey key_of(const results::Row& row) const;
  [[nodiscard]] bool is_idle(const Rows& rows) const;
  [[nodiscard]] bool is_negligible(int64_t seconds) const;
  [[nodiscard]] bool hides_a_carrier(const results::Direction& direction, results::Missed missed,
                                     const std::string& watch) const;
  void add_carriers_lines(const results::Direction& direction, const std::string& watch);
  [[nodiscard]] std::string name_of_site(config::SiteId id) const;
  void add_silent_paths();
  void add_if_absent(const LineKey& key);

  const ReportRequest& request_;
  const results::Query& query_;
  const ReportInput& input_;
  std::span<const config::Version> versions_;
  Names sources_;
  Names destinations_;
  std::map<std::string, std::map<results::Direction, results::Missed>> unseen_;  ///< By watch.
  std::map<results::Direction, Rows> open_egress_;  ///< The provisional rows that `unseen_` rests on.
  std::map<results::Direction, Rows> exits_;
  std::map<LineKey, Rows> groups_;
};

}  // namespace sojourn::reports
