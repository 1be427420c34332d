// From judged packets to a segment's rows.
#pragma once

#include "match/fate/follow.h"
#include "match/rows/flow_index.h"
#include "match/rows/timing.h"
#include "match/verdict.h"

namespace sojourn::match {

/// The rows of the packets that entered at `from`, whose own blindness during the second is `blind`. A packet that is
/// not yet delivered, lost or unknown counts as pending. `clock_blame` gains the faults behind degraded bounds.
[[nodiscard]] Entry tally_entry(const Window& window, Node from, const Followed& followed, const Timing& timing,
                                std::span<const Blindness> blind, FlowIndex& flows, std::string& clock_blame);

}  // namespace sojourn::match
