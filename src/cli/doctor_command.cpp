#include <CLI/CLI.hpp>

#include "cli/named_cluster.h"
#include "probe/doctor/doctor.h"

namespace sojourn::cli {
namespace {

struct DoctorOptions {
  probe::Examination examination;
  std::string config;
  std::vector<std::string> collectors;
};

void run(DoctorOptions& options) {
  probe::Examination& examination = options.examination;
  if (!options.config.empty()) examination.network = or_throw(config::load_network(options.config));
  examination.collectors = collectors_in(options.collectors, examination.network);
  int failures = 0;
  probe::examine(examination, [&](const probe::Finding& finding) {
    constexpr std::array labels{"ok", "warn", "FAIL"};
    fmt::print("{:<5} {:<10} {}\n", labels.at(static_cast<size_t>(finding.grade)), finding.topic, finding.text);
    if (!finding.fix.empty()) fmt::print("{:<5} {:<10} {}\n", "", "fix:", finding.fix);
    std::fflush(stdout);
    failures += finding.grade == probe::Grade::failure ? 1 : 0;
  });
  if (failures > 0) throw std::runtime_error(fmt::format("{} of the checks failed", failures));
}

}  // namespace

void add_doctor_command(CLI::App& app) {
  const auto options = std::make_shared<DoctorOptions>();
  probe::Examination& examination = options->examination;
  CLI::App* command = app.add_subcommand("doctor", "Check a probe's tap, clock and collectors, and print the fixes");
  CLI::Option* interface = command
                               ->add_option("--interface", examination.tap.interfaces,
                                            "Check capture on this network interface; repeat it if the tap has several")
                               ->allow_extra_args(false);
  command->add_flag("--no-xdp", examination.tap.avoids_xdp, "Capture by AF_PACKET, as a probe with this option does")
      ->needs(interface);
  CLI::Option* config =
      command->add_option("--config", options->config, "The network file: check the clock and prefixes");
  config->needs(command->add_option("--name", examination.name, "The probe's name in the network file")->needs(config));
  CLI::Option* secrets =
      command->add_option("--secrets", examination.secrets, "The folder of certificates: check the collectors")
          ->needs(config);
  command->add_option("--collector", options->collectors, "NAME=HOST:PORT, for each; default: the network file's")
      ->needs(secrets);
  command->require_option();
  command->callback([options] { run(*options); });
}

}  // namespace sojourn::cli
