// Finds the tick of a coarse clock in its stamps. A pcap file declares none.
#pragma once

#include <algorithm>
#include <bitset>
#include <utility>

#include "probe/seal/capture_clock.h"

namespace sojourn::probe {

/// Frames cannot pass at one instant, so many that share stamps were rounded. Copies and made-up traffic share theirs
/// too, but in runs of one or two lengths.
class StampGrain {
 public:
  void note(std::span<const packet::Frame> frames) {
    for (const packet::Frame& frame : frames) {
      if (least_step_ <= finest) return;
      const Nanos step = std::chrono::abs(tamed(frame.stamp) - std::exchange(previous_, tamed(frame.stamp)));
      if (step == 0ns) {
        ++run_;
        ++shared_;
        continue;
      }
      least_step_ = std::min(least_step_, step);
      run_lengths_.set(std::exchange(run_, 0) % run_lengths_.size());
    }
  }

  /// 0 unless the stamps show one.
  [[nodiscard]] Nanos tick() const {
    return shared_ >= least_shared && run_lengths_.count() >= 3 && least_step_ > finest ? least_step_ : 0ns;
  }

 private:
  /// Every bound allows for about this much.
  static constexpr Nanos finest = 2us;
  static constexpr size_t least_shared = 8;

  Nanos previous_{};
  Nanos least_step_ = 1s;
  size_t run_ = 0;
  size_t shared_ = 0;
  std::bitset<64> run_lengths_;
};

}  // namespace sojourn::probe
