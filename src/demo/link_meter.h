// What a site's reports would weigh on a real link, measured outside the probes.
#pragma once

#include <deque>

#include "base/time.h"

namespace sojourn::demo {

class LinkMeter {
 public:
  static constexpr Nanos window = 100ms;

  /// `bytes` of TCP payload that came in `segments` segments, between `since` and `now`. They are cut to a 1,500-byte
  /// MTU, and each packet is charged IPv4 and TCP headers with timestamps. Give each of the two times in order.
  void add(Nanos since, Nanos now, uint64_t bytes, uint64_t segments);

  [[nodiscard]] uint64_t wire_bytes() const { return wire_bytes_; }
  /// Over the busiest `window`, wherever it starts, as if all bytes came when they were read. Late reads raise it.
  [[nodiscard]] double peak_bits_per_second() const { return as_read_.bits_per_second(); }
  /// The same, counting in each window only the bytes that surely came within it. Late reads lower it.
  [[nodiscard]] double least_peak_bits_per_second() const { return surely_.bits_per_second(); }
  /// The longest that any byte of the first of those two peaks may have lain unread.
  [[nodiscard]] Nanos peak_lateness() const { return as_read_.lateness(); }

 private:
  class Peak {
   public:
    void add(Nanos since, Nanos now, uint64_t bytes, Nanos lateness);
    [[nodiscard]] double bits_per_second() const;
    [[nodiscard]] Nanos lateness() const { return lateness_; }

   private:
    struct Read {
      Nanos since;
      uint64_t bytes;
      Nanos lateness;
    };

    std::deque<Read> recent_;
    Nanos lateness_{};
    uint64_t recent_bytes_ = 0;
    uint64_t most_bytes_ = 0;
  };

  Peak as_read_;
  Peak surely_;
  uint64_t wire_bytes_ = 0;
};

}  // namespace sojourn::demo
