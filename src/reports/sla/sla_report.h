// How each path and carrier did over a period, against the thresholds in the network file (docs/commands.md).
//
// A report may be put before a carrier, so it says "met" or "breached" only where sampling, clocks and gaps in the
// capture leave no doubt, and "inconclusive" otherwise.
#pragma once

#include "reports/incidents/incident.h"
#include "results/coverage.h"
#include "results/query.h"
#include "results/row_sum.h"

namespace sojourn::reports {

/// A line's outcome is the last in this order among its checks.
enum class Outcome : uint8_t { no_threshold, met, inconclusive, breached };
[[nodiscard]] const char* name_of(Outcome outcome);

using results::Bounds;

struct ReportLine {
  std::string src_site;
  std::string dst_site;
  std::string carrier;
  std::vector<std::string> other_carriers;  ///< All those of a path that crosses several. `carrier` is then empty.
  std::string watch;                        ///< If not empty, the line is about its flows alone.
  std::vector<std::string> from;
  bool provisional = false;
  results::RowSum sum;
  /// This and the next are of the time that a window may or may not have taken. Only the ranges take them in.
  results::RowSum doubtful;
  results::Availability doubtful_time;
  uint64_t active_seconds = 0;  ///< This and the next two are summed over the probes in `from`.
  uint64_t blind_seconds = 0;
  results::Availability time;
  results::Availability repeated;  ///< The part of its outages that is in `time` more than once.
  uint64_t unwatched_seconds = 0;  ///< They have no rows, and are among the active, the blind and the unknown.
  /// They are awaited or lost, and are among the blind and the unknown. Those that have a row are active too.
  uint64_t missing_seconds = 0;
  uint64_t silent_seconds = 0;  ///< Nothing was seen in them, after a second that was up. They are not in `time`.
  /// Its reasons say why `coverage_percent` is not 100. If it is uncounted, the figures do not stand for the period.
  results::Coverage gap;
  bool has_unrecorded_time = false;  ///< 0.3.0 rolled it up, so its outages are not known.
  std::optional<results::WorstSecond> worst_second;
  std::optional<double> loss_percent;
  std::optional<Bounds> loss_range_percent;
  std::optional<double> availability_percent;
  std::optional<Bounds> availability_range_percent;
  std::optional<double> mean_delay_ms;
  std::optional<double> p99_delay_ms;        ///< The worst among the probes in `from`.
  std::optional<Bounds> p99_delay_range_ms;  ///< Unset also if none of a probe's delays had a bound.
  std::optional<double> delay_error_ms;
  std::optional<double> p99_variation_ms;
  std::optional<Bounds> p99_variation_range_ms;
  bool degraded = false;
  double coverage_percent = 0;
  config::Sla thresholds;
  Outcome loss = Outcome::no_threshold;
  Outcome delay = Outcome::no_threshold;
  Outcome variation = Outcome::no_threshold;
  Outcome availability = Outcome::no_threshold;
  Outcome outcome = Outcome::no_threshold;
};

inline constexpr std::array line_outcomes{&ReportLine::loss, &ReportLine::delay, &ReportLine::variation,
                                          &ReportLine::availability, &ReportLine::outcome};

/// The API's `src_site`, `dst_site` and `from`, where they were given.
using ReportFilters = std::map<std::string, std::string>;

/// A report stays provable after the rules that made it have been mended, so a change that alters a line keeps the old
/// rule under the last release's name, or its newest level. Those serve only to verify.
enum class Rules : uint8_t { newest, of_0_7, of_level_2 };

struct SlaReport {
  Second start = 0;
  Second end = 0;
  results::Segment segment{};
  std::vector<ReportLine> lines;  ///< In order of sites and carrier.
  results::Omissions unavailable;
  std::optional<ReportLine> total;  ///< In a report for one carrier.
  size_t shared_paths = 0;          ///< Lines that such a report leaves out, since they cross another carrier too.
  std::vector<Incident> incidents;  ///< The carrier's, outside maintenance.
  bool has_all_incidents = true;
  Second outage_seconds = 0;       ///< The time in which it surely had an outage on any path.
  Second most_outage_seconds = 0;  ///< With suspect and unknown time, and the outages that may not be its own.
  bool has_all_outages = true;
  std::vector<std::string> unmeasured;  ///< Kinds of traffic that the network has, and that are in no line.
  std::vector<config::Maintenance> maintenance;
  uint64_t network_version = 0;  ///< Of the newest file in the request's history. make_report() cannot tell it.
  ReportFilters filters;
  Rules rules = Rules::newest;  ///< They decide which columns it has.
};

struct ReportRequest {
  results::Query query;  ///< Its window, its segment, and any sites and `from`.
  std::optional<std::string> carrier;
  config::History history;
  std::vector<config::Maintenance> maintenance;  ///< To be left out.
  Second now = INT64_MAX;
  /// By crossing_key(), for paths on which nothing arrived in the period: the other carriers that they crossed around
  /// it.
  std::map<std::array<std::string, 4>, std::vector<std::string>> crossings;
  Rules rules = Rules::newest;
  std::map<std::string, RangeSet> unreported;  ///< As unreported_in() gave it, before the rows were read.
  bool may_be_final_elsewhere = false;         ///< As in Overview.
};

struct SummedReading {
  results::Query query;
  results::Sums sums;
};

/// Evidence stores it field by field, so a new one must be a `Since`.
struct ReportInput {
  results::Answer paths;
  std::map<std::string, results::Answer> watches;
  std::vector<Incident> incidents;
  results::Omissions incidents_unavailable;
  /// What the rows of `paths` leave out. Unset if that is just what the network file shows.
  std::optional<std::vector<results::Exclusion>> exclusions;
  bool has_unfinished_seconds = false;  ///< On any path, up to the period's end, before the rows were read.
  bool sees_multicast = false;          ///< Some probe has warned of it, or it was declared too late.
  /// If the query asks for sums: what the rows were made from, by watch, and under "" for the paths.
  std::map<std::string, std::vector<SummedReading>> readings;
};

[[nodiscard]] inline std::array<std::string, 4> crossing_key(const results::Row& row) {
  return {row.from, row.carrier, row.src_site, row.dst_site};
}

[[nodiscard]] SlaReport make_report(const ReportRequest& request, const ReportInput& input);

[[nodiscard]] json::object maintenance_json(const config::Maintenance& window);
[[nodiscard]] std::string report_json(const SlaReport& report);
[[nodiscard]] std::string report_csv(const SlaReport& report);
/// A page that needs no other file.
[[nodiscard]] std::string report_html(const SlaReport& report);

}  // namespace sojourn::reports
