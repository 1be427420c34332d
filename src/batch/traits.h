// What flows can have in common, as numbers that a notice can carry (docs/formats/batch.md).
#pragma once

#include "base/flow.h"
#include "config/network.h"

namespace sojourn::batch {

/// Never 0. Traits are stored, so they must never change.
using Trait = uint32_t;

/// What a capture filter or a mirror picks packets by, narrowest first: each host, each subnet, each port, the protocol
/// and the address family. A flow and its answers have the same ones.
using Traits = std::array<Trait, 8>;
[[nodiscard]] Traits traits_of(const FlowKey& flow);

/// Of those, the destination's subnet, the protocol and the address family.
[[nodiscard]] std::array<Trait, 3> wide_traits_of(const FlowKey& flow);

/// Its /24 or /64.
[[nodiscard]] Prefix subnet_around(Address host);
[[nodiscard]] Trait host_trait(const Address& host);
[[nodiscard]] Trait subnet_trait(const Address& host);

/// The traits of the packets that one site sends to a host, and to that host's subnet.
struct Bound {
  Trait for_host = 0;
  Trait for_subnet = 0;
};
[[nodiscard]] Bound bound_from(config::SiteId site, const Address& host);

}  // namespace sojourn::batch
