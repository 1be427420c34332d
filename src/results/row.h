// A row as users see it (docs/results.md).
#pragma once

#include <functional>

#include "base/level.h"
#include "clock/solver.h"
#include "match/verdict.h"
#include "results/episodes/episode.h"
#include "results/estimates.h"
#include "results/timeline.h"
#include "results/trace.h"

namespace sojourn::results {

using match::Segment;

constexpr bool is_inside_a_site(Segment segment) { return segment == Segment::egress || segment == Segment::ingress; }

/// `wan`, or one of its parts.
constexpr bool is_in_the_wan(Segment segment) { return segment == Segment::wan || match::is_part_of_wan(segment); }

enum class State : uint8_t { provisional, final };
enum class RowKind : uint8_t { path, flow };

inline constexpr double degraded_above_us = std::chrono::duration<double, std::micro>(clock::degraded_above).count();

/// In microseconds.
struct Delay {
  uint64_t count = 0;
  double min = 0;
  double mean = 0;
  double p50 = 0;
  double p99 = 0;
  double max = 0;
  std::optional<double> error_bound;  ///< Unset if no bound is finite; the figures then mean nothing.
  batch::Basis basis = batch::Basis::traffic;
  std::optional<double> percentile_error;  ///< Set in rolled-up rows.
  uint64_t unbounded = 0;  ///< In a rolled-up row: timed packets left out because they had no finite bound.
  /// In a rolled-up path row: where the p99 of all packets lies, given clocks, histogram, sampling and open packets.
  std::optional<Bounds> p99_range;

  [[nodiscard]] bool degraded() const { return !error_bound || *error_bound > degraded_above_us; }
  bool operator==(const Delay&) const = default;
};

/// In microseconds.
struct Variation {
  double p50 = 0;
  double p99 = 0;
  double error_bound = 0;
  double max = 0;
  std::optional<double> percentile_error;  ///< Set in rolled-up rows.
  std::optional<Bounds> p99_range;         ///< As for delay.

  bool operator==(const Variation&) const = default;
};

/// The second of a rolled-up row that lost the most.
struct WorstSecond {
  Second time = 0;
  uint64_t sent = 0;
  uint64_t lost = 0;

  bool operator==(const WorstSecond&) const = default;
};

/// The time of one watch on a path, or of the path itself.
struct WatchTime {
  uint32_t id = 0;  ///< config::id_of() the watch's name.
  Availability availability;
  std::vector<Episode> outages;  ///< The unavailable stretches, and then as `suspected` the suspect ones.

  bool operator==(const WatchTime&) const = default;
};

/// In place of a DSCP, for a path's samples whose classes were not recorded, and for a path with no samples.
inline constexpr uint8_t no_class = 64;

struct Row {
  Second time = 0;
  uint32_t seconds = 1;
  State state = State::provisional;
  std::string src_site;
  std::string dst_site;
  Segment segment = Segment::wan;
  std::string from;
  std::vector<std::string> to;
  std::optional<FlowKey> flow;
  uint32_t one_in = 1;
  uint32_t loss_wait_ms = 0;
  uint64_t delivered = 0;
  uint64_t lost = 0;
  uint64_t unknown = 0;
  uint64_t pending = 0;
  uint64_t duplicates = 0;
  std::optional<Delay> delay;
  std::optional<Variation> variation;
  std::vector<match::Cause> unknown_because;
  std::vector<std::string> waiting_for;
  std::optional<WorstSecond> worst_second;  ///< Set in a rolled-up row that has loss.
  /// In a rolled-up path row: the seconds that had a row, and those in which `from` may have missed packets.
  uint32_t active_seconds = 0;
  uint32_t blind_seconds = 0;
  std::optional<Availability> availability;  ///< Set in a rolled-up path row.
  std::optional<Estimates> estimated;        ///< Set in a rolled-up row whose seconds had different rates.
  Estimates overweight;                      ///< See estimates.h.
  std::string carrier;                       ///< As in match::Entry. Empty if it changed during the row.
  std::vector<std::string> other_carriers;
  std::vector<Episode> episodes;  ///< If the query asked for them. With `by_carrier` alone, as WatchTime::outages.
  Extras extras;
  bool is_old = false;             ///< All its seconds turned final before `extras` were counted.
  uint32_t time_error_ms = 0;      ///< As in match::Entry.
  std::vector<WatchTime> watches;  ///< In a report's path row: those that had samples.
  /// In a report's row: the least that its three highest samples can be, in microseconds. Percentiles do not show
  /// whether so many of a few samples were beyond a limit.
  std::vector<double> highest_delays;
  std::vector<double> highest_variations;
  bool is_in_doubt = false;  ///< It sums the time that an Exclusion in doubt took from the row with the same key.
  std::optional<batch::Traffic> traffic;  ///< In a path row: all packets that `from` saw, if they were counted.
  std::optional<uint8_t> dscp;            ///< Set in the row of one class of a path.
  /// With episodes, if the query lists its directions: a second of each minute that had samples, and that minute's way.
  Since<2, std::vector<std::pair<Second, Trace::Way>>> ways;

  [[nodiscard]] uint64_t sent() const { return delivered + lost + unknown + pending; }
  [[nodiscard]] Estimates estimates() const {
    const uint64_t timed = delay && delay->error_bound ? delay->count : 0;
    return estimated ? *estimated : Estimates{delivered, lost, unknown, pending, timed, 0, extras}.weighed(one_in);
  }
  bool operator==(const Row&) const = default;
};

/// For a report's path row. It is the path's own time if `watch` is empty, or had no sample there.
[[nodiscard]] WatchTime time_of(const Row& path, std::string_view watch);

[[nodiscard]] const char* name_of(Segment segment);
[[nodiscard]] const char* name_of(State state);
[[nodiscard]] const char* name_of(batch::Basis basis);
[[nodiscard]] std::optional<Segment> segment_named(std::string_view name);
[[nodiscard]] std::optional<State> state_named(std::string_view name);

using RowVisitor = std::function<void(const Row&)>;

/// Visits a verdict's rows of one kind, or `most` of them after the first `skipped`. A row is valid during its visit.
void for_each_row(const match::Verdict& verdict, RowKind kind, State state, const RowVisitor& visit, size_t skipped = 0,
                  size_t most = SIZE_MAX);

}  // namespace sojourn::results
