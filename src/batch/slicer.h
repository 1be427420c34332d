// From one slot's samples to its slices: folds copies, caps floods, and sheds what the budget cannot carry.
#pragma once

#include "batch/batch.h"

namespace sojourn::batch {

/// Remembers which flows need checks, so one slicer serves one probe, slot after slot.
class Slicer {
 public:
  Slicer();
  Slicer(Slicer&&) noexcept;
  Slicer& operator=(Slicer&&) noexcept;
  ~Slicer();

  /// Each goes into the first batch filled that ends after it.
  void note(std::span<const packet::LargeSegment> segments);

  /// `samples` lie within `batch.header.clock`, in any order. Fills in the slices, and the header's hop samples and
  /// record counts, so that the batch takes no more than `wire_budget_bytes` to send. If no rate is low enough, it
  /// keeps no record and appends an unhealthy range that covers the batch.
  void fill(Batch& batch, std::span<const packet::Sample> samples, size_t wire_budget_bytes);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace sojourn::batch
