// Looks in one lane's records for what the other lanes of its taps must know (docs/leaky-taps.md).
//
// Scouting is no part of a verdict. It reads whatever has come, as soon as it has come, and what it finds reaches
// verdicts only as saved input: in a later batch of the tap's probe, or in its review.
#pragma once

#include "match/input/window.h"
#include "match/matcher.h"
#include "match/notices/probation.h"

namespace sojourn::match {

/// How far one direction has been scouted in one second, by the stage under inspection.
struct Scouted {
  std::array<Slot, stage_count> until{earliest_slot, earliest_slot, earliest_slot, earliest_slot};
  /// Those that were busy and had strangers. Looking at them is dear, so it is done for whole seconds only.
  StageSet dear = 0;
  std::array<Probation, stage_count> probations{};
  NodeSet compared = 0;  ///< As for find_disputes().
};

/// Finds the packets and flows that each stage lacks and the next one saw, and the clock sources that are wrong.
/// `before` is of the second before.
void scout_taps(const Route& route, Second second, const Scouted& before, Scouted& scouted, Scouting& found);

/// Finds the clock sources that are in dispute (disputes.h). It reads the route's reviews as far as they have come.
void scout_sources(const Route& route, Second second, Scouted& scouted, Scouting& found);

/// Passes on to the destination's probes what the source's say of packets from third sites to the destination's hosts.
void scout_passing(const Route& route, Second second, Scouting& found);

}  // namespace sojourn::match
