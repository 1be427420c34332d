#include <CLI/CLI.hpp>

#include "cli/load_options.h"
#include "demo/trial.h"
#include "io/cores.h"

namespace sojourn::cli {
namespace {

struct ScenariosOptions {
  std::vector<std::string> names;
  bool list = false;
  std::optional<double> link_mbps;
  demo::TrialTable table{.threads = io::core_count()};
};

void run(ScenariosOptions& options) {
  if (options.names.empty()) {
    for (const emulator::BuiltInScenario& scenario : emulator::built_in_scenarios()) {
      if (options.list || scenario.group == "cases") options.names.emplace_back(scenario.name);
    }
  }
  for (const std::string& name : options.names)
    options.table.scenarios.push_back(or_throw(emulator::load_scenario(name)));
  for (emulator::Scenario& scenario : options.table.scenarios)
    scenario.sites.link_mbps = options.link_mbps.value_or(scenario.sites.link_mbps);
  if (!options.list) return or_throw(demo::run_trials(options.table));
  for (const emulator::Scenario& scenario : options.table.scenarios)
    fmt::print("{:<24} {}\n", scenario.name, scenario.about);
}

}  // namespace

void add_scenarios_command(CLI::App& app) {
  const auto options = std::make_shared<ScenariosOptions>();
  demo::TrialTable& table = options->table;
  CLI::App* command = app.add_subcommand("scenarios", "Score the matcher on emulated hostile traffic and bad clocks");
  command->add_option("scenario", options->names, "Built-in names or scenario files (default: every built-in case)");
  command->add_flag("--list", options->list, "Only say what each scenario is");
  command->add_option("--seeds", table.seeds, "How many seeds")->check(CLI::Range(1, 100'000))->capture_default_str();
  command->add_option("--seed", table.first_seed, "The first seed")->capture_default_str();
  command
      ->add_option("--one-in", table.sampling, "A sampling rate, auto, or 0 for the scenario's own (repeat for more)")
      ->transform(rate_or_auto())
      ->allow_extra_args(false)
      ->capture_default_str();
  command->add_option("--link-mbps", options->link_mbps, "Each site's link, which sets the budget of automatic rates")
      ->check(CLI::Range(1.0, 1e6));
  command->add_option("--threads", table.threads, "How many runs at once")->check(CLI::Range(1, 1024));
  command->add_option("--examples", table.examples, "How many wrong answers to show under each line")
      ->check(CLI::Range(1, 1000))
      ->capture_default_str();
  command->add_flag("--only-failures", table.only_failures, "Leave out the lines that pass");
  command->add_flag_callback(
      "--strict-seconds", [&table] { table.guesses = demo::Guesses::within_tolerance; },
      "Hold guessed seconds to the scenario's tolerance, and not to the error that their rows state");
  command->callback([options] { run(*options); });
}

}  // namespace sojourn::cli
