// Adds up the rows of several probes or paths, for a cell of the matrix or a line of a report.
#pragma once

#include <map>

#include "results/row.h"

namespace sojourn::results {

struct RowSum {
  uint64_t delivered = 0;  ///< This and the next three count samples.
  uint64_t lost = 0;
  uint64_t unknown = 0;
  uint64_t pending = 0;
  Estimates packets;    ///< Its unknown packets include the unseen.
  uint64_t unseen = 0;  ///< Packets that may have taken this path, and that its entry probes did not see.
  uint32_t coarsest = 1;

  void add(const Row& row);
  void add_unseen(uint64_t more);

  [[nodiscard]] uint64_t sent() const { return delivered + lost + unknown + pending; }
  [[nodiscard]] double unseen_share() const;
  [[nodiscard]] std::optional<double> loss() const { return loss_share(packets); }
  /// Nothing without packets. It has no error of sampling if every packet was kept.
  [[nodiscard]] std::optional<Bounds> loss_range() const;
};

/// Source, then destination.
using Direction = std::pair<std::string, std::string>;

/// The packets that left a site's edge and are in none of its `wan` rows, as when a tunnel hides them from the
/// hand-offs. `rows` are path rows of one interval, from all probes. A direction with none is left out.
[[nodiscard]] std::map<Direction, uint64_t> unseen_by_wan(std::span<const Row> rows);

}  // namespace sojourn::results
