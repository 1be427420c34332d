#include <CLI/CLI.hpp>

#include "cli/reading.h"

namespace sojourn::cli {

void add_report_command(CLI::App& app) {
  struct Options {
    ApiOptions api;
    ApiParameters parameters{{"format", "csv"}};
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("report", "Print each path's and carrier's results against its thresholds");
  add_api_options(command, options->api);
  add_window_options(command, options->parameters);
  add_path_filters(command, options->parameters);
  pass_on(command, options->parameters, "carrier", "That carrier's lines alone, with totals and incidents");
  pass_on(command, options->parameters, "network_version",
          "Make it as when this version of the network file was the newest");
  command.add_option("--format", options->parameters["format"], "The default is csv; html is a page to print")
      ->check(CLI::IsMember({"csv", "html", "json"}));
  command.callback([options] {
    Collectors collectors(options->api, /*persist=*/false);
    write_out(collectors.await(target_of("/api/v1/report", options->parameters)));
    if (collectors.has_fallen_short())
      throw std::runtime_error("the report is incomplete: some results were out of reach");
  });
}

}  // namespace sojourn::cli
