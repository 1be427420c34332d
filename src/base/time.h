// Units of time, and the shared time axis: Unix time cut into slots of 250 ms.
#pragma once

#include <chrono>
#include <cstdint>

namespace sojourn {

using namespace std::chrono_literals;

/// A duration, or an instant as the time since its clock's epoch.
using Nanos = std::chrono::nanoseconds;
using Micros = std::chrono::microseconds;

/// A whole Unix second on the shared axis.
using Second = int64_t;
/// Slot n is the axis time from n * 250 ms up to (n + 1) * 250 ms. A probe makes one batch for each slot.
using Slot = int64_t;

inline constexpr Nanos slot_length = 250ms;
inline constexpr int64_t slots_per_second = 4;

/// The ends of the axis. Both are far enough inside int64 nanoseconds to leave room for arithmetic.
inline constexpr Slot earliest_slot = -(int64_t{1} << 34);
inline constexpr Slot latest_slot = int64_t{1} << 34;

constexpr Slot slot_at(Nanos axis_time) { return axis_time / slot_length - (axis_time % slot_length < 0ns ? 1 : 0); }
constexpr Nanos start_of(Slot slot) { return slot * slot_length; }
constexpr Second second_of(Slot slot) { return slot >> 2; }
constexpr Slot first_slot_of(Second second) { return second * slots_per_second; }

/// From `begin` up to, but not including, `end`.
struct SlotRange {
  Slot begin = 0;
  Slot end = 0;

  [[nodiscard]] constexpr bool contains(Slot slot) const { return begin <= slot && slot < end; }
  [[nodiscard]] constexpr bool empty() const { return end <= begin; }
  auto operator<=>(const SlotRange&) const = default;
};

}  // namespace sojourn
