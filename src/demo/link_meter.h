// What a site's reports would weigh on a real link, measured outside the probes.
#pragma once

#include <deque>

#include "base/time.h"

namespace sojourn::demo {

class LinkMeter {
 public:
  static constexpr Nanos window = 100ms;

  /// `bytes` of TCP payload that came in `segments` segments. They are cut to a 1,500-byte MTU, and each packet is
  /// charged IPv4 and TCP headers with timestamps. Give times in order.
  void add(Nanos now, uint64_t bytes, uint64_t segments);

  [[nodiscard]] uint64_t wire_bytes() const { return wire_bytes_; }
  /// Over the busiest `window`, wherever it starts.
  [[nodiscard]] double peak_bits_per_second() const;

 private:
  std::deque<std::pair<Nanos, uint64_t>> recent_;
  uint64_t recent_bytes_ = 0;
  uint64_t peak_bytes_ = 0;
  uint64_t wire_bytes_ = 0;
};

}  // namespace sojourn::demo
