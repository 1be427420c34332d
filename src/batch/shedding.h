// Lowers sampling until a batch fits its budget, in a way that the far side can repeat (docs/selection.md).
#pragma once

#include <span>

#include "batch/slice.h"
#include "batch/thinning.h"

namespace sojourn::batch {

/// A slice on its way to being encoded. The vectors have an item for each run.
struct Draft {
  Peer peer = 0;
  Direction direction = Direction::outbound;
  Slice slice;
  std::vector<uint32_t> numbers;
  std::vector<uint16_t> key_bits;  ///< What sending the run's key will take; 0 if the far end knows it.
  int spill_bytes = 0;

  /// Keeps the memory.
  void start_over(Peer new_peer, Direction new_direction) {
    peer = new_peer;
    direction = new_direction;
    slice = {.runs = std::move(slice.runs), .records = std::move(slice.records)};
    slice.runs.clear();
    slice.records.clear();
    numbers.clear();
    key_bits.clear();
  }
};

/// How many leading zeros the run's digests owe to thinning. Those bits tell none of its packets apart.
[[nodiscard]] int shed_zeros(const Slice& slice, const FlowRun& run);

/// Sets the slice's shed bits, and removes the records and evidence that fail them. Runs stay, even if empty.
void shed_to(Slice& slice, uint8_t shed_bits, uint8_t watch_shed_bits);

/// Sheds as overloaded collectors ask, but stops while the slice still has a few records.
void thin_slice(Slice& slice, Thinning thinning);

/// Raises each slice's shed bits and removes the records that fail them, so that sending the slices takes no more than
/// `budget_bytes`. Runs stay, even if empty. False, with nothing changed, if even most_shed_bits is not enough.
[[nodiscard]] bool shed_to_fit(std::span<Draft> drafts, size_t budget_bytes);

}  // namespace sojourn::batch
