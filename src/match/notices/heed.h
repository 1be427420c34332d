// A tap that is seen to lack packets gives no loss, on whichever of its lanes that is seen (docs/leaky-taps.md).
#pragma once

#include <functional>

#include "batch/tunnel_user.h"
#include "match/fate/loss/packet_balance.h"

namespace sojourn::match {

/// Makes unknown the missing packets that the far stage's notices concern, and those of flows that the balance of the
/// way `back`, if given, shows it to lack. If a far probe was out of touch, the verdict waits for its review.
void excuse_noticed(Window& window, const std::function<PacketBalance&()>& forth, const PacketBalance* back,
                    std::span<Packet> packets);

/// What the far stage's notices say of its tunnels. This too waits for reviews.
[[nodiscard]] std::vector<batch::TunnelUser> noticed_tunnel_users(Window& window);

/// The whole window, for each of a stage's probes that is noticed to miss many packets in its second. The stage must be
/// held. This too waits for reviews, so ask only where the answer can change a row.
[[nodiscard]] std::vector<Blindness> noticed_leaks(Window& window, Stage stage);

/// The segment's probes whose clock sources are contradicted by `least` or more: by their own sites, or by others if
/// that may concern this lane. For the `awaited` probes, the verdict waits for their reviews or new notices.
[[nodiscard]] NodeSet wrong_sources(Window& window, Time least, NodeSet awaited = 0);
/// The same for any probes that are held, but only by their own sites and each other's.
[[nodiscard]] NodeSet wrong_sources_among(Window& window, NodeSet probes, Time least, NodeSet awaited = 0);

/// The same for the other probes of the segment's sites, whose sources it may borrow. They must be held.
[[nodiscard]] NodeSet wrong_lenders(Window& window, NodeSet lenders);
/// Those of the probes that any site contradicts slightly, unless the `steps` between them rule that out.
[[nodiscard]] NodeSet in_dispute_on_steps(Window& window, NodeSet probes, std::span<const PlainPacket> steps);

/// Beside such a source, packets seem to come from nowhere, and its capture seems to begin and end at other times.
/// Makes those reasons `clock_uncertain`, and takes back the losses that it may have feigned.
void blame_wrong_sources(Window& window, std::span<Blindness> blind, std::span<Packet> packets);

}  // namespace sojourn::match
