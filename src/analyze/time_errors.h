// A row whose second is a guess must not look like one whose second is known.
#pragma once

#include <map>

#include "match/verdict.h"

namespace sojourn::analyze {

/// The seconds before `until`, and those from `from` on, may be off by `most_ms` more than the rest.
struct UncheckedEnds {
  Second until = INT64_MIN;
  Second from = INT64_MAX;
  uint32_t most_ms = 0;

  [[nodiscard]] bool hold(Second second) const { return second < until || second >= from; }
};

struct TimeError {
  uint32_t most_ms = 0;       ///< How far a probe's seconds may be off.
  std::vector<Nanos> shifts;  ///< The guess itself: what is added to the stamps of each stretch of its capture.
  bool is_idle = false;       ///< It has no sampled packet, so nothing shows when it began or ended.
  UncheckedEnds ends;

  [[nodiscard]] uint32_t most_ms_at(Second second) const { return ends.hold(second) ? most_ms_anywhere() : most_ms; }
  [[nodiscard]] uint32_t most_ms_anywhere() const { return most_ms + std::min(ends.most_ms, UINT32_MAX - most_ms); }
};

/// For each probe that only a guess places in time.
using TimeErrors = std::map<std::string, TimeError>;

/// Gives the rows from those probes their error, and the reason `clock_uncertain`.
void mark_guessed_seconds(match::Verdict& verdict, const TimeErrors& guessed);

}  // namespace sojourn::analyze
