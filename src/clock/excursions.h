// A step that is soon taken back, as when two daemons fight over a clock.
//
// The searches for steps compare the fastest packets before an instant with those after it, and here they are alike.
// What shows is a run of packets at another level: faster in one direction, and slower in the other.
#pragma once

#include "clock/jumps.h"

namespace sojourn::clock {

/// Times are on the clock under suspicion.
struct Excursion {
  Span when;    ///< It was over within this.
  Span surely;  ///< From the first packet that shows it to the last.
  Us depth = 0;
  Us size = 0;  ///< It was no larger than this.
  bool forward = false;
  bool is_plain = false;  ///< No queue would look like it, so it counts unless other traffic refutes it.
  bool is_rough = false;  ///< Its packets are at no one level, and a slew may look the same.
};

/// Those that would explain the leg's clearest dips and plateau, if they stand out from its usual variation.
[[nodiscard]] std::vector<Excursion> find_excursions(const Leg& leg, double drift);

enum class Testimony : uint8_t { none, confirms, refutes };
/// Of another leg of the same clock.
[[nodiscard]] Testimony testimony_on(const Excursion& excursion, const Leg& leg);
/// Whether that leg has a packet, in the run or next to it, that moved by the run's depth. One is enough, since a queue
/// would seldom match both the time and the size.
[[nodiscard]] bool is_echoed(const Excursion& excursion, const Leg& leg);

}  // namespace sojourn::clock
