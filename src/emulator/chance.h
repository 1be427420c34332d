// Seeded chance that can be entered anywhere. Each packet's luck is keyed by what the packet is, so any process can
// work out any part of a run without playing what came before it.
#pragma once

#include <cmath>
#include <cstdint>

namespace sojourn::emulator {

/// The SplitMix64 finaliser.
constexpr uint64_t scramble(uint64_t x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

inline constexpr uint64_t golden_step = 0x9e3779b97f4a7c15;

template <typename... Parts>
constexpr uint64_t key_of(uint64_t key, Parts... parts) {
  ((key = scramble(key + golden_step * (static_cast<uint64_t>(parts) + 1))), ...);
  return key;
}

class Chance {
 public:
  explicit Chance(uint64_t key) : state_(key) {}

  uint64_t bits() { return scramble(state_ += golden_step); }
  /// From 0 up to, but not including, 1.
  double unit() { return static_cast<double>(bits() >> 11) * 0x1p-53; }
  bool happens(double share) { return share > 0 && unit() < share; }
  double between(double low, double high) { return low + (high - low) * unit(); }
  /// Every order of magnitude is equally likely. `low` must be positive.
  double log_between(double low, double high) { return low * std::pow(high / low, unit()); }
  double sign() { return (bits() & 1) != 0 ? 1 : -1; }
  /// Has a mean of 1 and a tail that reaches 5, like the wait in a queue.
  double skewed() {
    const double u = unit();
    return 5 * u * u * u * u;
  }
  /// A whole number whose mean is `mean`.
  uint64_t rounded(double mean) { return static_cast<uint64_t>(mean + unit()); }

 private:
  uint64_t state_;
};

}  // namespace sojourn::emulator
