// Finds the tick of a coarse clock in its stamps. A pcap file declares none.
#pragma once

#include <bitset>
#include <numeric>
#include <utility>

#include "probe/seal/capture_clock.h"

namespace sojourn::probe {

/// Frames cannot pass at one instant, so many that share stamps were rounded. Copies and made-up traffic share theirs
/// too, but in runs of one or two lengths. Sparse frames seldom share one, and show a tick by gaps of many lengths.
class StampGrain {
 public:
  void note(std::span<const packet::Frame> frames) {
    for (const packet::Frame& frame : frames) {
      if (grain_ == 1) return;
      const Nanos step = std::chrono::abs(tamed(frame.stamp) - previous_.value_or(tamed(frame.stamp)));
      previous_ = tamed(frame.stamp);
      if (step == 0ns) {
        ++run_;
        ++shared_;
        continue;
      }
      // Every step is a whole number of ticks, and the first to be seen may be several.
      const int64_t gap = (step + 500ns) / 1us;
      grain_ = std::gcd(grain_, gap);
      gaps_.set(gap % gaps_.size());
      run_lengths_.set(std::exchange(run_, 0) % run_lengths_.size());
    }
  }

  /// 0 unless the stamps show one.
  [[nodiscard]] Nanos tick() const {
    const bool is_shown = (shared_ >= least_shared && run_lengths_.count() >= 3) || gaps_.count() >= least_gaps;
    return is_shown && grain_ > 1 ? grain_ * 1us : 0ns;
  }

 private:
  static constexpr size_t least_shared = 8;
  static constexpr size_t least_gaps = 12;

  std::optional<Nanos> previous_;
  int64_t grain_ = 0;  // In microseconds, for one of which every bound allows.
  size_t run_ = 0;
  size_t shared_ = 0;
  std::bitset<64> run_lengths_;
  std::bitset<61> gaps_;  // A prime, so that the multiples of any usual tick reach every bit.
};

}  // namespace sojourn::probe
