// Capture by XDP, for a port that does nothing but listen (docs/fast-capture.md).
#pragma once

#include "packet/ring.h"

namespace sojourn::packet {

/// An error is a clause that says why XDP is unsafe on this interface, or cannot be had.
[[nodiscard]] Result<std::unique_ptr<Ring>> open_xdp_ring(const Interface& interface, const LinkState& link);

}  // namespace sojourn::packet
