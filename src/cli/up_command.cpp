#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "cli/own_folder.h"
#include "launch/local_cluster.h"
#include "probe/uplink/budget.h"

namespace sojourn::cli {
namespace {

struct UpOptions {
  std::filesystem::path config;
  std::filesystem::path dir;
  std::optional<int> collectors;
  std::optional<int> zones;
};

void run(const UpOptions& options) {
  // Blocked from the start, so that a signal during start-up still ends in an orderly stop.
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  for (const int number : {SIGINT, SIGTERM}) sigaddset(&stop_signals, number);
  pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);

  const config::NetworkPtr network = or_throw(config::load_network(options.config));
  or_throw(probe::check_budgets(*network));
  spare_users_network(options.dir, *network, "ports");
  bool stopped = false;
  const auto must_stop = [&] {
    const timespec at_once{};
    return stopped = stopped || sigtimedwait(&stop_signals, nullptr, &at_once) > 0;
  };
  auto started = launch::LocalCluster::start(options.config, options.dir, options.collectors, must_stop, options.zones);
  if (stopped) return;
  const auto cluster = or_throw(std::move(started));
  or_throw(cluster->publish());
  for (const launch::Process& collector : cluster->collectors())
    fmt::print("{} serves {}\n", collector.name, collector.api);
  fmt::print("Ready. {} has the command for each probe. Ctrl-C stops the cluster.\n",
             (options.dir / "cluster.json").string());
  std::fflush(stdout);
  for (const timespec pause{.tv_nsec = 200'000'000}; !stopped && sigtimedwait(&stop_signals, nullptr, &pause) < 0;) {
    if (const Result<> listed = cluster->restart_those_that_ask(); !listed) spdlog::warn(listed.error().message);
    if (const Result<> heeded = cluster->heed_late_witnesses(); !heeded) spdlog::warn(heeded.error().message);
  }
}

}  // namespace

void add_up_command(CLI::App& app) {
  const auto options = std::make_shared<UpOptions>();
  CLI::App* command = app.add_subcommand("up", "Run etcd and the collectors on this machine, until stopped");
  command->add_option("--config", options->config, "The network file")->required();
  command->add_option("--dir", options->dir, "The folder for keys, data and logs; a used one is resumed")->required();
  command->add_option("--collectors", options->collectors, "How many collectors (default: as before, or 3)")
      ->check(CLI::Range(1, 48));
  command
      ->add_option("--zones", options->zones,
                   "Deal the collectors and etcd members out over this many zones (default: as before, or none)")
      ->check(CLI::Range(1, 48));
  command->callback([options] { run(*options); });
}

}  // namespace sojourn::cli
