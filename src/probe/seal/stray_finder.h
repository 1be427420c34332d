// Finds short runs of frames that are stamped far from both their neighbours, which agree with each other.
#pragma once

#include "probe/seal/capture_clock.h"

namespace sojourn::probe {

class StrayFinder {
 public:
  /// `frames` are not empty, and `shift` moves them onto the own clock.
  void read(std::span<const packet::Frame> frames, Nanos shift, BlockTimes& times) {
    if (!run_) run_ = {tamed(frames.front().stamp) + shift, last_ = tamed(frames.front().stamp) + shift};
    for (const packet::Frame& frame : frames) {
      const Nanos stamp = tamed(frame.stamp) + shift;
      if (std::chrono::abs(stamp - last_) > most_buffering) [[unlikely]] {
        if (before_) judge({std::min(*before_, stamp), std::max(*before_, stamp)}, times);
        before_ = last_;
        earlier_span_ = run_->end - run_->begin;
        run_ = {stamp, stamp};
      }
      run_ = {std::min(run_->begin, stamp), std::max(run_->end, stamp)};
      last_ = stamp;
    }
  }

 private:
  /// A writer of several interfaces holds each one's frames back for up to 250 ms, and their stamps are true.
  static constexpr Nanos most_buffering = 260ms;
  /// Far more than any axis error that is still of use.
  static constexpr Nanos furthest = 30s;

  void judge(Stretch neighbours, BlockTimes& times) const {
    const Nanos apart = std::max(neighbours.begin - run_->end, run_->begin - neighbours.end);
    const Nanos spans = (neighbours.end - neighbours.begin) + (run_->end - run_->begin);
    // True frames between two strays look the same, but last longer than those.
    if (apart <= spans || run_->end - run_->begin > std::max(earlier_span_, slot_length)) return;
    times.strays.push_back({run_->begin, run_->end, std::min(apart + spans, furthest), neighbours});
  }

  std::optional<Stretch> run_;
  std::optional<Nanos> before_;
  Nanos earlier_span_{};
  Nanos last_{};
};

}  // namespace sojourn::probe
