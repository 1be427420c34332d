// What the slices' sizes and waymarks say of missing packets (batch/columns.h, batch/waymarks.h).
#pragma once

#include "match/fate/packet.h"

namespace sojourn::match {

/// Whether the flow's packets may be of that protocol. Offload merges those inside a tunnel too, and where the tunnel
/// gives the flow, nothing says what it holds.
[[nodiscard]] bool may_be_of_protocol(const FlowKey& flow, uint8_t proto);

/// The far probes at which a TCP segment was longer than it left the near stage: they merge segments.
[[nodiscard]] NodeSet probes_that_lengthen_segments(const Window& window);

/// Makes missing TCP unknown if a far probe saw the same bytes as a near one between two waymarks, in fewer segments.
void excuse_merged_streams(const Window& window, std::span<Packet> packets);

}  // namespace sojourn::match
