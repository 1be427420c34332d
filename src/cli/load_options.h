// The options that `demo`, `bench` and `emulate` share.
#pragma once

#include <CLI/CLI.hpp>

#include "config/network.h"
#include "demo/load.h"
#include "demo/players/recordings.h"

namespace sojourn::cli {

inline CLI::Validator rate_or_auto() {
  return CLI::Transformer(std::map<std::string, uint32_t>{{"auto", demo::automatic}}).description("");
}

inline void add_load_options(CLI::App& command, demo::Load& load, uint64_t& seed) {
  command.add_option("--scenario", load.scenario, "A built-in scenario's name, or a scenario file")
      ->capture_default_str();
  command.add_option("--seed", seed, "Decides the network and every packet")->capture_default_str();
  command.add_option("--duration", load.seconds, "Seconds of traffic")->check(CLI::Range(1.0, 1e7));
  command.add_option("--sites", load.sites, "How many sites")->check(CLI::Range(size_t{2}, config::most_sites));
  command.add_option("--fraction", load.fraction, "Scales each site's traffic")->check(CLI::Range(1e-4, 100.0));
  command.add_option("--one-in", load.one_in, "The sampling rate, or auto")->transform(rate_or_auto());
}

/// For the commands that start probes. Returns --recorded.
inline CLI::Option* add_recording_options(CLI::App& command, demo::RecordingSettings& recording) {
  CLI::Option* recorded =
      command.add_option("--recorded", recording.folder, "Most probes play recorded reports, which this folder keeps");
  command.add_option("--real", recording.real, "These probes are real ones even so (a pattern; repeat for each)")
      ->needs(recorded);
  return recorded;
}

/// For the commands that start a cluster of their own.
inline void add_cluster_options(CLI::App& command, demo::Load& load) {
  command.add_option("--collectors", load.collectors, "How many collectors (default: the scenario's, or 3)")
      ->check(CLI::Range(1, 48));
  command.add_option("--zones", load.zones, "Deal the collectors out over this many zones")->check(CLI::Range(0, 48));
}

}  // namespace sojourn::cli
