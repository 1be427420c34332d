// Tells how long a pipe can go unread. A writer that finds it full may drop frames unseen, so the margin is wide.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace sojourn::packet {

class PipeHeadroom {
 public:
  explicit PipeHeadroom(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  void note_read(size_t bytes, Nanos now) {
    if (now - counted_from_ >= counted_time) {
      counted_from_ = now;
      counted_bytes_ = 0;
    }
    counted_bytes_ += bytes;
    if (counted_bytes_ * surge * pause > capacity_bytes_ * counted_time) {
      // One burst may be what waited for the probe to start. A stream that keeps having them is bursty.
      if (now >= busy_until_) wariness_ = std::min<Nanos>(wariness_ * 4, 1h);
      busy_until_ = now + wariness_;
    }
    is_quiet_ = now >= busy_until_;
  }

  [[nodiscard]] Nanos safe_pause() const { return is_quiet_ && capacity_bytes_ >= least_capacity_bytes ? pause : 0ns; }

 private:
  static constexpr Nanos pause = 32ms;
  static constexpr size_t least_capacity_bytes = 1 << 20;
  /// The pipe would outlast a pause at so many times the highest recent rate.
  static constexpr size_t surge = 12;
  static constexpr Nanos counted_time = 4 * pause;

  size_t capacity_bytes_;
  Nanos counted_from_{};
  size_t counted_bytes_ = 0;
  Nanos wariness_ = 1s;
  Nanos busy_until_{};
  bool is_quiet_ = false;
};

}  // namespace sojourn::packet
