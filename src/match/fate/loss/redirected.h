// A hub's balancer or NAT may move some flows to another lane, where the far stage has no sign of them. Only the hub's
// own traces show that (batch/destination_traces.h). But a verdict that reads those waits for the hub's probes, and an
// outage must not. So they are asked only about a server whose flows vanish whole while other packets cross, or that
// has long been all that a path sends to.
#pragma once

#include "match/fate/loss/ledger.h"

namespace sojourn::match {

/// Makes unknown the missing packets that a hub moved, or may have moved with no trace.
void excuse_redirected(Window& window, const std::function<Ledger&()>& ledger, std::span<Packet> packets);

}  // namespace sojourn::match
