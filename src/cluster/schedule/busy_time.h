// Sums the time for which something was in use.
#pragma once

#include <utility>

#include "base/time.h"

namespace sojourn::cluster {

class BusyTime {
 public:
  void set(bool busy, Nanos now) {
    if (std::exchange(busy_, busy)) sum_ += now - since_;
    since_ = now;
  }

  /// Since the last call.
  [[nodiscard]] Nanos take(Nanos now) {
    set(busy_, now);
    return std::exchange(sum_, {});
  }

 private:
  bool busy_ = false;
  Nanos since_{};
  Nanos sum_{};
};

}  // namespace sojourn::cluster
