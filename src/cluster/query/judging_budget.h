// How much input one query may read to make provisional rows that are not in memory. On a slow machine a limit in bytes
// alone lets it run on long after its reader has given up, while other readers wait.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace sojourn::cluster {

/// Times are on the steady clock.
class JudgingBudget {
 public:
  explicit JudgingBudget(size_t most_bytes) : most_bytes_(most_bytes) {}

  [[nodiscard]] size_t bytes(Nanos now) const { return now < measured_until_ ? measured_ : most_bytes_; }

  void note(size_t bytes_read, Nanos began, Nanos now) {
    const std::chrono::duration<double> took = std::max<Nanos>(now - began, 1ms);
    // A short query is mostly overhead, and understates the speed.
    if (bytes_read == 0 || (took < telling_time && bytes_read < bytes(began))) return;
    measured_ = std::clamp<size_t>(static_cast<size_t>(static_cast<double>(bytes_read) * (aim / took)), 1, most_bytes_);
    measured_until_ = now + memory;
  }

 private:
  static constexpr Nanos telling_time = 1s;
  static constexpr Nanos aim = 3s;
  static constexpr Nanos memory = 30s;

  size_t most_bytes_;
  size_t measured_ = most_bytes_;
  Nanos measured_until_{};
};

}  // namespace sojourn::cluster
