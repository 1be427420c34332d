// Capture by XDP, for a port that does nothing but listen (docs/fast-capture.md).
#pragma once

#include "packet/ring.h"

namespace sojourn::packet {

/// An error is a clause that says why XDP is unsafe on this interface, or cannot be had. `own_sinks` are those of
/// the ring that this one is to replace.
[[nodiscard]] Result<std::unique_ptr<Ring>> open_xdp_ring(const Interface& interface, const LinkState& link,
                                                          size_t own_sinks = 0);

}  // namespace sojourn::packet
