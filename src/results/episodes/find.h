// Finds one path's episodes.
#pragma once

#include "results/episodes/episode.h"
#include "results/timeline.h"
#include "results/trace.h"

namespace sojourn::results {

[[nodiscard]] std::vector<Episode> find_episodes(const Trace& trace, const Timeline& timeline);

/// Whether chance would let that loss take the outage's samples in a row, on one of `paths` that are as thin.
[[nodiscard]] bool could_explain(const Episode& loss, Episode outage, size_t paths);

/// A trace keeps a second that lost one sample in so many. Slighter loss makes no episode.
inline constexpr uint64_t most_samples_for_a_loss = 200;

/// Stray losses can stretch a thin path's episode by so much.
inline constexpr Second longest_stretching = 600;

/// Once a path's seconds before this are final, later ones no longer change an episode that ended at `end`. What is
/// usual is learnt from all of its hour, and trouble that follows soon after may be joined to it.
[[nodiscard]] constexpr Second settled_by(Second end) { return hour_of(end + longest_stretching) + 3600; }

/// In samples a second. The median of fewer is as noisy as single packets.
inline constexpr double busy_rate = 20;

// The parts of that.

/// About how many samples a path had in any stretch of time.
class Volumes {
 public:
  /// They must outlive it.
  explicit Volumes(std::span<const Trace::Volume> minutes);

  [[nodiscard]] double between(Second begin, Second end) const { return std::max(before(end) - before(begin), 0.0); }
  [[nodiscard]] double before(Second time) const;
  [[nodiscard]] std::span<const Trace::Volume> minutes() const { return minutes_; }

 private:
  std::span<const Trace::Volume> minutes_;
  std::vector<double> sums_;  ///< Of the minutes before each.
};

/// The natural logarithm of how much likelier loss must be under a raised rate than under the usual one. A large
/// network has a billion seconds of paths a day, which is e^21.
inline constexpr double least_evidence = 20;

/// In order of time, and then those that are only suspected.
[[nodiscard]] std::vector<Episode> find_loss_bursts(std::span<const Trace::Loss> losses, const Volumes& volumes,
                                                    const Trace& trace);
[[nodiscard]] std::vector<Episode> find_added_delay(const Trace& trace, const Volumes& volumes);
/// A circuit that chance may leave silent for longer is too thin to show when its traffic ends.
inline constexpr Second longest_steady_silence = 5;
/// A relief is only suspected if the circuit was busy already, and falls silent just after the one that it relieves.
[[nodiscard]] std::vector<Episode> find_moves(const SecondStates& seconds);

}  // namespace sojourn::results
