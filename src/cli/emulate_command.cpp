#include "api/http/access.h"
#include "cli/load_options.h"
#include "cli/own_folder.h"
#include "demo/capture_files.h"
#include "demo/remote.h"
#include "io/secrets.h"

namespace sojourn::cli {
namespace {

struct Run {
  demo::Load load;
  uint64_t seed = 1;
  Second start = emulator::default_start;

  [[nodiscard]] emulator::EmulationPtr emulation() const {
    return or_throw(emulator::Emulation::create(or_throw(demo::make_scenario(load)), seed, start));
  }
};

CLI::Option* add_run_options(CLI::App& command, Run& run, const char* scenario) {
  run.load.scenario = scenario;
  add_load_options(command, run.load, run.seed);
  return command.add_option("--start", run.start, "The Unix second at which the traffic starts")
      ->check(CLI::Range(1'000'000LL, 4'000'000'000LL));
}

void add_captures(CLI::App& parent) {
  struct Options {
    Run run;
    std::filesystem::path folder;
    std::filesystem::path secrets;
  };
  const auto options = std::make_shared<Options>();
  CLI::App* command =
      parent.add_subcommand("captures", "Write a network file, a capture for each probe, and the truth");
  add_run_options(*command, options->run, "plain");
  command->add_option("--dir", options->folder, "The folder to write to")->required();
  command->add_option("--secrets", options->secrets, "Sample as this deployment does (default: as `analyze` does)");
  command->add_flag("--every-frame", options->run.load.every_frame, "Also write the packets that are not kept");
  command->callback([options] {
    const auto secret =
        options->secrets.empty() ? packet::HashSecret{} : or_throw(io::load_hash_secret(options->secrets));
    const emulator::EmulationPtr emulation = options->run.emulation();
    spare_users_network(options->folder, *or_throw(emulation->network()), "truth.csv");
    or_throw(demo::write_capture_files(emulation, secret, options->folder));
  });
}

void add_network(CLI::App& parent) {
  const auto run = std::make_shared<Run>();
  CLI::App* command = parent.add_subcommand("network", "Print the network file");
  add_run_options(*command, *run, "reference");
  command->callback([run] { fmt::print("{}", or_throw(run->emulation()->network())->text); });
}

/// Returns --recorded.
CLI::Option* add_part_options(CLI::App& command, Run& run, demo::FeedSettings& settings) {
  command.add_option("--part", settings.part, "This machine's number, from 0");
  command.add_option("--parts", settings.parts, "How many machines share the sites")->check(CLI::Range(1, 255));
  command.add_option("--secrets", settings.secrets, "The deployment's folder of certificates and keys")->required();
  command.parse_complete_callback([&] {
    if (settings.part >= settings.parts) throw std::runtime_error("--part must be below --parts");
    settings.recording.scenario = run.load.scenario;
    settings.recording.seed = run.seed;
  });
  return add_recording_options(command, settings.recording);
}

void add_record(CLI::App& parent) {
  const auto run = std::make_shared<Run>(Run{{.scenario = "reference"}});
  const auto settings = std::make_shared<demo::FeedSettings>();
  CLI::App* command = parent.add_subcommand("record", "Record some sites' reports, for `feed --recorded` to play");
  add_load_options(*command, run->load, run->seed);
  add_part_options(*command, *run, *settings)->required();
  command->callback([run, settings] { or_throw(demo::run_record(*run->emulation(), *settings)); });
}

void add_feed(CLI::App& parent) {
  const auto run = std::make_shared<Run>();
  const auto settings = std::make_shared<demo::FeedSettings>();
  CLI::App* command =
      parent.add_subcommand("feed", "Run and feed some sites' probes, for a cluster that runs elsewhere");
  add_run_options(*command, *run, "reference")->required();
  add_part_options(*command, *run, *settings);
  command->add_option("--dir", settings->folder, "The folder for the probes' data and logs")->required();
  command->add_option("--collector", settings->collectors, "NAME=HOST:PORT (repeat for each)")->required();
  command->add_flag("--every-frame", run->load.every_frame, "Also send probes the packets that they will not keep");
  command->callback([run, settings] { or_throw(demo::run_feed(run->emulation(), *settings)); });
}

void add_check(CLI::App& parent) {
  struct Options {
    Run run;
    demo::CheckSettings check;
    std::vector<std::string> urls;
    std::filesystem::path token_file;
    api::ClientSettings access;
    int64_t patience_s = 180;
  };
  const auto options = std::make_shared<Options>();
  demo::CheckSettings& check = options->check;
  CLI::App* command = parent.add_subcommand("check", "Read a cluster that is being fed, and compare it with the truth");
  add_run_options(*command, options->run, "reference")->required();
  command->add_option("--api", options->urls, "A collector's URL (repeat for each)")->required();
  command->add_option("--token-file", options->token_file, "Holds the API's token")->check(CLI::ExistingFile);
  command->add_option("--authority", options->access.authority, "The certificate that signs the API's");
  command->add_option("--secrets", check.secrets, "The deployment's secrets, which show what automatic rates kept");
  command->add_option("--readers", check.readers, "How many readers")
      ->check(CLI::Range(0, 1000))
      ->capture_default_str();
  command->add_option("--flow-seconds", check.flow_seconds, "Check flow rows for this much of the run's end")
      ->check(CLI::Range(0, 10'000'000))
      ->capture_default_str();
  command
      ->add_option("--patience", options->patience_s,
                   "Seconds to wait for the last final rows, unless readers still get more")
      ->check(CLI::Range(0, 86'400))
      ->capture_default_str();
  command->add_option("--history", check.history, "Write every path row that is read to this file, as JSON Lines");
  CLI::Option* dead = command->add_option("--dead", check.dead, "A probe that is killed (repeat for each)");
  command->add_option("--dead-from", check.dead_from_s, "The second of the run from which they owe no records")
      ->needs(dead);
  command->callback([options] {
    if (!options->token_file.empty()) options->access.token = or_throw(api::read_token(options->token_file));
    for (const std::string& url : options->urls) options->check.apis.emplace_back(options->access).url = url;
    options->check.patience = std::chrono::seconds(options->patience_s);
    or_throw(demo::run_check(options->run.emulation(), options->check));
  });
}

}  // namespace

void add_emulate_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("emulate", "Write an emulated network's captures, or play it across machines");
  command->require_subcommand(1);
  for (const auto add : {add_captures, add_network, add_record, add_feed, add_check}) add(*command);
}

}  // namespace sojourn::cli
