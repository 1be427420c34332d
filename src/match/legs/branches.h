// One packet's sightings, where it was copied onto several ways. A path's steps count only those on its own.
#pragma once

#include "match/legs/burst.h"
#include "match/ways/group_ways.h"

namespace sojourn::match {

/// For a multicast packet that was seen to leave. Takes out the copies that were for other receivers, which may be all.
/// Its own may have left unseen by one of the `blind` hand-offs.
void keep_receivers_branch(const Route& route, GroupWays& ways, bool hubs_see_all, NodeSet blind, Burst& burst);

/// Whether several hubs saw a multicast packet that one end did not. Their sightings need not lie on one chain, so a
/// gap between them shows nothing of their taps.
[[nodiscard]] bool may_mix_branches(const Route& route, const Burst& burst);

/// Copies that left together by circuits that cannot meet are packets of their own. Empty if it is anything else.
[[nodiscard]] std::vector<Burst> copies_apart(const Route& route, Time slack, const Burst& burst);

}  // namespace sojourn::match
