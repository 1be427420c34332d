// From the states of seconds to available time and outages (docs/results.md#availability).
#pragma once

#include "results/availability/seconds.h"

namespace sojourn::results {

/// A state lasts through a silence of up to TCP's longest wait between two tries. Beyond it there is no traffic.
inline constexpr Second longest_silence = 120;

/// A sender that backs off tries seven times in 13 s. A packet a second with 1% loss loses so many in so short a time
/// once in four months.
inline constexpr size_t least_vanished = 5;
inline constexpr Second vanishing_span = 15;

/// In seconds. Those with no traffic near them are in none of these.
struct Availability {
  uint64_t available = 0;
  uint64_t unavailable = 0;
  uint64_t suspect = 0;     ///< Lone losses, vanished packets, and the silence around either.
  uint64_t unknown = 0;     ///< The taps could not tell, or traffic had gone over to another carrier.
  uint64_t unrecorded = 0;  ///< They had rows, in roll-ups from before timelines were kept.
  uint64_t outages = 0;

  [[nodiscard]] uint64_t seconds() const { return available + unavailable + suspect + unknown + unrecorded; }
  Availability& operator+=(const Availability& more);
  bool operator==(const Availability&) const = default;
};

struct Outage {
  Second begin = 0;
  Second end = 0;
  Second quiet_until = 0;    ///< The next good second if it comes within the longest silence, and otherwise `end`.
  uint64_t unavailable = 0;  ///< Its part of the unavailable seconds.
  /// Only in old time, on a sampled path: it loses so many lone samples that it would lose these in a row, too.
  bool may_be_chance = false;
};

/// All lists are in order of time.
struct Reckoning {
  Availability sum;
  RangeSet unavailable;  ///< The seconds that `sum` counts as such.
  RangeSet suspect;      ///< Likewise, but it lacks those of old time.
  std::vector<Outage> outages;
  /// The stretches of those that packets bear out. Only a good second ends an outage, so one may span hours that nobody
  /// saw.
  std::vector<Outage> shown;
  /// The stretches in which so many packets went missing in a row, some of them unsampled, that chance is unlikely.
  std::vector<SlotRange> vanishings;
};

/// Where a flow's packets are spread over two carriers, a circuit seems deserted in every second that happens to give
/// it none. This is the longest such silence that chance explains, going by the minutes around the one at `index`.
[[nodiscard]] Second longest_chance_silence(std::span<const Minutes> minutes, size_t index);

/// `end` is that of the row's interval. The silent seconds in `cut` are cut out of time, so what comes after them
/// follows straight on. Adds to `reckoning`, which must hold only earlier time.
void reckon_seconds(const SecondStates& seconds, Second end, const RangeSet& cut, Reckoning& reckoning);

}  // namespace sojourn::results
