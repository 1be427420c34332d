// A gateway that edits some packets of a flow leaves strangers in flows that cross, as a leaky tap does. But a packet
// also goes missing for each of them (journal/bugs/fixed/rows-12.md).
#pragma once

#include "match/fate/loss/packet_balance.h"

namespace sojourn::match {

/// Leaves out those that are shown to be edited packets, and so no sign that the first stage misses any: they come just
/// when missing packets of their flows are due, or keep to the flows that lose packets. They are in order.
[[nodiscard]] std::vector<const Unmatched*> unedited_strangers(const PacketBalance& balance,
                                                               std::vector<const Unmatched*> strangers);

/// Whether these strangers may have passed `stage` under an address of no site, behind a NAT or in a tunnel. They are
/// in order.
[[nodiscard]] bool may_have_passed_outside(const Window& window, Stage stage,
                                           std::span<const Unmatched* const> strangers);

}  // namespace sojourn::match
