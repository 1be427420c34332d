// A unicast packet's sightings, where its source copied it onto several ways.
#pragma once

#include "match/legs/burst.h"

namespace sojourn::match {

/// Copies that left together by circuits that cannot meet are packets of their own. Empty if it is anything else.
[[nodiscard]] std::vector<Burst> copies_apart(const Route& route, Time slack, const Burst& burst);

}  // namespace sojourn::match
