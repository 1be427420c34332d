// The last stage of sealing, which turns a batch's samples into slices. At 10 million frames a second that takes about
// 30 ms for each batch, so a big one can be sliced on a thread of its own while capture goes on.
#pragma once

#include <future>

#include "batch/slicer.h"
#include "probe/seal/circuit_watch.h"
#include "probe/seal/sealer.h"

namespace sojourn::probe {

struct SlicingInput {
  std::span<const packet::Sample> samples;
  batch::Sidelights sidelights;
  config::NetworkPtr network;
  size_t budget_bytes = 0;
};

/// One thread at a time may use it. Reports come out in the order in which they went in.
class SlicingStage {
 public:
  explicit SlicingStage(bool may_use_thread) : may_use_thread_(may_use_thread) {}

  /// These two are as in batch::Slicer.
  void note(std::span<const packet::OutsideFrame> frames);
  void thin(batch::Thinning thinning) { thinning_ = thinning; }

  void add_gap(const batch::Gap& gap, bool placed) { reports_.push_back({gap, placed}); }
  /// `batch` has only its header. Waits for the batch before it, and keeps no span of `input`.
  void add_batch(batch::Batch batch, bool placed, SlicingInput input);
  /// Waits until every report is finished.
  void finish();

  /// Those before any batch that is still being sliced.
  [[nodiscard]] std::vector<Sealed> take();
  [[nodiscard]] std::vector<std::string> take_warnings() { return std::exchange(warnings_, {}); }

 private:
  void check_circuits(const batch::Batch& batch);

  bool may_use_thread_;
  batch::Slicer slicer_;  // It belongs to the other thread while `job_` is valid, and so do the copies.
  std::vector<packet::Sample> samples_;
  std::vector<packet::Sample> unsampled_;
  std::vector<packet::LaneFrame> lane_frames_;
  std::vector<packet::FragmentFrame> fragments_;
  std::vector<packet::PlaceFrames> places_;
  std::vector<packet::Trace> traces_;
  std::vector<packet::TunnelFrame> tunnel_frames_;
  std::vector<packet::SteadyFrames> steady_frames_;
  std::vector<packet::SpecimenFrame> specimens_;

  std::vector<packet::OutsideFrame> unnoted_;
  batch::Thinning thinning_;
  config::NetworkPtr network_;  // Of the last batch.
  CircuitWatch circuits_;
  std::vector<Sealed> reports_;
  std::vector<std::string> warnings_;
  size_t jobs_place_ = 0;          // In `reports_`.
  std::future<batch::Batch> job_;  // Last, since its destructor waits for the thread.
};

}  // namespace sojourn::probe
