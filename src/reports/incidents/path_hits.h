// An incident's paths and counts, from the episodes that it takes in.
#pragma once

#include "reports/incidents/incident.h"
#include "reports/incidents/spates.h"

namespace sojourn::reports {

/// A path on one carrier says more about it than one that crosses two.
[[nodiscard]] bool is_stronger(const Item* a, const Item* b);

/// Lists the strongest first, and marks them all as taken. The incident must have its times.
void add_paths(Incident& incident, Items items);

}  // namespace sojourn::reports
