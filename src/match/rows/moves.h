// Flows that leave one of a site's circuits for another (docs/incidents.md).
#pragma once

#include "match/rows/unsampled.h"

namespace sojourn::match {

/// The probes by which a path leaves one site, which is its source or a hub, and where their blocks are.
struct SiteExits {
  const Track& track;
  int stage = 0;
  NodeSet nodes = 0;
};

/// Sets their `deserted` and `relieves` for the window's second.
void note_moves(const Window& window, const SiteExits& exits, UnsampledByNode& all);

}  // namespace sojourn::match
