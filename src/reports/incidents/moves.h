// Traffic that leaves its circuit for another (docs/incidents.md). It may lose no packet, and yet a carrier has failed.
#pragma once

#include <functional>

#include "reports/incidents/incident.h"
#include "reports/source.h"

namespace sojourn::reports {

/// `rows` are path rows with their episodes. `heard_until` gives the end of what a site's probes have reported, which
/// is where a move ends for now if nothing else tells.
[[nodiscard]] std::vector<Incident> group_moves(std::span<const results::Row> rows, const config::History& history,
                                                const std::function<Second(const std::string& site)>& heard_until);

/// A circuit that kept some of its traffic has no episode, and so no row. This reads those of the directions in which
/// another circuit took some flows, over the same `period`, and adds them to `answer`.
void add_relieved_circuits(Source& cluster, const results::Query& period, results::Answer answer, const Errand& errand,
                           Source::Answered done);

}  // namespace sojourn::reports
