// Whether a path has no steps in a second, whatever its hubs saw.
//
// If neither end saw the path, though the source would have, what a hub sees has come from some other site. The verdict
// must then not depend on whether the hub has reported yet (match/quiet.h). But by a loose clock, a packet may pass the
// hub long before or after the second in which it left.
#pragma once

#include "match/input/route.h"
#include "match/matcher.h"

namespace sojourn::match {

struct Idleness {
  bool is_idle = false;
  std::vector<std::pair<config::ProbeId, Slot>> awaited;  ///< These may yet show otherwise.
};

[[nodiscard]] Idleness idleness_of(const Route& route, Second second);

/// Tells the source's probes if only a hub saw the path in that second. The path is then idle no longer.
void scout_hubs(const Route& route, Second second, Scouting& found);

[[nodiscard]] bool source_would_see(const Route& route, Second second);

}  // namespace sojourn::match
