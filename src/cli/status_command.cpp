#include <fmt/chrono.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <boost/json.hpp>
#include <thread>

#include "cli/reading.h"
#include "reports/json_values.h"

namespace sojourn::cli {
namespace {

namespace json = boost::json;

struct StatusOptions {
  ApiOptions api;
  results::TextFormat format = results::TextFormat::table;
  bool follow = false;
};

struct Column {
  const char* heading;
  const char* pointer;  ///< Into an item of the status.
  double unit = 0;      ///< A table shows the value in this unit, unless it is 0.
};

constexpr double mebi = 1 << 20;

constexpr std::array<Column, 11> collector_columns{{{"COLLECTOR", "/name"},
                                                    {"ADDRESS", "/address"},
                                                    {"REACHABLE", "/reachable"},
                                                    {"READY", "/ready"},
                                                    {"ETCD", "/reaches_etcd"},
                                                    {"SHARDS", "/shards_held"},
                                                    {"CATCHING UP", "/shards_catching_up"},
                                                    {"RESULTS MiB", "/result_bytes", mebi},
                                                    {"FREE MiB", "/free_bytes", mebi},
                                                    {"VERSION", "/version"},
                                                    {"ZONE", "/zone"}}};

constexpr std::array<Column, 3> etcd_columns{{{"ETCD MEMBER", "/name"}, {"ADDRESS", "/address"}, {"FAULT", "/fault"}}};

constexpr std::array<Column, 11> probe_columns{{{"PROBE", "/name"},
                                                {"SITE", "/site"},
                                                {"STATE", "/state"},
                                                {"SILENT s", "/silent_seconds", 1},
                                                {"CLOCK +/- us", "/clock/error_us", 1},
                                                {"SPOOL MiB", "/spool/bytes", mebi},
                                                {"UNACKED", "/spool/unacknowledged_batches"},
                                                {"Mb/s", "/reports/bits_per_second", 1e6},
                                                {"BUDGET Mb/s", "/reports/budget_bits_per_second", 1e6},
                                                {"CAPTURE", "/unhealthy"},
                                                {"CLOCK PROBLEM", "/clock/problem"}}};

std::string cell_text(const json::value& value, double unit = 0) {
  if (value.is_null()) return "-";
  if (value.is_bool()) return value.get_bool() ? "yes" : "no";
  if (value.is_string()) return std::string(value.get_string());
  return unit == 0 ? reports::write_json(value) : fmt::format("{:.1f}", value.to_number<double>() / unit);
}

std::string utc(const json::value& time) {
  return time.is_null() ? "none" : fmt::format("{:%F %T} UTC", fmt::gmtime(time.to_number<Second>()));
}

std::string table_of(const json::value& items, std::span<const Column> columns) {
  std::vector<std::string> lines(items.as_array().size() + 1);
  for (const Column& column : columns) {
    std::vector<std::string> cells{column.heading};
    for (const json::value& item : items.as_array())
      cells.push_back(cell_text(item.at_pointer(column.pointer), column.unit));
    const size_t width = &column == &columns.back() ? 0 : std::ranges::max(cells, {}, &std::string::size).size() + 2;
    for (size_t i = 0; i < lines.size(); ++i) lines[i] += fmt::format("{:<{}}", cells[i], width);
  }
  return fmt::format("{}\n\n", fmt::join(lines, "\n"));
}

/// Nothing unless an upgrade is under way.
std::string upgrade_lines(const json::value& level) {
  std::string lagging;
  for (const std::string kind : {"collectors", "probes"}) {
    const auto names = json::value_to<std::vector<std::string>>(level.at("lagging_" + kind));
    if (!names.empty()) lagging += fmt::format("Lagging {}: {}\n", kind, fmt::join(names, ", "));
  }
  const json::value& next = level.at("next");
  if (next.is_null() && lagging.empty()) return {};
  const std::string outlook = next.is_null() ? "some probes lack it"
                              : lagging.empty()
                                  ? fmt::format("all have level {}; run `sojourn raise-level`", cell_text(next))
                                  : fmt::format("not all are known to have level {}", cell_text(next));
  return fmt::format("Upgrade: level {} is in force, and {}\n{}", cell_text(level.at("in_force")), outlook, lagging);
}

/// What most needs reading comes last, where a terminal leaves it in sight.
std::string status_table(const json::value& status) {
  std::string text =
      table_of(status.at("probes"), probe_columns) + table_of(status.at("collectors"), collector_columns);
  if (const json::value* margin = status.as_object().if_contains("margin")) {
    text += table_of(status.at("etcd_members"), etcd_columns);
    text += fmt::format("Failures to spare: collectors {}, etcd members {}\n", cell_text(margin->at("collectors")),
                        cell_text(margin->at("etcd_members")));
  }
  if (const json::value* level = status.as_object().if_contains("level")) text += upgrade_lines(*level);
  for (const json::value& path : status.at("degraded").as_array()) {
    text += fmt::format("Degraded: {} > {}: {}\n", cell_text(path.at("src_site")), cell_text(path.at("dst_site")),
                        cell_text(path.at("blame")));
  }
  for (const json::value& holdup : status.at("holdups").as_array()) {
    const auto probes = json::value_to<std::vector<std::string>>(holdup.at("waiting_for"));
    text += fmt::format("Not final: {} and {}, since {}: {}{}\n", cell_text(holdup.at("site")),
                        cell_text(holdup.at("other_site")), utc(holdup.at("since")), cell_text(holdup.at("why")),
                        probes.empty() ? "" : fmt::format(" ({})", fmt::join(probes, ", ")));
  }
  for (const auto& [field, heading] : {std::pair("unlisted_degraded", "Degraded"), {"unlisted_holdups", "Not final"}}) {
    if (const json::value* more = status.as_object().if_contains(field); more != nullptr && *more != 0)
      text += fmt::format("{}: {} more\n", heading, json::serialize(*more));
  }
  for (const json::value& probe : status.at("probes").as_array()) {
    const json::value* warnings = probe.as_object().if_contains("warnings");
    for (const json::value& warning : warnings != nullptr ? warnings->as_array() : json::array())
      text += fmt::format("Warning: {}: {}\n", cell_text(probe.at("name")), cell_text(warning));
  }
  for (const json::value& problem : status.at("problems").as_array()) text += "Problem: " + cell_text(problem) + '\n';
  return text +
         fmt::format("Newest final second: {}. Oldest unfinished: {}. Network file version {}. Answered by {}.\n",
                     utc(status.at("newest_final")), utc(status.at("oldest_unfinished")),
                     cell_text(status.at("network_version")), cell_text(status.at("answered_by")));
}

std::string csv_heading() {
  std::string text = "time";
  for (const Column& column : probe_columns) text += fmt::format(",{}", column.pointer + 1);
  std::ranges::replace(text, '/', '_');
  return text + '\n';
}

std::string probes_csv(const json::value& status) {
  std::string text;
  for (const json::value& probe : status.at("probes").as_array()) {
    text += cell_text(status.at("time"));
    for (const Column& column : probe_columns) {
      const json::value& value = probe.at_pointer(column.pointer);
      text += ',' + (value.is_null() ? "" : results::csv_cell(cell_text(value)));
    }
    text += '\n';
  }
  return text;
}

void run(const StatusOptions& options) {
  using enum results::TextFormat;
  Collectors collectors(options.api, options.follow);
  std::string heading = options.format == csv ? csv_heading() : "";
  while (true) {
    const std::string body = collectors.get(api::Target("/api/v1/status"));
    const json::value status = json::parse(body);
    write_out(std::exchange(heading, "") + (options.format == jsonl ? body + '\n'
                                            : options.format == csv ? probes_csv(status)
                                                                    : status_table(status)));
    if (!options.follow) return;
    if (options.format == table) heading = "\n";
    std::this_thread::sleep_for(2s);
  }
}

}  // namespace

void add_status_command(CLI::App& app) {
  const auto options = std::make_shared<StatusOptions>();
  CLI::App& command = *app.add_subcommand("status", "Show probes, collectors, and why anything is not final");
  add_api_options(command, options->api);
  add_format_option(command, options->format);
  command.add_flag("-f,--follow", options->follow, "Show it again every 2 seconds");
  command.callback([options] { run(*options); });
}

}  // namespace sojourn::cli
