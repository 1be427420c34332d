// How each path and carrier did over a period, against the thresholds in the network file (docs/commands.md).
//
// A report may be put before a carrier, so it says "met" or "breached" only where sampling, clocks and gaps in the
// capture leave no doubt, and "inconclusive" otherwise.
#pragma once

#include "results/query.h"

namespace sojourn::api {

/// A line's outcome is the last in this order among its checks.
enum class Outcome : uint8_t { no_threshold, met, inconclusive, breached };
[[nodiscard]] const char* name_of(Outcome outcome);

/// Where a true value lies.
struct Range {
  double low = 0;
  double high = 0;
};

struct ReportLine {
  std::string src_site;
  std::string dst_site;
  std::string carrier;
  std::vector<std::string> from;
  bool provisional = false;
  uint64_t sent = 0;
  uint64_t delivered = 0;
  uint64_t lost = 0;
  uint64_t unknown = 0;
  uint64_t active_seconds = 0;  ///< This and the next are summed over the probes in `from`.
  uint64_t blind_seconds = 0;
  std::optional<results::WorstSecond> worst_second;
  std::optional<double> loss_percent;
  std::optional<Range> loss_range_percent;  ///< 95% confidence. A single point if every packet was sampled.
  std::optional<double> mean_delay_ms;
  std::optional<double> p99_delay_ms;       ///< The worst among the probes in `from`.
  std::optional<Range> p99_delay_range_ms;  ///< Unset also if some delays had no bound.
  std::optional<double> delay_error_ms;
  bool degraded = false;
  double coverage_percent = 0;
  config::Sla thresholds;
  Outcome loss = Outcome::no_threshold;
  Outcome delay = Outcome::no_threshold;
  Outcome outcome = Outcome::no_threshold;
};

struct SlaReport {
  Second start = 0;
  Second end = 0;
  results::Segment segment{};
  std::vector<ReportLine> lines;  ///< In order of sites and carrier.
  std::vector<std::string> unavailable;
};

/// `answer` has one path row for each direction and probe, over the query's whole window and of its one segment.
[[nodiscard]] SlaReport make_report(const results::Query& query, const results::Answer& answer,
                                    const config::Network& network);

[[nodiscard]] std::string report_json(const SlaReport& report);
[[nodiscard]] std::string report_csv(const SlaReport& report);
/// A page that needs no other file.
[[nodiscard]] std::string report_html(const SlaReport& report);

}  // namespace sojourn::api
