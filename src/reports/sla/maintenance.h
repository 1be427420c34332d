// What maintenance windows take out of a report (docs/commands.md#maintenance).
//
// A row names the carrier by which its packets left, but a lost packet never shows by which it would have arrived. So a
// window takes a path whole, not at all, or in doubt, and never guesses minute by minute.
#pragma once

#include "reports/sla/sla_report.h"

namespace sojourn::reports {

/// The probe, and its site's edges too if it is the only hand-off there.
[[nodiscard]] std::vector<std::string> probes_behind(const std::string& name, const config::Network& network);

/// The windows that bear on the period and segment.
[[nodiscard]] std::vector<config::Maintenance> windows_for(const results::Query& query, const config::Network& network);

/// What the network file alone shows the request's windows to take.
[[nodiscard]] std::vector<results::Exclusion> exclusions_of(const ReportRequest& request);

/// The time whose deliveries show whether a path crossed the window's carrier. It ends with the period, so that later
/// traffic changes no final line.
[[nodiscard]] SlotRange telling_time(const config::Maintenance& window, const results::Query& period);
/// Whether only those deliveries can tell. `row` sums the period, less `known`.
[[nodiscard]] bool may_cross(const config::Maintenance& window, const results::Row& row, const ReportRequest& request,
                             std::span<const results::Exclusion> known);
/// What the window takes of such a row. `telling` is its sum over that time, or null if there is none.
[[nodiscard]] std::optional<results::Exclusion> exclusion_for(const config::Maintenance& window,
                                                              const results::Row& row, const results::Row* telling,
                                                              const config::History& history);

/// Where the seconds or minutes at an exclusion's end are gone, puts that whole minute or hour in doubt. Returns
/// whether anything changed.
bool fit_to_kept_rows(std::vector<results::Exclusion>& exclusions, const results::Expiry& expired);

}  // namespace sojourn::reports
