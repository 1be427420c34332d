#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/json.hpp>
#include <thread>

#include "api/export/ipfix_exporter.h"
#include "api/export/redial.h"
#include "api/export/saved_group_counts.h"
#include "base/transport.h"
#include "cli/reading.h"
#include "reports/source.h"

namespace sojourn::cli {
namespace {

/// TCP does not say when its bytes have been read, but a receiver that dies with some unread resets the connection.
constexpr Nanos time_to_read = 3s;

struct ExportOptions {
  RowOptions rows;
  std::string kind = "flow";
  api::IpfixSettings ipfix;
  int64_t template_seconds = ipfix.template_interval / 1s;
  int64_t retry_seconds = api::Redial::usual_interval / 1s;
};

/// Rows meant for a receiver must not go to a file of that name, nor IPFIX to a file that is named for another format.
std::string check_destination(const std::string& text) {
  if (text.starts_with("tcp://") || text.starts_with("udp://")) return {};
  if (const size_t scheme = text.find("://"); scheme != std::string::npos)
    return fmt::format("cannot send to {}://; use tcp://HOST:PORT, udp://HOST:PORT or a file", text.substr(0, scheme));
  if (text.find('/') == std::string::npos && parse_endpoint(text))
    return fmt::format("write tcp://{0} or udp://{0} for a receiver, or ./{0} for a file", text);
  const std::string extension = boost::to_lower_copy(std::filesystem::path(text).extension().string());
  // A date or a serial number names no format.
  if (extension == ".ipfix" || extension.find_first_not_of(".0123456789-_") == std::string::npos) return {};
  return fmt::format(
      "export writes only IPFIX, not {}; name the file *.ipfix, or use `--to -`. For CSV or JSON, use `sojourn flows "
      "--format`",
      extension);
}

/// As api::GroupSums::ReadParts.
bool read_group_parts(const RowOptions& rows, SlotRange time, Second unit, std::string_view groups,
                      const api::GroupSums::Visit& visit) {
  constexpr size_t page_rows = 10'000;
  ApiParameters parameters = rows.parameters;
  parameters.erase("last");
  parameters.try_emplace("dst", groups);
  parameters["state"] = "final";
  for (const auto& [name, value] : {std::pair("start", time.begin), {"end", time.end}, {"step", unit}})
    parameters[name] = std::to_string(value);
  for (Collectors collectors(rows.api, false);;) {
    const api::Page page = collectors.get_page(target_of("/api/v1/flows", parameters), page_rows, false);
    using enum results::Omission::Kind;
    if (has_any(page.unavailable, {expired, unreadable, lacking, unreachable, unfinished, busy})) return false;
    std::ranges::for_each(page.rows, visit);
    if (!page.next) return true;
    parameters["cursor"] = *page.next;
  }
}

std::unique_ptr<api::IpfixExporter> reconnect(const api::IpfixSettings& settings, api::Redial& redial, Error why) {
  for (Nanos wait = redial.after_break(std::chrono::steady_clock::now().time_since_epoch());;
       wait = redial.after_failure()) {
    spdlog::warn("{}; trying again in {} s", why.message, wait / 1s);
    std::this_thread::sleep_for(wait);
    auto exporter = api::IpfixExporter::open(settings);
    if (exporter) return std::move(*exporter);
    why = exporter.error();
  }
}

/// A receiver adds up a flow's records and knows no segments, so it would count a packet once for each.
void choose_segment(ExportOptions& options) {
  ApiParameters& parameters = options.rows.parameters;
  const auto chosen = parameters.try_emplace("segment", options.kind == "flow" ? "end_to_end" : "all").first;
  if (chosen->second == "all") parameters.erase(chosen);
}

/// How far the cluster has come, on all of its paths.
struct Progress {
  Second now = 0;
  Second oldest_unfinished = INT64_MAX;

  /// Whether a second before `end` may yet get rows, of which an answer would show no sign.
  [[nodiscard]] bool may_hide_rows_before(double end) const {
    return static_cast<double>(std::max(oldest_unfinished, now - reports::youngest_seconds)) < end;
  }
};

Progress ask_for_progress(const ApiOptions& api) {
  const boost::json::value status = boost::json::parse(Collectors(api, false).get(api::Target("/api/v1/status")));
  Progress progress{static_cast<Second>(status.at("time").to_number<double>())};
  if (const boost::json::value& oldest = status.at("oldest_unfinished"); !oldest.is_null())
    progress.oldest_unfinished = oldest.to_number<Second>();
  return progress;
}

void run(ExportOptions& options) {
  // This comes first, so that the rows have all that it calls finished.
  const Progress progress = options.rows.follow ? Progress() : ask_for_progress(options.rows.api);
  // Provisional rows are fetched too, or a late probe's paths would pass for idle.
  size_t left_out = 0;
  bool some_are_awaited = false;
  constexpr std::string_view tcp = "tcp://";
  const std::string& destination = options.ipfix.destination;
  const bool reconnects =
      options.rows.follow && destination.starts_with(tcp) && parse_endpoint(destination.substr(tcp.size()));
  // Opened at the first answer, so that a mistaken request does not empty the file.
  std::unique_ptr<api::IpfixExporter> exporter;
  api::Redial redial(options.retry_seconds * 1s);
  bool is_half_closed = false;  // The receiver only shut its own side, and reads on.
  std::optional<api::SavedGroupCounts> saved_counts;
  if (!options.rows.cursor_file.empty())
    saved_counts.emplace(or_throw(api::SavedGroupCounts::open(options.rows.cursor_file, *options.ipfix.group_counts)));
  const auto take = [&](std::span<const results::Row> rows) {
    std::vector<results::Row> final;
    for (const results::Row& row : options.rows.follow ? rows.first(0) : rows) {
      if (row.state == results::State::final) {
        final.push_back(row);
      } else {
        ++left_out;
        // A sum is provisional for good if no probe ran in some of its time.
        some_are_awaited |= row.seconds == 1 || row.pending > 0 || !row.waiting_for.empty() ||
                            progress.oldest_unfinished < row.time + row.seconds;
      }
    }
    if (!options.rows.follow) rows = final;
    if (!exporter) {
      auto opened = api::IpfixExporter::open(options.ipfix);
      exporter = opened || !reconnects ? or_throw(std::move(opened)) : reconnect(options.ipfix, redial, opened.error());
    }
    for (;;) {
      const bool had_read_all = !is_half_closed && exporter->is_closed_by_receiver();
      const Result<> sent = exporter->send(rows);
      if (!reconnects) or_throw(sent);
      if (saved_counts) or_throw(saved_counts->save());
      is_half_closed = sent && (is_half_closed || (had_read_all && !rows.empty()));
      if (sent) return true;
      exporter = reconnect(options.ipfix, redial, sent.error());
      if (!had_read_all) return false;
    }
  };
  read_rows(options.rows, options.kind == "flow" ? results::RowKind::flow : results::RowKind::path,
            {take, reconnects ? time_to_read : 0s, [&] { return reconnects ? exporter->silent_for() : Nanos(); }});
  if (options.ipfix.group_sums->has_lacked_seconds())
    spdlog::warn("some multicast seconds could not be read, so a group whose receivers changed may be counted short");
  // A window up to the present always has some.
  if (some_are_awaited && options.rows.parameters.contains("end"))
    throw std::runtime_error(fmt::format(
        "{} rows are left out, since they are not final yet; `sojourn status` says what they wait for", left_out));
  if (const auto end = options.rows.parameters.find("end");
      end != options.rows.parameters.end() && progress.may_hide_rows_before(std::stod(end->second)))
    throw std::runtime_error("the period's last seconds are not final yet; try again a few seconds after its end");
  if (some_are_awaited) return spdlog::warn("{} rows are left out, since they are not final yet", left_out);
  if (left_out > 0)
    spdlog::warn("{} sums are left out, since some of their seconds are not final; use a smaller --step or period",
                 left_out);
}

}  // namespace

void add_export_command(CLI::App& app) {
  const auto options = std::make_shared<ExportOptions>();
  CLI::App& command = *app.add_subcommand("export", "Send final rows as IPFIX");
  command.add_option("--to", options->ipfix.destination, "tcp://HOST:PORT, udp://HOST:PORT, FILE.ipfix, or -")
      ->required()
      ->check(check_destination);
  command.add_option("--rows", options->kind, "The kind of rows")
      ->check(CLI::IsMember({"flow", "path"}))
      ->capture_default_str();
  command.add_option("--enterprise", options->ipfix.enterprise, "The enterprise number for Sojourn's own elements")
      ->check(CLI::Range(1U, UINT32_MAX).description(""))
      ->capture_default_str();
  command.add_option("--observation-domain", options->ipfix.observation_domain, "The ID in each message")
      ->capture_default_str();
  command
      .add_option("--retry-interval", options->retry_seconds,
                  "Seconds between tries to reach a TCP receiver that has gone")
      ->check(CLI::Range(1, 86400).description(""))
      ->capture_default_str();
  command.add_option("--template-interval", options->template_seconds, "Seconds between the templates over UDP")
      ->check(CLI::Range(1, 86400).description(""))
      ->capture_default_str();
  command.add_option("--udp-size", options->ipfix.udp_message_bytes, "The most bytes of IPFIX in a datagram")
      ->check(CLI::Range(api::least_udp_message_bytes, api::most_udp_message_bytes))
      ->capture_default_str();
  add_row_options(command, options->rows);
  add_flow_filters(command, options->rows.parameters);
  command.get_option("--segment")
      ->description("egress, wan, ingress, end_to_end or all. For flows the default is end_to_end.");
  command.callback([options] {
    options->ipfix.append = !options->rows.cursor_file.empty();
    options->ipfix.template_interval = options->template_seconds * 1s;
    choose_segment(*options);
    options->ipfix.group_sums =
        std::make_shared<api::GroupSums>(std::bind_front(read_group_parts, std::cref(options->rows)));
    run(*options);
  });
}

}  // namespace sojourn::cli
