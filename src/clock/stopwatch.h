// Turns two stamps into a delay with two multiplications. This runs once for each matched packet.
#pragma once

#include <limits>
#include <optional>
#include <vector>

#include "clock/crossing.h"

namespace sojourn::clock {

/// Maps one probe's stamps onto another clock, by a straight line for each slot.
struct Ruler {
  static constexpr int fraction_bits = 30;

  /// In microseconds, with fraction_bits binary places. A rate of 0 marks a slot that gives no time.
  struct Line {
    int64_t start = 0;
    int64_t rate = 0;
  };

  Slot first_slot = 0;
  std::vector<Line> lines;

  [[nodiscard]] std::optional<int64_t> read(Stamp stamp) const {
    const auto index = static_cast<size_t>(stamp.slot - first_slot);
    if (index >= lines.size() || lines[index].rate == 0) return std::nullopt;
    return lines[index].start + lines[index].rate * stamp.offset_us;
  }
};

/// Times the packets of one second from one probe to another. It is valid while its Solution lives.
struct Stopwatch {
  const Ruler* departure = nullptr;
  const Ruler* arrival = nullptr;
  /// The departures and the delays for which the pair's bound was worked out.
  int32_t first_us = std::numeric_limits<int32_t>::min();
  int32_t last_us = std::numeric_limits<int32_t>::max();
  int32_t least_us = std::numeric_limits<int32_t>::min();
  int32_t most_us = std::numeric_limits<int32_t>::max();

  /// The middle of the possible delays. With no finite bound it is off by an unknown constant. Unset if the pair's
  /// bound would not hold: a stamp is untimed, lies across a step, or is far from all that the solver was shown.
  [[nodiscard]] std::optional<int32_t> delay_us(Stamp sent, Stamp received) const {
    const auto left = departure->read(sent);
    const auto arrived = arrival->read(received);
    if (!left || !arrived) return std::nullopt;
    const int64_t delay = (*arrived - *left + (int64_t{1} << (Ruler::fraction_bits - 1))) >> Ruler::fraction_bits;
    const int64_t left_us = *left >> Ruler::fraction_bits;
    if (left_us < first_us || left_us > last_us || delay < least_us || delay > most_us) return std::nullopt;
    return static_cast<int32_t>(delay);
  }
};

}  // namespace sojourn::clock
