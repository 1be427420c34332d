// A hub's balancer or NAT may move some flows to another lane, where the far stage has no sign of them. Only the hub's
// own traces show that (batch/destination_traces.h). But a verdict that reads those waits for the hub's probes, and an
// outage should not. So they are asked only about flows that stop crossing, and only if other packets go on crossing or
// the path has nothing but datagrams that get no answer.
#pragma once

#include "match/fate/loss/packet_balance.h"

namespace sojourn::match {

/// Makes unknown the missing packets that a hub moved, or may have moved with no trace.
void excuse_redirected(Window& window, const std::function<PacketBalance&()>& balance, std::span<Packet> packets);

}  // namespace sojourn::match
