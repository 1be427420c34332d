// Gathers what one report is made from: its paths, each watch that has thresholds, and a carrier's incidents.
#pragma once

#include "api/export/sla_report.h"
#include "api/incidents/incident_finder.h"

namespace sojourn::api {

/// The request that `done` gets has the maintenance windows that were left out. Nothing is called if `reader` leaves.
void gather_report(ClusterReader& cluster, IncidentFinder& finder, ReportRequest request, const Reply& reader,
                   std::function<void(ReportRequest, ReportInput)> done);

}  // namespace sojourn::api
