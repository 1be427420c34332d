// Paths' episodes are grouped by the trouble around them, so an incident that is over can still change while an episode
// that overlaps it goes on: that may yet take one of its paths, or give one up.
#pragma once

#include "reports/incidents/incident.h"

namespace sojourn::reports {

/// Sets each incident's `rests_until`. They were made from `rows`.
void note_what_they_rest_on(std::span<const results::Row> rows, std::span<Incident> incidents);

/// Once every path's seconds before this are final, so is the incident.
[[nodiscard]] Second settled_by(const Incident& incident);

}  // namespace sojourn::reports
