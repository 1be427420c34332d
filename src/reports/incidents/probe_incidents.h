// Incidents of a probe's own tap or clock, which trouble all of its paths at once.
#pragma once

#include "reports/incidents/incident.h"
#include "reports/incidents/spates.h"

namespace sojourn::reports {

/// `unseen` are in order of their start. `incidents` must hold the outages, which silence a tap.
void add_blind_tap_incidents(const Items& unseen, const config::History& history, std::vector<Incident>& incidents);
/// `degraded` are in order of their start.
void add_bad_clock_incidents(const Items& degraded, const config::History& history, std::vector<Incident>& incidents);

}  // namespace sojourn::reports
