// One pooled path's counts over the five minutes that alerts look at. If it then gets series of its own, the rules add
// these to them, so that an alert does not depend on when the path left its pool.
#pragma once

#include <algorithm>
#include <cmath>

#include "api/metrics/packet_totals.h"

namespace sojourn::api {

class RecentTotals {
 public:
  void add(Second time, const PacketTotals& more) {
    Minute& minute = minutes_.at(static_cast<size_t>(time / 60) % minutes_.size());
    if (time / 60 < minute.number) return;
    if (time / 60 > minute.number) minute = {static_cast<int32_t>(time / 60)};
    for (size_t i = 0; i < alerting_counters.size(); ++i)
      minute.counts[i] += static_cast<float>(more.*alerting_counters[i].second);
  }

  /// The oldest minute counts by the share of it that lies within the five.
  [[nodiscard]] PacketTotals as_of(Second now) const {
    PacketTotals sum;
    for (const Minute& minute : minutes_) {
      const double share = static_cast<double>(seconds_inside(minute, now)) / 60;
      for (size_t i = 0; share > 0 && i < alerting_counters.size(); ++i)
        sum.*alerting_counters[i].second += std::llround(share * minute.counts[i]);
    }
    return sum;
  }

  [[nodiscard]] bool is_over(Second now) const {
    return std::ranges::all_of(minutes_, [now](const Minute& minute) { return seconds_inside(minute, now) == 0; });
  }

 private:
  /// Small, since a large network has many paths.
  struct Minute {
    int32_t number = 0;
    std::array<float, alerting_counters.size()> counts{};
  };

  static Second seconds_inside(const Minute& minute, Second now) {
    return std::clamp<Second>((minute.number + Second{1}) * 60 - (now + 1 - 300), 0, 60);
  }

  std::array<Minute, 6> minutes_;
};

}  // namespace sojourn::api
