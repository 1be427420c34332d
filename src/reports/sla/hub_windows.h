// What a maintenance window takes of the paths through hubs, beyond what their ends show (maintenance.h).
//
// It takes a leg as it would a path between the leg's own two sites, and with it the `wan` and `end_to_end` that lead
// over that leg. The path's other legs still count, so one carrier's window does not excuse the next.
#pragma once

#include "reports/sla/sla_report.h"

namespace sojourn::reports {

/// Whether the row's path had hubs, and `known` does not yet leave the window out of it.
[[nodiscard]] bool may_cross_at_a_hub(const config::Maintenance& window, const results::Row& row,
                                      const config::History& history, std::span<const results::Exclusion> known);

/// What the window takes of such a row. `legs` are its direction's sums over telling_time().
[[nodiscard]] std::optional<results::Exclusion> exclusion_by_legs(const config::Maintenance& window,
                                                                  const results::Row& row,
                                                                  std::span<const results::Row* const> legs,
                                                                  const config::History& history);

}  // namespace sojourn::reports
