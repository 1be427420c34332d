// Adds up the rows of several probes or paths, for a cell of the matrix or a line of a report.
#pragma once

#include <map>

#include "results/row.h"

namespace sojourn::results {

/// Packets that left a site's edge, and are in none of its `wan` rows.
struct Missed {
  uint64_t all = 0;
  uint64_t bypassing = 0;  ///< Those of them that a late or blind hand-off does not explain.
};

struct RowSum {
  uint64_t delivered = 0;  ///< This and the next four count samples.
  uint64_t lost = 0;
  uint64_t unknown = 0;
  uint64_t pending = 0;
  uint64_t repeats = 0;
  Estimates packets;  ///< Its unknown packets include the missed.
  Estimates overweight;
  uint64_t missed = 0;  ///< Packets that may have taken this path, and that its entry probes did not see.
  uint64_t unseen = 0;  ///< Those of them that passed no hand-off's tap.
  uint32_t coarsest = 1;

  void add(const Row& row);
  RowSum& operator+=(const RowSum& more);
  void add_unseen(Missed more);

  [[nodiscard]] uint64_t sent() const { return delivered + lost + unknown + pending; }
  [[nodiscard]] double unseen_share() const;
  [[nodiscard]] std::optional<double> loss() const { return loss_share(packets, overweight); }
  /// Nothing without packets. It has no error of sampling if every packet was kept.
  [[nodiscard]] std::optional<Bounds> loss_range() const;
};

/// Source, then destination.
using Direction = std::pair<std::string, std::string>;

/// A smaller share of unseen packets is not worth a warning.
inline constexpr double notable_unseen = 0.01;

/// Adds up what one direction's rows of `egress` say that its `wan` lacks, over all probes.
///
/// Rows that 0.6.0 or an earlier release made do not say. For those it is inferred from `wan` over the same time.
class WanSight {
 public:
  /// Takes any row's counts.
  void add(Segment segment, uint32_t one_in, const Estimates& packets);
  /// Takes the same row's time, if it may be an earlier release's. One that counts no seconds is a single one, which
  /// `is_blind` or not.
  void add_time(Segment segment, uint32_t active_seconds, uint32_t blind_seconds, bool is_blind);
  /// Adds another interval.
  WanSight& operator+=(const WanSight& interval);
  [[nodiscard]] Missed missed() const;
  [[nodiscard]] double unseen_share() const;

 private:
  [[nodiscard]] Missed inferred() const;

  Missed counted_;
  uint64_t left_the_edge_ = 0;
  // These serve only the inference.
  uint32_t seconds_ = 0;
  uint32_t blind_seconds_ = 0;
  uint32_t coarsest_ = 1;
  uint64_t untimed_ = 0;
  uint64_t entered_the_wan_ = 0;
};

/// The packets that left a site's edge and are in none of its `wan` rows, as when a tunnel hides them from the
/// hand-offs. `rows` are path rows of one interval, from all probes. A direction with none is left out.
[[nodiscard]] std::map<Direction, Missed> unseen_by_wan(std::span<const Row> rows);

}  // namespace sojourn::results
