#include "probe/seal/slicing_stage.h"

#include "batch/multicast.h"

namespace sojourn::probe {
namespace {

/// Fewer are sliced in about a millisecond.
constexpr size_t least_samples_for_thread = 10'000;

}  // namespace

void SlicingStage::note(std::span<const packet::OutsideFrame> frames) {
  if (!job_.valid()) return slicer_.note(frames);
  unnoted_.insert(unnoted_.end(), frames.begin(), frames.end());
}

void SlicingStage::add_batch(batch::Batch batch, bool placed, SlicingInput input) {
  finish();
  network_ = input.network;
  slicer_.thin(thinning_);
  slicer_.follow(network_);
  const auto slice = [this](batch::Batch batch, const SlicingInput& input) {
    slicer_.fill(batch, input.samples, input.budget_bytes, input.network->loss_wait, input.sidelights);
    batch::name_audiences(batch, *input.network);
    return batch;
  };
  if (!may_use_thread_ || input.samples.size() + input.sidelights.traces.size() < least_samples_for_thread) {
    reports_.push_back({slice(std::move(batch), input), placed});
    return check_circuits(std::get<batch::Batch>(reports_.back().report));
  }

  const auto copy = [](auto& items, auto& room) {
    room.assign(items.begin(), items.end());
    items = room;
  };
  copy(input.samples, samples_);
  copy(input.sidelights.unsampled, unsampled_);
  copy(input.sidelights.lane_frames, lane_frames_);
  copy(input.sidelights.fragments, fragments_);
  copy(input.sidelights.places, places_);
  copy(input.sidelights.traces, traces_);
  copy(input.sidelights.tunnel_frames, tunnel_frames_);
  copy(input.sidelights.steady_frames, steady_frames_);
  copy(input.sidelights.specimens, specimens_);
  static_assert(offsetof(batch::Sidelights, level) == 8 * sizeof(ByteView), "each of its spans must be copied");
  jobs_place_ = reports_.size();
  reports_.push_back({.placed = placed});
  job_ = std::async(slice, std::move(batch), std::move(input));
}

void SlicingStage::finish() {
  if (!job_.valid()) return;
  check_circuits(reports_[jobs_place_].report.emplace<batch::Batch>(job_.get()));
  slicer_.note(unnoted_);
  unnoted_.clear();
}

std::vector<Sealed> SlicingStage::take() {
  if (job_.valid() && job_.wait_for(0s) != std::future_status::timeout) finish();
  if (!job_.valid()) return std::exchange(reports_, {});
  const auto unfinished = reports_.begin() + static_cast<ptrdiff_t>(std::exchange(jobs_place_, 0));
  std::vector<Sealed> finished(std::make_move_iterator(reports_.begin()), std::make_move_iterator(unfinished));
  reports_.erase(reports_.begin(), unfinished);
  return finished;
}

void SlicingStage::check_circuits(const batch::Batch& batch) {
  circuits_.note(batch, network_);
  std::ranges::move(circuits_.take_warnings(), std::back_inserter(warnings_));
}

}  // namespace sojourn::probe
