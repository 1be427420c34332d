// The queries for the rows that a report is made from.
#pragma once

#include "reports/sla/sla_report.h"

namespace sojourn::reports {

/// `query` is for rolled-up paths. This is for the same sums of the watch's flows.
[[nodiscard]] results::Query for_watch(results::Query query, const config::Network& network, const std::string& watch);
/// For the rows of paths that the report is made from.
[[nodiscard]] results::Query rows_for(const ReportRequest& request);
/// For those of a watch: one for each definition that it had in the period, or else for its newest. They meet at
/// multiples of `unit`, so one in which it changed is asked for under each.
[[nodiscard]] std::vector<results::Query> rows_for(const ReportRequest& request, const std::string& watch, Second unit);
/// The site under each of its names in the period. Empty for any site.
[[nodiscard]] std::vector<std::string> names_of(const std::optional<std::string>& site, const ReportRequest& request);

}  // namespace sojourn::reports
