// Which of a multicast packet's sightings at hubs lie on its way to one receiver (docs/routes.md#a-receivers-way).
//
// The branch is traced backwards, from the packet's arrival or from a dead end: a last sighting from which it could
// still have arrived. What is left is one chain, which is then put in order as any unicast packet's is.
#pragma once

#include "match/legs/journey.h"
#include "match/ways/group_ways.h"

namespace sojourn::match {

struct Branch {
  const Visit* sent = nullptr;  ///< The source's copy that it begins with, if that was seen.
  Journey on_the_way;
  /// False for a missing packet whose dead ends are not all one carrier's or one hub's. No step may then be blamed.
  bool is_sure = true;
};

/// One packet's sightings. Those that left the source come in the order of preference.
struct BranchQuestion {
  FlowId flow = 0;
  std::span<const Visit> sent;
  const Journey& on_the_way;
  const Visit* arrival = nullptr;
};

[[nodiscard]] Branch own_branch(const Route& route, GroupWays& ways, const Customs& customs, Time slack,
                                const BranchQuestion& packet);

}  // namespace sojourn::match
