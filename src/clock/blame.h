// Words for an operator on why a path is degraded.
#pragma once

#include <string>

#include "base/clock_suspects.h"
#include "clock/suspects.h"

namespace sojourn::clock {

/// How the blame for a contradiction begins.
inline constexpr std::string_view contradiction_blamed = "packets seem to arrive";

/// One end of a path, and how well its stamps could be placed on true time.
struct End {
  Node node = 0;
  Us error = unbounded;
};

/// Names the probes or hops at fault, and what would mend them.
[[nodiscard]] std::string blame(const config::Network& network, std::span<const Timeline> timelines,
                                const Consistent& solved, End from, End to);

/// The ends that blame() finds at fault.
[[nodiscard]] ClockSuspects suspects_of(std::span<const Timeline> timelines, const Consistent& solved, End from,
                                        End to);

}  // namespace sojourn::clock
