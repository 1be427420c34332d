// Datagrams that share a core are thinned by their IP IDs (batch/shared_cores.h). One may then be missing only because
// the far stage thinned it otherwise.
#pragma once

#include "match/fate/packet.h"
#include "match/input/shedding.h"
#include "match/input/window.h"

namespace sojourn::match {

void doubt_those_thinned_by_id(const Window& window, const Shedding& shedding, std::span<Packet> packets);

}  // namespace sojourn::match
