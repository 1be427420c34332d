// A row whose second is a guess must not look like one whose second is known.
#pragma once

#include <map>

#include "match/verdict.h"

namespace sojourn::analyze {

struct TimeError {
  uint32_t most_ms = 0;       ///< How far a probe's seconds may be off.
  std::vector<Nanos> shifts;  ///< The guess itself: what is added to the stamps of each stretch of its capture.
  bool is_idle = false;       ///< It has no sampled packet, so nothing shows when it began or ended.
};

/// For each probe that only a guess places in time.
using TimeErrors = std::map<std::string, TimeError>;

/// Gives the rows from those probes their error, and the reason `clock_uncertain`.
void mark_guessed_seconds(match::Verdict& verdict, const TimeErrors& guessed);

}  // namespace sojourn::analyze
