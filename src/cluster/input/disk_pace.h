// Tells a disk that is slow from one that has had a slow moment.
//
// A row waits for about five syncs in a row, each behind one that is under way. So a disk that still answers, but in
// half a second, breaks the 10 s once it is one of only two.
#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"

namespace sojourn::cluster {

/// Times are on the steady clock.
class DiskPace {
 public:
  /// A write and its sync have just ended.
  void note(Nanos took, size_t bytes, Nanos now) {
    const Nanos left = debt(now);
    is_slow_ &= left > 0ns;
    noted_at_ = now;
    debt_ = left;
    if (took <= longest_sync + static_cast<int64_t>(bytes) * time_per_byte) return;
    // One stall, however long, is no slow disk.
    debt_ = std::min(left + std::min(took, most_debt / 2), most_debt);
    is_slow_ |= debt_ >= most_debt * 3 / 4;
    took_ = took;
  }

  /// While the disk is slow: how long its last slow write took.
  [[nodiscard]] std::optional<Nanos> slowness(Nanos now) const {
    return is_slow_ && debt(now) > 0ns ? std::optional(took_) : std::nullopt;
  }

 private:
  static constexpr Nanos longest_sync = 250ms;
  static constexpr Nanos time_per_byte = 20ns;
  /// A disk that is always slow is named after about 4 s, and cleared 16 s after its last slow write.
  static constexpr Nanos most_debt = 4s;

  [[nodiscard]] Nanos debt(Nanos now) const { return std::max(debt_ - (now - noted_at_) / 4, 0ns); }

  Nanos debt_{};  // Time spent in slow writes, less a quarter of all time.
  Nanos noted_at_{};
  Nanos took_{};
  bool is_slow_ = false;
};

}  // namespace sojourn::cluster
