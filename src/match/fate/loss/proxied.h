// A UDP proxy gives each datagram a new IP ID, so the two stages sample its traffic independently. Only some missing
// datagrams then have a partner or a trace (packet/extra_traces.h). Those speak for the rest of their service.
#pragma once

#include "match/fate/loss/partners.h"

namespace sojourn::match {

/// `traces` and `all` are the far stage's.
void excuse_proxied(const Window& window, const StageTraces& traces, const Strangers& all, std::span<Packet> packets);

/// The same for a quiet flow or server whose packets a device changes in place, so that each stage draws for them
/// alone. It reads far back, so ask it last.
void excuse_renumbered(Window& window, std::span<Packet> packets);

}  // namespace sojourn::match
