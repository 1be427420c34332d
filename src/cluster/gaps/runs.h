// What is known of one probe's runs, and the gaps that each declared. Merging is a union, so collectors can pass these
// on in any order and end up alike.
#pragma once

#include <map>

#include "base/range_set.h"
#include "batch/batch.h"

namespace sojourn::cluster {

struct Run {
  /// Orders the runs by when each became the current one. 0 if its reports came only through a later run.
  int64_t rank = 0;
  std::map<Reason, RangeSet> gaps;
  /// Gaps that run to the end of the axis. They count only while no later run has been heard.
  std::map<Reason, Slot> endings;
  uint64_t origin = 0;  ///< Tells its data folder from others, as in ProbeStatus.
  Nanos began{};        ///< These two are Unix times, or 0 if not known.
  Nanos ended{};
  uint64_t returned_in = 0;  ///< The newest version of the charter that had it retired when it was heard.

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
/// Whether the gaps of `declarer` are those of the data folder that `run` has. Where another folder has nothing, this
/// one may yet have batches.
[[nodiscard]] bool shares_folder(const Runs& runs, const Runs::value_type& run, const Runs::value_type& declarer);
/// The last run with this origin, or end().
[[nodiscard]] Runs::const_iterator last_run_of(const Runs& runs, uint64_t origin);
/// The slots for which the folder of `run` has said that it has nothing.
[[nodiscard]] RangeSet gaps_of_folder(const Runs& runs, const Runs::value_type& run);
/// By the collectors' clocks or the probe's, whichever is earlier: either may be wrong, and the folder's first run may
/// never have been heard. An incarnation is Unix milliseconds.
[[nodiscard]] Slot folder_began(const Runs& runs, uint64_t origin);
/// Whether a run's input, which reached `end` once it had run for `age`, lay in the present of the probe's own clock.
/// That tells a live run from a replay even if every collector's clock is far ahead.
[[nodiscard]] bool is_live_by_own_clock(uint64_t incarnation, Nanos age, Slot end);
/// Whether a run whose input ended at `end` was live, by either clock.
[[nodiscard]] bool ended_live(const Runs::value_type& run, Slot end);
/// Whether the current run has ended, and had read a file or old stamps.
[[nodiscard]] bool ends_a_replay(const Runs& runs);
/// Whether the current run has ended, and had read a live stream.
[[nodiscard]] bool ends_a_stream(const Runs& runs);
/// If the current run replays the past, the time that any live run with another folder may be spooling out of reach. It
/// leaves out the replay, and `margin` slots on each side.
[[nodiscard]] RangeSet left_to_live_run(const Runs& runs, Slot margin);

/// Input that is older than this when its run begins is a replay.
inline constexpr Slot replay_age_slots = 60 * slots_per_second;

}  // namespace sojourn::cluster
