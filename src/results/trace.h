// What a path's roll-up keeps of each second, so that incidents can be found to the second for as long as hours are
// kept.
//
// Whether a second is unusual depends on hours around it, which no roll-up has. So nothing is judged here: each list
// holds what passes a test on the second alone, and parts merge to the same lists in any order. Collectors that have
// rolled up different amounts thus find the same incidents (journal/incidents.md).
#pragma once

#include <map>

#include "base/codec.h"
#include "match/verdict.h"

namespace sojourn::results {

/// The first second of its hour.
constexpr Second hour_of(Second time) { return time - (time % 3600 + 3600) % 3600; }

/// After adding, call settle() before reading or writing it. The lists are then in order of time, but see `faults`.
struct Trace {
  static constexpr int64_t level_us = 2000;
  static constexpr int32_t no_level = 0;

  /// By which carrier a minute's samples arrived. Of two parts of a minute, the later in this order stands.
  /// `unrecorded`: 0.7.0 rolled up its hour, and some minute of that crossed another carrier.
  enum class Way : uint8_t { nothing_arrived, own_carrier, unrecorded, other_carriers };

  /// The samples of one minute.
  struct Volume {
    Second begin = 0;
    Second end = 0;
    uint64_t sent = 0;
    uint64_t packets = 0;  ///< Weighed by their rate. 0 if a release that did not keep this rolled up several rates.
    Way way = Way::own_carrier;
  };
  /// A second that lost at least one sample in 200.
  struct Loss {
    Second time = 0;
    uint32_t sent = 0;
    uint32_t lost = 0;
    uint32_t one_in = 0;
  };
  /// Seconds in a row that had timed packets, and were alike.
  struct Level {
    Second begin = 0;
    Second end = 0;
    int32_t level = no_level;  ///< 1 more than the median delay in whole steps, if the clocks are good to a step.
    bool degraded = false;
  };
  /// Seconds in a row in which a tap was blind. With `clock_uncertain`, the clocks at that probe's end degraded them,
  /// and with no probe those of either end.
  struct Fault {
    match::Cause cause;
    Second begin = 0;
    Second end = 0;

    auto operator<=>(const Fault&) const = default;
  };

  /// By hour: the samples lost in seconds too slight to be in `losses`. It is not stored, since rows have the sum.
  std::map<Second, uint64_t> slight_losses;
  std::vector<Volume> volumes;
  std::vector<Loss> losses;
  std::vector<Level> levels;
  std::vector<Fault> faults;  ///< In order of cause first.

  void clear();
  void add_counts(Second time, uint64_t sent, uint64_t lost, uint32_t one_in = 1, Way way = Way::own_carrier);
  /// `error` is unset if it has no bound.
  void add_delay(Second time, int64_t median_us, std::optional<Nanos> error);
  void add_fault(Second time, Reason reason, const std::string& probe);
  void add_suspects(Second time, ClockSuspects suspects, const std::string& near, const std::string& far);
  /// Adds what write() wrote for the same `time`. Damage ends the reading, and leaves the lists usable.
  /// `one_in` is the roll-up's if it has only one, and otherwise 0. `way` is that of the roll-up as a whole.
  void add_stored(ByteView bytes, Second time, uint32_t one_in = 1, uint64_t all_lost = 0, Way way = Way::own_carrier);
  void settle();

  /// A roll-up at one rate needs no weights.
  void write(ByteWriter& out, Second time, bool with_weights = false) const;
};

}  // namespace sojourn::results
