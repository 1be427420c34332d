// Doubt is unknown. The other rules each ask whether the evidence is enough to name a cause, so each has cases just
// below its bar. This asks only whether some sign is left that a packet arrived (journal/last-guard.md).
#pragma once

#include "match/fate/loss/packet_balance.h"
#include "match/fate/packet.h"

namespace sojourn::match {

/// Whether the far stage missed a packet of the way `back`, in a flow that it goes on seeing. A leak that is far too
/// small for what goes missing on the way `forth` does not count, so that an outage stands.
[[nodiscard]] bool may_leak(const PacketBalance& forth, const PacketBalance& back);

/// Makes unknown the missing packets that a new outside tunnel may have carried, if it is slight, or appeared
/// just as they began to go missing. A packet may arrive up to `lead` before it left.
void excuse_beside_new_tunnels(const Window& window, Time lead, const std::function<PacketBalance&()>& forth,
                               std::span<Packet> packets);

/// The same for a tunnel's own packets, if it may end before the far stage.
void excuse_opened_tunnels(const Window& window, Time lead, PacketBalance& forth, std::span<Packet> packets);

}  // namespace sojourn::match
