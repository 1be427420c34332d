// What the slices' columns say of missing packets (batch/columns.h).
#pragma once

#include "match/fate/loss/ledger.h"

namespace sojourn::match {

/// The far probes at which a TCP segment was longer than it left the near stage: they merge segments.
[[nodiscard]] NodeSet probes_that_lengthen_segments(const Window& window);

/// Sampling may pass over a packet's disguise, but the far tap still counts it. So a missing packet is not lost if,
/// between matches before it and after it, the far tap counted exactly as many packets as the near one. Where packets
/// overtake each other, that is judged by an average over the window.
void excuse_counted(const Window& window, const std::function<Ledger&()>& ledger, std::span<Packet> packets);

}  // namespace sojourn::match
