// Compares final rows with the truth (docs/checker.md). It shares no logic with the matcher.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "emulator/check/expectation.h"
#include "emulator/check/truth.h"
#include "emulator/check/unseen_subnets.h"

namespace sojourn::emulator {

/// Checks one route, a second at a time. Routes can be checked on different threads.
class RouteChecker {
 public:
  /// `emulation` must outlive this. Flow rows are expected only from the second `flows_from` on.
  RouteChecker(const Emulation& emulation, const Route& route, Second flows_from = 0, const Mishaps& mishaps = {});

  /// `rows` are all of the route's path and flow rows for `second`. Give seconds in order. One that is skipped had no
  /// rows.
  void check(Second second, std::span<const results::Row> rows);
  /// Checks the seconds that are left, then the totals, which must be exact even where the seconds' edges are not.
  [[nodiscard]] Score finish();

 private:
  struct Cell {
    Expectation truth;
    const results::Row* row = nullptr;
  };
  /// The rows of one `from` probe.
  struct Cells {
    Cell path;
    boost::unordered_flat_map<FlowKey, Cell> flows;
  };
  struct Total {
    Expectation truth;
    Claim claim;
  };
  struct Totals {
    Total path;
    boost::unordered_flat_map<FlowKey, Total> flows;
    Dues dues;  ///< From each second's flow rows. The flows' totals replace it where they are kept.
    bool may_fall_short = false;
    uint64_t losses_beside_strays = 0;
    UnseenSubnets unseen_subnets;
    bool shed = false;
    bool may_be_withheld = false;
    std::array<Evenness, 2> evenness;  ///< Of the path rows, and of all flow rows together.
  };

  void check_next(std::span<const results::Row> rows);
  void expect(const Passage& passage, std::vector<Cells>& cells, Totals& totals);
  void place(const results::Row& row, const SegmentEnds& ends, std::vector<Cells>& cells, Totals& totals);
  void judge(Cells& cells, const SegmentEnds& ends, size_t from, Totals& totals);
  /// `pinged_in_vain` are the flows of the second's pings to UnseenSubnets.
  void judge_causes(const results::Row& row, const SegmentEnds& ends, Doubts doubts,
                    std::span<const FlowKey> pinged_in_vain);
  [[nodiscard]] bool left_while_thinned(const results::Row& row, std::span<const Passage> passages) const;
  void judge_agreement(const Cells& cells);
  [[nodiscard]] bool may_be_withheld(const Cell& path, size_t from) const;
  [[nodiscard]] bool has_good_clocks(const Tap& from, const SegmentEnds& ends) const;
  [[nodiscard]] std::string name_row(Segment segment, const FlowKey* flow) const;

  const Emulation& emulation_;
  const Route& route_;
  RouteTruth truth_;
  Second second_;
  Second end_;
  Second flows_from_;
  bool total_flows_;
  std::vector<Second> thinned_wan_;  // The seconds so far that had a path row of `wan` at a lowered rate.
  std::array<Totals, match::segment_count> totals_;
  Score score_;
};

/// Checks a whole run whose verdicts come in order of time, as they do from analyze::run.
class VerdictChecker {
 public:
  explicit VerdictChecker(EmulationPtr emulation, const Mishaps& mishaps = {});

  /// The segments of one direction and second may come in one verdict or in several.
  void add(const match::Verdict& verdict);
  [[nodiscard]] Score finish();

 private:
  struct Pending {
    RouteChecker checker;
    std::vector<results::Row> rows;

    void flush();
  };

  EmulationPtr emulation_;
  std::map<std::pair<std::string, std::string>, Pending> routes_;
  Score score_;
};

}  // namespace sojourn::emulator
