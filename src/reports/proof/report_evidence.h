// All that a report is made from, in a form from which anyone can make it again (docs/formats/evidence.md).
#pragma once

#include "reports/sla/sla_report.h"

namespace sojourn::reports {

/// The request's query must have asked for `sums`. It shows no address, and nothing of the network file but its sites'
/// and probes' names, carriers and thresholds.
[[nodiscard]] Bytes encode_report_evidence(const ReportRequest& request, const ReportInput& input);

struct ProvenReport {
  SlaReport report;  ///< Its incidents rest on the cluster's word.
  /// Some seconds of the period were not final, or yet to come, when the evidence was made.
  bool is_unfinished = false;
  results::Hash hash;  ///< Of the sums, and of the lines made from them.
};

/// The evidence may come from anyone.
[[nodiscard]] Result<ProvenReport> prove_report(const SharedBytes& evidence, Rules rules = Rules::newest);

}  // namespace sojourn::reports
