#include "analyze/feed.h"

#include <algorithm>

#include "batch/multicast.h"
#include "probe/uplink/budget.h"

namespace sojourn::analyze {
namespace {

/// Reports cross no link here, so only automatic rates have a budget: that of a live probe beside its collectors.
size_t batch_budget(const packet::SamplerSettings& sampling) {
  const config::Network& network = *sampling.network;
  if (!network.is_auto) return SIZE_MAX;
  const std::array collectors{Member{.address = {"127.0.0.1"}}};
  return probe::budget_of(network, *network.site(sampling.site), collectors).batch_bytes;
}

}  // namespace

Feed::Feed(const Capture& capture, std::unique_ptr<packet::CaptureSource> source,
           const packet::SamplerSettings& sampling, Alignment alignment, UncheckedEnds ends, Lookout& lookout,
           Transits& transits)
    : capture_(capture),
      lookout_(lookout),
      transits_(transits),
      source_(std::move(source)),
      settings_{.sampler = sampling, .probe = capture.probe, .wire_budget_bytes = batch_budget(sampling)},
      alignment_(std::move(alignment)),
      sealer_(settings_),
      ends_(ends),
      ahead_(std::async(std::launch::async, &Feed::seal_some, this)) {}

Result<const batch::Report*> Feed::peek() {
  while (ready_.empty() && ahead_.valid()) {
    auto reports = ahead_.get();
    SOJOURN_TRY(reports);
    ready_ = std::move(*reports);
    // The matcher must look for these packets' other sightings as far away as they may lie.
    for (batch::Report& report : ready_) {
      auto* batch = std::get_if<batch::Batch>(&report);
      if (batch != nullptr && ends_.hold(second_of(batch->header.slot)))
        batch->header.clock.axis_error += ends_.most_ms * 1ms;
    }
    if (!ended_) ahead_ = std::async(std::launch::async, &Feed::seal_some, this);
  }
  return ready_.empty() ? nullptr : &ready_.front();
}

size_t Feed::slice_bytes_a_second() const {
  size_t bytes = 0;
  for (const batch::Report& report : ready_) {
    const auto* batch = std::get_if<batch::Batch>(&report);
    if (batch == nullptr) continue;
    for (const batch::EncodedSlice& slice : batch->slices) bytes += slice.bytes.size();
  }
  return bytes * slots_per_second / std::max<size_t>(ready_.size(), 1);
}

Result<Feed::Reports> Feed::seal_some() {
  constexpr uint64_t frames_at_a_time = 100'000;
  constexpr size_t reports_at_a_time = 4096;
  // The sweep takes a second from each feed in turn. One that stopped short of that would then run alone.
  constexpr size_t least_reports = 2 * slots_per_second;
  Reports reports;
  const uint64_t enough = frames_read_ + frames_at_a_time;
  while (!ended_ && (frames_read_ < enough || reports.size() < least_reports) && reports.size() < reports_at_a_time) {
    const auto block = source_->read(1s);
    SOJOURN_TRY(block);
    const packet::FrameCounts before = sealer_.counts();
    consume(*block, reports);
    // A capture in several stretches has been surveyed, and its sealer counts only the last.
    if (alignment_.size() == 1) SOJOURN_TRY(lookout_.check(capture_, *block, before, sealer_.counts()));
    frames_read_ += block->frames.size();
    ended_ = block->ended;
    if (ended_ && sealer_.frames_too_late() > 0 && !sealer_.has_two_clocks()) {
      lookout_.warn(capture_, std::array{fmt::format(
                                  "{} frames lie too far out of order, and are left out; sort the file with reordercap",
                                  sealer_.frames_too_late())});
    }
  }
  return reports;
}

/// Each stretch is sealed as a run of its own, so that no delay is taken across a step.
void Feed::consume(const packet::CaptureBlock& block, Reports& out) {
  if (alignment_ == Alignment{Stretch{}}) {
    sealer_.consume(block, {});
    return collect(out, false);
  }
  const auto index_of = [&](uint64_t frame) {
    return std::clamp(frame, frames_read_, frames_read_ + block.frames.size()) - frames_read_;
  };
  for (;; ++stretch_) {
    const Stretch& stretch = alignment_[stretch_];
    const bool stretch_ends = stretch.end_frame <= frames_read_ + block.frames.size();
    std::vector<packet::Frame> frames(block.frames.begin() + index_of(stretch.first_frame),
                                      block.frames.begin() + index_of(stretch.end_frame));
    std::vector<packet::Impairment> impairments(block.impairments.begin(), block.impairments.end());
    for (packet::Frame& frame : frames) frame.stamp += stretch.shift;
    for (packet::Impairment& impairment : impairments) {
      impairment.begin += stretch.shift;
      impairment.end += stretch.shift;
    }
    // A step may have been misjudged. Frames moved into time that is already sealed are dropped, and may really belong
    // as far beyond it.
    if (const Nanos sealed = start_of(settings_.resume_at); stretch_ > 0 && !frames.empty() && frames[0].stamp < sealed)
      impairments.push_back({sealed, sealed + (sealed - frames[0].stamp), Reason::clock_step});
    sealer_.consume({.frames = frames,
                     .impairments = impairments,
                     .ended = block.ended || stretch_ends,
                     .stamp_unit = block.stamp_unit},
                    {});
    collect(out, stretch_ends);
    if (!stretch_ends) return;

    if (const auto* gap = std::get_if<batch::Gap>(&out.back()); gap != nullptr && gap->slots.end == latest_slot) {
      settings_.resume_at = gap->slots.begin;
      out.pop_back();
    }
    ++settings_.incarnation;
    has_sealed_ = false;
    sealer_ = probe::Sealer(settings_);
  }
}

void Feed::collect(Reports& out, bool stretch_ends) {
  lookout_.warn(capture_, sealer_.take_warnings());
  for (probe::Sealed& sealed : sealer_.take()) {
    auto* gap = std::get_if<batch::Gap>(&sealed.report);
    if (gap != nullptr && stretch_ > 0 && gap->slots.begin == settings_.resume_at) gap->reason = Reason::clock_step;
    if (auto* batch = std::get_if<batch::Batch>(&sealed.report)) {
      or_throw(batch::deal_multicast(*batch));
      transits_.note(capture_.probe, batch->header.slot, sealer_.passing());
      // The sealer takes the ends of a stretch for the ends of the capture.
      const bool is_first = !std::exchange(has_sealed_, true);
      for (batch::Unhealthy& part : batch->header.unhealthy) {
        const bool is_at_step = is_first && part.begin_us == 0 ? stretch_ > 0 : stretch_ends;
        if (is_at_step && part.reason == Reason::not_capturing) part.reason = Reason::clock_step;
      }
    }
    out.push_back(std::move(sealed.report));
  }
}

}  // namespace sojourn::analyze
