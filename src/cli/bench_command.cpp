#include <random>

#include "cli/load_options.h"
#include "demo/demo.h"
#include "io/cores.h"

namespace sojourn::cli {
namespace {

struct BenchOptions {
  demo::Load load{.scenario = "reference"};
  demo::RunSettings run;
  std::optional<size_t> readers;
};

void run(BenchOptions& options) {
  demo::RunSettings& run = options.run;
  run.scenario = or_throw(demo::fit_to_machine(options.load, io::core_count()).and_then(demo::make_scenario));
  run.readers = options.readers.value_or(std::min<size_t>(run.readers, (run.scenario.site_count() * 5 + 3) / 4));
  run.recording.scenario = options.load.scenario;
  run.recording.seed = run.seed;
  or_throw(demo::run_bench(run));
}

}  // namespace

void add_bench_command(CLI::App& app) {
  const auto options = std::make_shared<BenchOptions>();
  demo::Load& load = options->load;
  CLI::App* command = app.add_subcommand("bench", "Measure a cluster under an emulated load, and check every answer");
  command->footer(
      "On too few cores for the load, it is scaled down, unless --sites or --fraction is given.\nWith --recorded, each "
      "run has a fresh seed, unless --seed is given.");
  add_load_options(*command, load, options->run.seed);
  command->add_option("--dir", options->run.folder, "The folder for keys, data and logs (default: a temporary one)");
  add_cluster_options(*command, load);
  add_recording_options(*command, options->run.recording);
  command->add_option("--readers", options->readers, "How many readers (default: 5 for every 4 sites, up to 50)")
      ->check(CLI::Range(0, 1000));
  command->add_flag("--every-frame", load.every_frame, "Also send probes the packets that they will not keep");
  command->add_option("--flow-seconds", options->run.flow_seconds, "Check flow rows for this much of the run's end")
      ->check(CLI::Range(0, 10'000'000))
      ->capture_default_str();
  command->add_option("--kill-collector-at", load.kill_at_s, "Kill a collector and its etcd member at this second");
  command->add_option("--kill-zone-at", load.kill_zone_at_s, "Kill the whole first zone at this second");
  command->add_option("--cut-sites", load.cut_sites, "Cut this many sites off from the collectors")
      ->check(CLI::Range(size_t{0}, config::most_sites));
  command->add_option("--cut-at", load.cut_at_s, "The second at which they are cut off")->capture_default_str();
  command->add_option("--cut-for", load.cut_for_s, "For how many seconds")->capture_default_str();
  command->callback([options, command] {
    if (command->count("--recorded") > 0 && command->count("--seed") == 0) options->run.seed = std::random_device()();
    run(*options);
  });
}

}  // namespace sojourn::cli
