// Compares the clock sources of any two taps that a packet passed, at a path's ends or its hubs (docs/clocks.md).
//
// A packet that arrives before it left shows that one of two sites is wrong, but not which. So both are in dispute on
// all their paths, until other packets clear one.
#pragma once

#include "match/fate/packet.h"
#include "match/notices/contradictions.h"

namespace sojourn::match {

struct Dispute {
  Node node = 0;
  Contradiction what;
  Slot stands_for = 0;  ///< Beyond the usual, since a thin lane may take that long to show it again.
};

/// For a scout. It waits for no probe: `compared` are those that had reported at its last look at this second, and it
/// looks again when there are more.
[[nodiscard]] std::vector<Dispute> find_disputes(const Route& route, Second second, NodeSet& compared);

/// For a verdict: the probes of those `disputes` that none of the `steps` between its probes rules out.
[[nodiscard]] NodeSet still_in_dispute(const Window& window, std::span<const Dispute> disputes,
                                       std::span<const PlainPacket> steps);

}  // namespace sojourn::match
