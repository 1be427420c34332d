// Which collectors' traffic a probe leaves out, in one number (docs/formats/batch.md). Probes hear of a change of
// collectors at different times, and this tells a verdict which few flows they may meanwhile treat differently.
#pragma once

#include <span>

#include "base/flow.h"
#include "config/network.h"

namespace sojourn::batch {

/// A digest of the collectors that lie in a site, a filter of their hosts and one of their ports. 0 if none does.
/// Marks are stored, so they must never change.
using OwnTrafficMark = uint64_t;

/// Hosts that are not addresses are passed over, as by the sampler.
[[nodiscard]] OwnTrafficMark mark_own_traffic(const config::Network& network, std::span<const Endpoint> collectors);
/// True of every flow that the probe left out, and of few others. The union of marks' bits stands for all of them.
[[nodiscard]] bool may_be_own_traffic(OwnTrafficMark mark, const FlowKey& flow);

}  // namespace sojourn::batch
