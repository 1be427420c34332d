// A NAT or load balancer that gives arrivals a source in its own site makes them local traffic. A probe notes the
// servers that such traffic goes to, among its `outside_answers` (docs/matching.md#traffic-with-the-outside).
#pragma once

#include "packet/outside.h"

namespace sojourn::packet {

/// They lie below nearly all other ends, so a batch names them first.
inline constexpr uint32_t last_local_end = 1 << 16;

/// It is stored, so it must never change. Only the leading bits of `server` count, which a witness has too.
constexpr uint32_t local_end(uint32_t server) { return 1 + (server >> 16); }

/// Clients' ends are too many, and such a device gives them ports above their servers'.
inline bool is_to_a_server(const FlowKey& flow) { return flow.dst_port != 0 && flow.dst_port <= flow.src_port; }

}  // namespace sojourn::packet
