// From one slot's samples to its slices: folds copies, caps floods, and sheds what the budget cannot carry.
#pragma once

#include "batch/batch.h"
#include "batch/thinning.h"

namespace sojourn::batch {

/// What the sampler noted in a slot beside its samples, in order of time.
struct Sidelights {
  std::span<const packet::LaneFrame> lane_frames;
  std::span<const packet::Sample> unsampled;
  std::span<const packet::FragmentFrame> fragments;
  std::span<const packet::PlaceFrames> places;
  std::span<const packet::Trace> traces;
  std::span<const packet::TunnelFrame> tunnel_frames;
  std::span<const packet::SteadyFrames> steady_frames;
  std::span<const packet::SpecimenFrame> specimens;
  Level level = levels_of_this_release().newest;  ///< The one in force.
};

/// Remembers which flows need checks, so one slicer serves one probe, slot after slot.
class Slicer {
 public:
  Slicer();
  Slicer(Slicer&&) noexcept;
  Slicer& operator=(Slicer&&) noexcept;
  ~Slicer();

  /// Each goes into the first batch filled that ends after it.
  void note(std::span<const packet::OutsideFrame> frames);

  /// From the next batch on. It matters only if its rates are automatic, or it has hubs.
  void follow(config::NetworkPtr network);
  /// From the next batch on, whatever its budget.
  void thin(Thinning thinning);

  /// `samples` lie within `batch.header.clock`, in any order. Fills in the slices, and the header's hop samples,
  /// outside ends and record counts. On one connection, any number of batches in a row take no more to send than
  /// `wire_budget_bytes` each and that much again for a burst. If no rate is low enough for that, it keeps no record
  /// and appends an unhealthy range that covers the batch. `loss_wait` sets how long digests must be.
  void fill(Batch& batch, std::span<const packet::Sample> samples, size_t wire_budget_bytes, Nanos loss_wait = 2s,
            const Sidelights& sidelights = {});

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace sojourn::batch
