// An answer that reaches the near stage should have passed the far one. If that has no record of the answer or of the
// questions, the host is not behind it, even though the rest of its subnet is. No outage does that.
#pragma once

#include "match/fate/loss/ledger.h"

namespace sojourn::match {

inline FlowKey reversed(const FlowKey& flow) { return {flow.dst, flow.src, flow.dst_port, flow.src_port, flow.proto}; }

/// Makes unknown the missing packets to hosts that answer although nothing to or from them matches any longer, or yet.
void excuse_answered(const Window& window, Ledger& forth, const Ledger& back, std::span<Packet> packets);

}  // namespace sojourn::match
