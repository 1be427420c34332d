// What is known of one probe's runs, and the gaps that each declared. Merging is a union, so collectors can pass these
// on in any order and end up alike.
#pragma once

#include <map>

#include "base/range_set.h"
#include "batch/batch.h"

namespace sojourn::cluster {

struct Run {
  /// Orders the runs by when a collector first heard each. 0 if its reports came only through a later run.
  int64_t rank = 0;
  std::map<Reason, RangeSet> gaps;
  /// Gaps that run to the end of the axis. They count only while no later run has been heard.
  std::map<Reason, Slot> endings;

  bool operator==(const Run&) const = default;
};

/// Stands for all runs that are too old to be told apart, and holds the gaps that `recover` declares. No probe has this
/// incarnation.
inline constexpr uint64_t earlier_runs = 0;

/// By incarnation.
using Runs = std::map<uint64_t, Run>;
using Book = std::map<config::ProbeId, Runs>;

[[nodiscard]] Runs runs_of(const batch::Gap& gap);
/// Beyond a limit the oldest runs become one, which keeps their gaps. A gap is forgotten only if more follow it than
/// fit in six hours, which can cost a wait but never a wrong answer.
[[nodiscard]] Runs merged(Runs into, const Runs& more);
/// The run that was heard last, or end().
[[nodiscard]] Runs::const_iterator current_run(const Runs& runs);
/// Whether the run before that one declared its input ended.
[[nodiscard]] bool follows_an_ending(Runs runs);

}  // namespace sojourn::cluster
