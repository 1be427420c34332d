#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <thread>

#include "api/export/ipfix_exporter.h"
#include "base/transport.h"
#include "cli/reading.h"

namespace sojourn::cli {
namespace {

/// TCP does not say when its bytes have been read, but a receiver that dies with some unread resets the connection.
constexpr Nanos time_to_read = 3s;

struct Options {
  RowOptions rows;
  std::string kind = "flow";
  api::IpfixSettings ipfix;
};

/// Rows meant for a receiver must not go to a file of that name, unnoticed.
std::string check_destination(const std::string& text) {
  if (text.find('/') != std::string::npos || !parse_endpoint(text)) return {};
  return fmt::format("write tcp://{0} or udp://{0} for a receiver, or ./{0} for a file", text);
}

std::unique_ptr<api::IpfixExporter> reconnect(const api::IpfixSettings& settings) {
  for (;;) {
    std::this_thread::sleep_for(1s);
    if (auto exporter = api::IpfixExporter::open(settings)) return std::move(*exporter);
  }
}

void run(Options& options) {
  // A sum is provisional for good if no probe ran in some of its time, so leaving it out must not pass unnoticed.
  const bool has_sums = options.rows.parameters.contains("step") && options.rows.parameters["step"] != "1";
  if (!options.rows.follow && !has_sums) options.rows.parameters["state"] = "final";
  size_t left_out = 0;
  const bool reconnects = options.rows.follow && options.ipfix.destination.starts_with("tcp://");
  // Opened at the first answer, so that a mistaken request does not empty the file.
  std::unique_ptr<api::IpfixExporter> exporter;
  bool is_half_closed = false;  // The receiver only shut its own side, and reads on.
  const auto take = [&](std::span<const results::Row> rows) {
    std::vector<results::Row> final;
    if (has_sums) {
      std::ranges::copy_if(rows, std::back_inserter(final),
                           [](const auto& row) { return row.state == results::State::final; });
      left_out += std::exchange(rows, final).size() - final.size();
    }
    if (!exporter) exporter = or_throw(api::IpfixExporter::open(options.ipfix));
    for (;;) {
      const bool had_read_all = !is_half_closed && exporter->is_closed_by_receiver();
      const Result<> sent = exporter->send(rows);
      if (!reconnects) or_throw(sent);
      is_half_closed = sent && (is_half_closed || (had_read_all && !rows.empty()));
      if (sent) return true;
      spdlog::warn("{}; waiting for the receiver", sent.error().message);
      exporter = reconnect(options.ipfix);
      if (!had_read_all) return false;
    }
  };
  read_rows(options.rows, options.kind == "flow" ? results::RowKind::flow : results::RowKind::path,
            {take, reconnects ? time_to_read : 0s});
  if (left_out > 0)
    spdlog::warn("{} sums are left out, since some of their seconds are not final; use a smaller --step or period",
                 left_out);
}

}  // namespace

void add_export_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("export", "Send final rows as IPFIX");
  command.add_option("--to", options->ipfix.destination, "tcp://HOST:PORT, udp://HOST:PORT, a file, or -")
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
  add_row_options(command, options->rows);
  add_flow_filters(command, options->rows.parameters);
  command.callback([options] {
    options->ipfix.append = !options->rows.cursor_file.empty();
    run(*options);
  });
}

}  // namespace sojourn::cli
