// An SLA report as JSON, CSV and a page to print.

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>

#include "reports/json_values.h"
#include "reports/sla/sla_report.h"
#include "results/omission_json.h"
#include "results/row_text.h"

namespace sojourn::reports {
namespace {

std::string crossed(const ReportLine& line) { return fmt::to_string(fmt::join(line.other_carriers, " + ")); }

/// Rounds to nine digits.
double figure(double value) {
  std::array<char, 32> digits{};
  const char* end = std::to_chars(digits.begin(), digits.end(), value, std::chars_format::scientific, 8).ptr;
  std::from_chars(digits.data(), end, value);
  return value;
}

/// The columns of both JSON and CSV.
json::object fields_of(const ReportLine& line, Rules rules) {
  const auto low = [](Bounds range) { return figure(range.low); };
  const auto high = [](Bounds range) { return figure(range.high); };
  const auto unless_unknown = [&](uint64_t count) {
    return count == 0 && line.has_unrecorded_time ? json::value() : json::value(count);
  };
  json::object fields{{"src_site", line.src_site},
                      {"dst_site", line.dst_site},
                      {"carrier", or_null(line.carrier)},
                      {"from", fmt::to_string(fmt::join(line.from, " "))},
                      {"state", line.provisional ? "provisional" : "final"},
                      {"outcome", name_of(line.outcome)},
                      {"sent", line.sum.sent()},
                      {"delivered", line.sum.delivered},
                      {"lost", line.sum.lost},
                      {"unknown", line.sum.unknown},
                      {"loss_percent", or_null(line.loss_percent, figure)},
                      {"loss_low_percent", or_null(line.loss_range_percent, low)},
                      {"loss_high_percent", or_null(line.loss_range_percent, high)},
                      {"max_loss_percent", or_null(line.thresholds.max_loss_percent)},
                      {"loss_outcome", name_of(line.loss)},
                      {"worst_second", or_null(line.worst_second, [](auto worst) { return worst.time; })},
                      {"worst_second_lost", or_null(line.worst_second, [](auto worst) { return worst.lost; })},
                      {"mean_delay_ms", or_null(line.mean_delay_ms, figure)},
                      {"p99_delay_ms", or_null(line.p99_delay_ms, figure)},
                      {"p99_delay_low_ms", or_null(line.p99_delay_range_ms, low)},
                      {"p99_delay_high_ms", or_null(line.p99_delay_range_ms, high)},
                      {"delay_error_bound_ms", or_null(line.delay_error_ms, figure)},
                      {"degraded", line.degraded},
                      {"max_p99_delay_ms", or_null(line.thresholds.max_p99_delay, in_millis)},
                      {"delay_outcome", name_of(line.delay)},
                      {"active_seconds", line.active_seconds},
                      {"blind_seconds", line.blind_seconds},
                      {"coverage_percent", figure(line.coverage_percent)},
                      {"min_coverage_percent", or_null(line.thresholds.min_coverage_percent)},
                      {"other_carriers", json::value_from(line.other_carriers)},
                      {"unseen_percent", figure(100 * line.sum.unseen_share())},
                      {"availability_percent", or_null(line.availability_percent, figure)},
                      {"availability_low_percent", or_null(line.availability_range_percent, low)},
                      {"availability_high_percent", or_null(line.availability_range_percent, high)},
                      {"min_availability_percent", or_null(line.thresholds.min_availability_percent)},
                      {"availability_outcome", name_of(line.availability)},
                      {"unavailable_seconds", unless_unknown(line.time.unavailable - line.repeated.unavailable)},
                      {"suspect_seconds", line.time.suspect},
                      {"outages", unless_unknown(line.time.outages - line.repeated.outages)},
                      {"watch", or_null(line.watch)},
                      {"p99_variation_ms", or_null(line.p99_variation_ms, figure)},
                      {"p99_variation_low_ms", or_null(line.p99_variation_range_ms, low)},
                      {"p99_variation_high_ms", or_null(line.p99_variation_range_ms, high)},
                      {"max_p99_variation_ms", or_null(line.thresholds.max_p99_variation, in_millis)},
                      {"variation_outcome", name_of(line.variation)},
                      {"doubtful_sent", line.doubtful.sent()},
                      {"doubtful_lost", line.doubtful.lost}};
  if (rules == Rules::newest)
    fields.insert({{"silent_seconds", line.silent_seconds}, {"not_covered", or_null(line.gap.why())}});
  return fields;
}

std::string escape(std::string_view text) {
  std::string escaped;
  for (const char c : text) {
    const bool is_markup = std::string_view("&<>\"'").find(c) != std::string_view::npos;
    escaped += is_markup ? fmt::format("&#{};", int{c}) : std::string(1, c);
  }
  return escaped;
}

std::string utc(Second time) { return fmt::format("{:%F %T}", fmt::gmtime(time)); }

/// In place of a figure.
const char* why_none(const ReportLine& line) { return line.gap.is_uncounted ? "unknown" : "no samples"; }

/// A figure, with small print under it.
std::string cell(std::string_view figure, std::string_view detail = "") {
  return fmt::format("<td>{}<small>{}</small></td>", figure, detail);
}

std::string limit_cell(std::optional<double> limit, std::string_view unit, Outcome outcome) {
  return limit ? cell(fmt::format("{:g}{}", *limit, unit), name_of(outcome)) : cell("");
}

std::string loss_cells(const ReportLine& line) {
  const std::string limit = limit_cell(line.thresholds.max_loss_percent, "%", line.loss);
  if (!line.loss_range_percent) return cell("no samples") + limit;
  const auto [low, high] = *line.loss_range_percent;
  if (!line.loss_percent) return cell("unknown", fmt::format("{:.3g} to {:.3g}%", low, high)) + limit;
  return cell(fmt::format("{:.4g}%", *line.loss_percent),
              fmt::format("{} of {} samples{}{}{}", line.sum.lost, line.sum.lost + line.sum.delivered,
                          low == high ? "" : fmt::format("<br>{:.3g} to {:.3g}%", low, high),
                          line.doubtful.lost > 0
                              ? fmt::format("<br>{} more lost, perhaps in maintenance", line.doubtful.lost)
                              : "",
                          line.worst_second ? "<br>worst " + utc(line.worst_second->time) : "")) +
         limit;
}

std::string delay_cells(const ReportLine& line) {
  const std::string limit = limit_cell(in_millis_if_set(line.thresholds.max_p99_delay), " ms", line.delay);
  if (!line.mean_delay_ms) return cell(line.degraded ? "no clock bound" : why_none(line)) + cell("") + limit;
  const auto& range = line.p99_delay_range_ms;
  return cell(fmt::format("{:.3f} ms", *line.mean_delay_ms),
              fmt::format("&plusmn; {:.3f}{}", std::ceil(*line.delay_error_ms * 1000) / 1000,
                          line.degraded ? "<br>degraded" : "")) +
         cell(fmt::format("{:.3f} ms", *line.p99_delay_ms),
              range ? fmt::format("{:.3f} to {:.3f}", range->low, range->high) : "partly unbounded") +
         limit;
}

std::string variation_cell(const ReportLine& line) {
  const auto limit = in_millis_if_set(line.thresholds.max_p99_variation);
  return cell(line.p99_variation_ms ? fmt::format("{:.3f} ms", *line.p99_variation_ms) : "",
              limit ? fmt::format("limit {:g} ms<br>{}", *limit, name_of(line.variation)) : "");
}

/// Never rounds a share up to the whole.
std::string percent_down(double percent) { return fmt::format("{:.3f}%", std::floor(percent * 1000 + 1e-6) / 1000); }

std::string availability_cells(const ReportLine& line) {
  const auto& least = line.thresholds.min_availability_percent;
  const std::string limit = least || line.availability == Outcome::no_threshold
                                ? limit_cell(least, "%", line.availability)
                                : cell("none", name_of(line.availability));
  if (!line.availability_range_percent) return cell("no samples") + limit;
  const auto [low, high] = *line.availability_range_percent;
  std::vector<std::string> notes;
  if (low != high) notes.push_back(fmt::format("{} to {:.3f}%", percent_down(low), std::ceil(high * 1000) / 1000));
  if (line.time.outages > 0)
    notes.push_back(fmt::format("down for {} s; outages: {}", line.time.unavailable - line.repeated.unavailable,
                                line.time.outages - line.repeated.outages));
  return cell(line.availability_percent ? percent_down(*line.availability_percent) : "unknown",
              fmt::to_string(fmt::join(notes, "<br>"))) +
         limit;
}

std::string coverage_cell(const ReportLine& line) {
  const auto& least = line.thresholds.min_coverage_percent;
  const double unseen = 100 * line.sum.unseen_share();
  return cell(percent_down(line.coverage_percent),
              fmt::format("{} s with traffic{}{}{}{}{}", line.active_seconds,
                          line.silent_seconds > 0 ? fmt::format(", {} s silent", line.silent_seconds) : "",
                          line.from.size() > 1 ? fmt::format(", summed over {} taps", line.from.size()) : "",
                          unseen > 0 ? fmt::format("<br>{:.3g}% not seen at a hand-off", unseen) : "",
                          least ? fmt::format("<br>needs {:g}%", *least) : "",
                          line.gap.reasons.empty() ? "" : "<br>" + escape(line.gap.why())));
}

std::string table_row(const ReportLine& line) {
  const std::string path = line.src_site.empty() ? "Total"
                                                 : fmt::format("{} &rarr; {}<small>{}</small>", escape(line.src_site),
                                                               escape(line.dst_site), escape(line.watch));
  return fmt::format("<tr class=\"{}\"><th>{}</th><th>{}<small>{}</small></th>{}{}{}{}{}</tr>\n", name_of(line.outcome),
                     path, escape(line.carrier + crossed(line)), escape(fmt::to_string(fmt::join(line.from, ", "))),
                     loss_cells(line), delay_cells(line) + variation_cell(line), availability_cells(line),
                     coverage_cell(line),
                     cell(line.outcome == Outcome::no_threshold ? "no thresholds" : name_of(line.outcome),
                          line.provisional ? "provisional" : ""));
}

double in_minutes(Second seconds) { return std::round(static_cast<double>(seconds) / 60 * 100) / 100; }

std::string events_html(const SlaReport& report) {
  std::string text;
  if (report.total) {
    const auto lead = [](bool is_known) { return is_known ? "" : "not known, but at least "; };
    const bool has_a_range = report.has_all_outages && report.most_outage_seconds > report.outage_seconds;
    text +=
        fmt::format("<h2>Incidents</h2>\n<p>Incidents: {}{}. Minutes with an outage on any path: {}{:g}{}.</p>\n<ul>\n",
                    lead(report.has_all_incidents), report.incidents.size(), lead(report.has_all_outages),
                    in_minutes(report.outage_seconds),
                    has_a_range ? fmt::format(" to {:g}", in_minutes(report.most_outage_seconds)) : "");
    for (auto one = report.incidents.rbegin(); one != report.incidents.rend(); ++one) {
      text += fmt::format("<li>{} UTC, for {} s: {}{}</li>\n", utc(one->start), one->end - one->start,
                          escape(summary_of(*one)), one->is_provisional.value ? " (provisional)" : "");
    }
    text += "</ul>\n";
  }
  if (report.maintenance.empty()) return text;
  text += "<h2>Maintenance that is left out</h2>\n<ul>\n";
  for (const config::Maintenance& window : report.maintenance) {
    text += fmt::format("<li>{} to {} UTC, on {} at {}</li>\n", utc(window.start), utc(window.end),
                        window.carrier.empty() ? "every carrier" : escape(window.carrier),
                        window.site.empty() ? "every site" : escape(window.site));
  }
  return text + "</ul>\n";
}

constexpr std::string_view page_style = R"(
@page { size: landscape; margin: 12mm }
body { font: 13px/1.4 system-ui, sans-serif; color: #16202a; max-width: 1250px; margin: 2em auto; padding: 0 1em }
h1 { font-size: 22px; margin: 0 }
table { border-collapse: collapse; width: 100%; margin: 1.5em 0; font-variant-numeric: tabular-nums }
th, td { padding: 5px 8px; border-bottom: 1px solid #ccd3da; text-align: right; vertical-align: top }
th:nth-child(-n+2) { text-align: left }
thead th { border-bottom: 2px solid #16202a }
tr { break-inside: avoid }
small { display: block; color: #55616d; font-weight: normal }
.breached td:last-child, .warning { color: #b3261e; font-weight: bold }
.breached { background: #fdf0ef }
.inconclusive td:last-child { font-style: italic }
)";

constexpr std::string_view page_method = R"(<h2>Method</h2>
<p>The figures come from real traffic, seen at both ends of the segment. Each sample is weighed by its sampling rate.
<b>Loss</b> is the share of decided packets that did not arrive. A packet counts as lost only if the far capture was
healthy. The range runs from no unknown packet lost to all of them, widened to 95% confidence unless every packet was
sampled. A fragmented datagram counts once, and the range holds the share of IP packets too.
<b>Delay</b> is one-way. The range of its 99th percentile allows for both clocks, the histogram, sampling and
unknown packets. <b>Availability</b> is the share of the time with traffic that was outside outages. An outage loses over
three quarters of each second's packets, and at least three samples. Senders fall silent in it, so the range runs from the last
delivery before it to the first after it. Silence after a delivery is neither available nor down, and counts only in the
high end. <b>Coverage</b> is the share of packets that were decided, times the share of seconds in which the sending
probe could see and has reported. If that is too few of the seconds, the ranges allow for any loss and delay in the
others. A path that crosses several carriers, or a third site, names them all.
Time that may or may not be a maintenance window's is in the ranges alone.</p>
<p>A threshold is <b>met</b> or <b>breached</b> only if the whole range lies on one side of it. Otherwise, or if coverage
is too low to say that it was met, or some records are still awaited, the outcome is <b>inconclusive</b>. So it is if
availability has no limit, and outages may have taken more of the time than the limit on loss allows of the packets.</p>
)";

}  // namespace

json::object maintenance_json(const config::Maintenance& window) {
  return {{"start", window.start},
          {"end", window.end},
          {"carrier", or_null(window.carrier)},
          {"site", or_null(window.site)}};
}

std::string report_json(const SlaReport& report) {
  json::array lines;
  for (const ReportLine& line : report.lines) lines.emplace_back(fields_of(line, report.rules));
  json::object whole{{"start", report.start},
                     {"end", report.end},
                     {"segment", results::name_of(report.segment)},
                     {"network_version", report.network_version},
                     {"lines", std::move(lines)},
                     {"unmeasured", json::value_from(report.unmeasured)}};
  write_omissions(whole, report.unavailable);
  for (const auto& [name, value] : report.filters) whole["only_" + name] = value;
  json::array& windows = whole["maintenance"].emplace_array();
  for (const config::Maintenance& window : report.maintenance) windows.emplace_back(maintenance_json(window));
  if (!report.total) return write_json(whole);
  const auto minutes = [&](Second seconds) {
    return report.has_all_outages ? json::value(in_minutes(seconds)) : json::value();
  };
  whole.insert({{"total", fields_of(*report.total, report.rules)},
                {"shared_paths", report.shared_paths},
                {"outage_minutes", minutes(report.outage_seconds)},
                {"outage_high_minutes", minutes(report.most_outage_seconds)}});
  json::array& incidents = whole["incidents"].emplace_array();
  for (const Incident& incident : report.incidents) incidents.emplace_back(json_of(incident));
  return write_json(whole);
}

std::string report_csv(const SlaReport& report) {
  std::string text = "start,end,segment";
  for (const auto& [name, value] : fields_of({}, report.rules)) text += fmt::format(",{}", std::string_view(name));
  text += ",network_version,unmeasured,unavailable";
  std::string filters;
  for (const auto& [name, value] : report.filters) {
    text += ",only_" + name;
    filters += ',' + results::csv_cell(value);
  }
  text += '\n';
  const std::string unmeasured = fmt::to_string(fmt::join(report.unmeasured, " "));
  const std::string unavailable = results::csv_cell(fmt::to_string(fmt::join(texts_of(report.unavailable), "; ")));
  const std::string period =
      fmt::format("{},{},{}", utc(report.start), utc(report.end), results::name_of(report.segment));
  const std::string notes = fmt::format(",{},{},{}{}\n", report.network_version, unmeasured, unavailable, filters);
  // A heading alone would say that there was no traffic.
  if (report.lines.empty() && !report.total && !unavailable.empty())
    text += period + std::string(fields_of({}, report.rules).size(), ',') + notes;
  const auto add_line = [&](const ReportLine& line) {
    text += period;
    for (const auto& [name, value] : fields_of(line, report.rules)) {
      text += ',';
      if (name == "other_carriers") {
        text += results::csv_cell(crossed(line));
      } else if (!value.is_null()) {
        text += value.is_string() ? results::csv_cell(value.get_string()) : write_json(value);
      }
    }
    text += notes;
  };
  std::ranges::for_each(report.lines, add_line);
  if (report.total) add_line(*report.total);
  return text;
}

std::string report_html(const SlaReport& report) {
  const auto count = [&](Outcome outcome) { return std::ranges::count(report.lines, outcome, &ReportLine::outcome); };
  std::string page = fmt::format(
      "<!doctype html>\n<html lang=\"en\">\n<meta charset=\"utf-8\">\n<title>SLA report, {0} to {1} UTC</title>\n"
      "<style>{2}</style>\n<h1>SLA report</h1>\n<p>{0} to {1} UTC, {3} segment. "
      "Breached: {4}. Inconclusive: {5}. Met: {6}. Without thresholds: {7}.</p>\n",
      utc(report.start), utc(report.end), page_style, results::name_of(report.segment), count(Outcome::breached),
      count(Outcome::inconclusive), count(Outcome::met), count(Outcome::no_threshold));
  for (const results::Omission& gap : report.unavailable) {
    page += fmt::format("<p class=\"warning\">This report is incomplete: {}</p>\n", escape(gap.text));
  }
  for (const std::string& kind : report.unmeasured)
    page += fmt::format("<p class=\"warning\">The network carries {}, which is not measured and is in no line.</p>\n",
                        kind);
  if (report.shared_paths > 0)
    page += fmt::format("<p>Paths left out because they also cross another carrier or site: {}.</p>\n",
                        report.shared_paths);
  page +=
      "<table>\n<thead><tr><th>Path</th><th>Carrier</th><th>Loss</th><th>Limit</th><th>Mean delay</th>"
      "<th>99th percentile</th><th>Limit</th><th>Variation</th><th>Availability</th><th>Limit</th>"
      "<th>Coverage</th><th>Outcome</th></tr></thead>\n";
  std::vector<const ReportLine*> worst_first;
  worst_first.reserve(report.lines.size());
  for (const ReportLine& line : report.lines) worst_first.push_back(&line);
  std::ranges::stable_sort(worst_first, std::greater(), &ReportLine::outcome);
  for (const ReportLine* line : worst_first) page += table_row(*line);
  if (report.total) page += table_row(*report.total);
  return fmt::format("{}</table>\n{}<p><small>Sojourn {}</small></p>\n</html>\n", page,
                     events_html(report) + std::string(page_method), SOJOURN_VERSION);
}

}  // namespace sojourn::reports
