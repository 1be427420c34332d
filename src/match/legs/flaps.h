// A probe takes a mirror that flaps for bursty traffic, and lists its silences only as pauses. A packet that it misses
// on both sides of its hub would then pass for one that went direct.
#pragma once

#include "match/input/shedding.h"
#include "match/input/window.h"

namespace sojourn::match {

/// The pauses of each tap on the way whose hosts' packets went on crossing in some of them. Both of the route's tracks
/// must be joined. `way` is on the probes on the way.
[[nodiscard]] std::vector<Blindness> flaps_at_hubs(const Route& route, const Window& way, const Shedding& shedding);

}  // namespace sojourn::match
