// One line of an SLA report: the figures of its rows, and how they stand against its thresholds.
#pragma once

#include "reports/sla/sla_report.h"

namespace sojourn::reports {

/// Seconds in which no probe ran. Call it before add_figures().
void add_unwatched(ReportLine& line, uint64_t seconds);
/// Seconds whose rows are awaited or lost. Call it before add_figures().
void add_missing(ReportLine& line, uint64_t seconds);
void add_figures(ReportLine& line, std::span<const results::Row* const> rows, results::Missed missed);
/// For a watch that some seconds thinned to no sample, at a rate of `one_in` or denser. Its rows cannot show that.
void allow_for_thinning(ReportLine& line, std::span<const results::Row* const> rows, uint32_t one_in);

/// Takes a quiet figure of loss away if the line's gaps could hide a notable one. Any number of packets may have been
/// lost or slow while the entry probe counted nothing. So if that leaves less of the time than the floor on coverage,
/// or its gap is uncounted already, the ranges allow for anything then.
void allow_for_gaps(ReportLine& line, std::span<const results::Row* const> rows);

/// Sets the outcomes from `line.thresholds`. None is worse than `worst`, and none but no_threshold better than `best`.
void judge(ReportLine& line, Outcome best, Outcome worst, Rules rules);

}  // namespace sojourn::reports
