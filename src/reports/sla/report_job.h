// Gathers what one report is made from: its paths, each watch that has thresholds, and a carrier's incidents.
#pragma once

#include "reports/incidents/incident_finder.h"
#include "reports/sla/sla_report.h"

namespace sojourn::reports {

/// As Source::query_all_pages(), in one reader's turn.
using ReadAll = std::function<void(const results::Query&, const Errand&, Source::Answered)>;

/// A watch's rows of one minute, read under each definition that it had then. Unless they agree, it is not known which
/// of the packets were its own.
[[nodiscard]] results::Answer in_doubt(std::vector<results::Answer> readings);

/// The request that `done` gets has the maintenance windows that were left out.
void gather_report(Source& cluster, IncidentFinder& finder, ReportRequest request, ReadAll read_all,
                   const Errand& errand, std::function<void(ReportRequest, ReportInput)> done);

}  // namespace sojourn::reports
