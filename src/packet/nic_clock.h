// Moves a NIC's stamps onto the system clock, which is the one that chrony describes and that stamps outgoing frames.
// The NIC's own clock may run free, or keep TAI.
#pragma once

#include <string>

#include "base/descriptor.h"
#include "base/result.h"
#include "base/time.h"

namespace sojourn::packet {

/// Both clocks at one instant.
struct ClockPair {
  Nanos nic{};
  Nanos system{};
};

/// The system time of `stamp`, on the line through two readings.
[[nodiscard]] Nanos system_time_of(Nanos stamp, const ClockPair& earlier, const ClockPair& later);

class NicClock {
 public:
  [[nodiscard]] static Result<NicClock> open(const std::string& device);

  /// Call before converting each group of stamps. `drained` says that no older stamps are still to come.
  void refresh(bool drained);
  [[nodiscard]] Nanos to_system(Nanos stamp) const { return system_time_of(stamp, earlier_, later_); }

 private:
  explicit NicClock(Descriptor device) : device_(std::move(device)), earlier_(read_both()), later_(earlier_) {}

  [[nodiscard]] ClockPair read_both() const;

  Descriptor device_;
  ClockPair earlier_;
  ClockPair later_;
};

}  // namespace sojourn::packet
