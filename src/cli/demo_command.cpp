#include "cli/load_options.h"
#include "demo/demo.h"

namespace sojourn::cli {

void add_demo_command(CLI::App& app) {
  const auto load = std::make_shared<demo::Load>(demo::Load{.scenario = "demo"});
  const auto settings = std::make_shared<demo::RunSettings>();
  CLI::App* command = app.add_subcommand("demo", "Run a cluster on an emulated network, and check its results");
  add_load_options(*command, *load, settings->seed);
  command->add_option("--dir", settings->folder, "The folder for keys, data and logs (default: a temporary one)");
  add_cluster_options(*command, *load);
  command->callback([load, settings] {
    settings->scenario = or_throw(demo::make_scenario(*load));
    or_throw(demo::run_demo(*settings));
  });
}

}  // namespace sojourn::cli
