// A device that edits a packet may also change whether the far stage samples it. That stage's silence then says
// nothing. So a loss needs a control: a sign that packets like the missing one cross unchanged, or would have been seen
// (journal/a-loss-needs-a-control.md).
#pragma once

#include "match/fate/loss/packet_balance.h"

namespace sojourn::match {

/// A sampled IPv4 datagram, or a SYN with no IP ID, is lost only if its service crossed unchanged, the far stage traced
/// that service, a long run of the service's samples vanished, or nothing crossed just then.
void excuse_without_a_control(Window& window, const std::function<PacketBalance&()>& forth, std::span<Packet> packets);

/// A TCP proxy answers its own side at once, so what stands for a packet may pass the far stage before the packet has
/// left. Makes unknown the missing segments of a server of which nothing crosses in either direction, while strangers
/// come. Call it only if either direction may have strangers.
void excuse_split_connections(const Window& window, const std::function<PacketBalance&()>& forth,
                              const std::function<PacketBalance&()>& back, std::span<Packet> packets);

/// Makes unknown the missing packets to a server that the near stage hears from and the far stage does not. It lies
/// between them. Probes list servers by host, so sampling cannot hide the answers.
void excuse_servers_between(const Window& window, const std::function<PacketBalance&()>& forth,
                            std::span<Packet> packets);

}  // namespace sojourn::match
