#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <ranges>

#include "cli/reading.h"
#include "reports/json_values.h"

namespace sojourn::cli {
namespace {

namespace json = boost::json;

std::string text_of(const json::value& value) {
  return value.is_string() ? std::string(value.get_string()) : value.is_null() ? "" : reports::write_json(value);
}

std::string table_of(const json::array& incidents) {
  constexpr std::string_view line = "{:<19}  {:>9}  {:<9}  {}\n";
  std::string text = fmt::format(line, "START (UTC)", "LASTED", "KIND", "WHAT");
  for (const json::value& incident : incidents) {
    const auto start = incident.at("start").to_number<Second>();
    const std::string lasted = fmt::format("{} s{}", incident.at("end").to_number<Second>() - start,
                                           incident.at("ongoing") == true ? "+" : "");
    const json::value* provisional = incident.as_object().if_contains("provisional");
    const bool may_change = provisional != nullptr && *provisional == true;
    text += fmt::format(line, fmt::format("{:%F %T}", fmt::gmtime(start)), lasted, text_of(incident.at("kind")),
                        text_of(incident.at("summary")) + (may_change ? " [provisional]" : ""));
    if (incident.at("flows").is_null()) continue;
    for (const json::value& hit : incident.at("flows").as_array()) {
      const auto end = [&flow = hit.at("flow")](const std::string& side) {
        return format_endpoint({text_of(flow.at(side)), flow.at(side + "_port").to_number<uint16_t>()});
      };
      text += fmt::format(line, "", "", "",
                          fmt::format("  {} > {} lost {} of {}", end("src"), end("dst"), text_of(hit.at("lost")),
                                      text_of(hit.at("sent"))));
    }
  }
  return text;
}

/// A collector of an earlier release names none.
std::string note_on_unjudged(const json::object& answer) {
  constexpr size_t most_named = 5;
  if (!answer.contains("unjudged") || answer.at("unjudged").as_array().empty()) return "";
  std::vector<std::string> names;
  for (const json::value& path : answer.at("unjudged").as_array() | std::views::take(most_named)) {
    names.push_back(fmt::format("{} > {} ({})", text_of(path.at("src_site")), text_of(path.at("dst_site")),
                                text_of(path.at("reason"))));
  }
  const size_t more = answer.at("unjudged_count").to_number<size_t>() - names.size();
  return fmt::format("Incidents may be missed on {}{}", fmt::join(names, ", "),
                     more == 0 ? "" : fmt::format(" and {} more", more));
}

std::string csv_of(const json::array& incidents) {
  constexpr std::array columns{"kind", "start",     "end",          "ongoing",        "segment",  "carrier",
                               "site", "direction", "probe",        "reason",         "src_site", "dst_site",
                               "sent", "lost",      "loss_percent", "added_delay_ms", "summary",  "provisional"};
  std::string text = fmt::format("{}\n", fmt::join(columns, ","));
  for (const json::value& incident : incidents) {
    for (const char* column : columns) {
      const json::value* cell = incident.as_object().if_contains(column);
      text += results::csv_cell(cell != nullptr ? text_of(*cell) : "") + ',';
    }
    text.back() = '\n';
  }
  return text;
}

std::string lines_of(const json::array& incidents) {
  std::string text;
  for (const json::value& incident : incidents) text += reports::write_json(incident) + '\n';
  return text;
}

}  // namespace

void add_incidents_command(CLI::App& app) {
  struct Options {
    ApiOptions api;
    ApiParameters parameters;
    results::TextFormat format = results::TextFormat::table;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("incidents", "List what happened, by default in the last day");
  add_api_options(command, options->api);
  add_window_options(command, options->parameters);
  for (const auto& [name, help] : std::initializer_list<std::pair<const char*, const char*>>{
           {"src_site", "Only those that hit packets from this site"},
           {"dst_site", "Only those that hit packets to this site"},
           {"site", "Either of those"},
           {"carrier", "Only those on this carrier alone"},
           {"segment", "egress, wan, ingress, end_to_end, leg or transit"},
           {"kind", "outage, loss, delay, moved, blind_tap or bad_clock"},
           {"flows", "How many of each one's worst flows to name [default: 5]"},
           {"unjudged", "0 does not look for paths that cannot be judged"}}) {
    pass_on(command, options->parameters, name, help);
  }
  add_format_option(command, options->format);
  command.callback([options] {
    const json::value answer = json::parse(
        Collectors(options->api, /*persist=*/false).await(target_of("/api/v1/incidents", options->parameters)));
    using enum results::TextFormat;
    const auto write = options->format == table ? table_of : options->format == csv ? csv_of : lines_of;
    write_out(write(answer.at("incidents").as_array()));
    if (const std::string note = note_on_unjudged(answer.as_object()); !note.empty()) spdlog::info("{}", note);
    const json::array& gaps = answer.at("unavailable").as_array();
    for (const json::value& gap : gaps) spdlog::warn("unavailable: {}", text_of(gap));
    if (!gaps.empty()) throw std::runtime_error("the answer is incomplete: see the warnings");
  });
}

}  // namespace sojourn::cli
