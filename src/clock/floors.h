// The fastest packets of one direction over time, in which steps and slews of a clock show.
#pragma once

#include <algorithm>
#include <array>
#include <span>

#include "clock/envelope.h"

namespace sojourn::clock {

/// The limits of several pairs of probes, taken together.
using LimitLists = std::span<const std::span<const Limit>>;

/// The window is cut into this many parts, and each in turn is tried as the one that holds a step.
inline constexpr size_t parts = 96;
/// After a step back, the clock reads the same twice for this long at most. Larger steps show in a probe's own stamps.
inline constexpr Us longest_overlap = 100'000;

struct Lowest {
  Us lead = unbounded;
  Us time = 0;
};

struct Shift {
  Us rise = 0;         ///< Negative for a fall.
  Us unexplained = 0;  ///< How much of its size drift cannot account for.
};

/// One direction's lowest lead in each part, and which is the lowest before each part and after it.
class Floors {
 public:
  template <Us Limit::*Clock>
  void fill(LimitLists lists, Span window) {
    const double parts_per_us = parts / window.width();
    for (const std::span<const Limit> limits : lists) {
      for (const Limit& limit : limits) {
        if (limit.*Clock < window.low || limit.*Clock > window.high) continue;
        const auto part = static_cast<int64_t>((limit.*Clock - window.low) * parts_per_us);
        Lowest& lowest = within_[std::min<int64_t>(parts - 1, part)];
        // Without a branch, which would be a coin's toss.
        const std::array<Us, 2> times{lowest.time, limit.*Clock};
        lowest = {std::min(lowest.lead, limit.lead()), times[limit.lead() < lowest.lead ? 1 : 0]};
      }
    }
    Us lead_before = unbounded;
    Us lead_after = unbounded;
    for (size_t i = 0, before = parts, after = parts; i < parts; ++i) {
      before_[i] = before;
      before = within_[i].lead < lead_before ? i : before;
      lead_before = std::min(lead_before, within_[i].lead);
      after_[parts - 1 - i] = after;
      after = within_[parts - 1 - i].lead < lead_after ? parts - 1 - i : after;
      lead_after = std::min(lead_after, within_[parts - 1 - i].lead);
    }
  }

  [[nodiscard]] Lowest within(size_t part) const { return within_[part]; }
  [[nodiscard]] Us before(size_t part) const { return within_[before_[part]].lead; }

  /// Across the parts from `first` to `last`, which are left out.
  [[nodiscard]] Shift shift_across(size_t first, size_t last, double drift) const {
    if (before_[first] == parts || after_[last] == parts) return {};
    const Lowest before = within_[before_[first]];
    const Lowest after = within_[after_[last]];
    return {after.lead - before.lead, std::abs(after.lead - before.lead) - drift * (after.time - before.time)};
  }

  /// Whether the packets just before `first` are within `tolerance` of the fastest before them. In a queue that fills,
  /// they are not.
  [[nodiscard]] bool is_level_before(size_t first, Us tolerance) const {
    size_t near = first;
    while (near > 0 && within_[near - 1].lead == unbounded) --near;
    return near == 0 || within_[near - 1].lead - before(first) <= tolerance;
  }

  /// How far the highest part lies above the lowest.
  [[nodiscard]] Us spread() const {
    Span leads;
    for (const Lowest& lowest : within_) {
      if (lowest.lead != unbounded) leads.include(lowest.lead);
    }
    return leads.width();
  }

  /// How far a quarter of the parts lie above the lowest.
  [[nodiscard]] Us usual_queue() const {
    std::array<Us, parts> leads{};
    size_t count = 0;
    for (size_t part = 0; part < parts; ++part) {
      if (within_[part].lead != unbounded) leads[count++] = within_[part].lead;
    }
    if (count == 0) return 0;
    const std::span found(leads.data(), count);
    std::ranges::nth_element(found, found.begin() + count * 3 / 4);
    return found[count * 3 / 4] - std::ranges::min(found);
  }

  [[nodiscard]] bool surrounds(size_t part) const { return before_[part] != parts && after_[part] != parts; }

  /// The most that this direction shows of a step that is over within `extra` + 1 parts.
  [[nodiscard]] Us most_unexplained(size_t extra, double drift) const {
    Us most = 0;
    for (size_t part = 0; part + extra < parts; ++part)
      most = std::max(most, shift_across(part, part + extra, drift).unexplained);
    return most;
  }

 private:
  std::array<Lowest, parts + 1> within_;  // The last stands for none.
  std::array<uint8_t, parts> before_{};
  std::array<uint8_t, parts> after_{};
};

/// Also returns how many there are.
template <Us Limit::*Clock>
size_t include_all(LimitLists lists, Span& window) {
  size_t count = 0;
  Span times = window;
  for (const std::span<const Limit> limits : lists) {
    count += limits.size();
    for (const Limit& limit : limits) times.include(limit.*Clock);
  }
  window = times;
  return count;
}

}  // namespace sojourn::clock
