// Finds the delivered samples that arrived after a sample of their flow that left later.
#pragma once

#include "match/fate/follow.h"

namespace sojourn::match {

struct Overtaken {
  MarkedFlow flow;
  const Packet* packet = nullptr;  ///< Null if it is plain.
  bool is_extra = false;           ///< As in PlainTrip.
};

/// Among those that entered at `from`. What overtook one may have left in the next second.
[[nodiscard]] std::vector<Overtaken> find_overtaken(const Window& window, Node from, const PlainEntry& plain,
                                                    std::span<const Packet> packets);

}  // namespace sojourn::match
