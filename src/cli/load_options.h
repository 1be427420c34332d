// The options that `demo`, `bench` and `emulate` share.
#pragma once

#include <CLI/CLI.hpp>

#include "demo/load.h"

namespace sojourn::cli {

inline void add_load_options(CLI::App& command, demo::Load& load, uint64_t& seed) {
  command.add_option("--scenario", load.scenario, "A built-in scenario's name, or a scenario file")
      ->capture_default_str();
  command.add_option("--seed", seed, "Decides the network and every packet")->capture_default_str();
  command.add_option("--duration", load.seconds, "Seconds of traffic")->check(CLI::Range(1.0, 1e7));
  command.add_option("--sites", load.sites, "How many sites")->check(CLI::Range(2, 255));
  command.add_option("--fraction", load.fraction, "Scales each site's traffic")->check(CLI::Range(1e-4, 100.0));
  command.add_option("--one-in", load.one_in, "The sampling rate");
}

}  // namespace sojourn::cli
