// Traffic that leaves its circuit for another (docs/incidents.md). It may lose no packet, and yet a carrier has failed.
#pragma once

#include <functional>

#include "reports/incidents/incident.h"

namespace sojourn::reports {

/// `rows` are path rows with their episodes. `heard_until` gives the end of what a site's probes have reported, which
/// is where a move ends for now if nothing else tells.
[[nodiscard]] std::vector<Incident> group_moves(std::span<const results::Row> rows, const config::History& history,
                                                const std::function<Second(const std::string& site)>& heard_until);

}  // namespace sojourn::reports
