// The command line's changes to a scenario.
#pragma once

#include <optional>

#include "emulator/scenario.h"

namespace sojourn::demo {

/// In place of a rate, for automatic ones.
inline constexpr uint32_t automatic = UINT32_MAX;
void set_rate(emulator::Scenario& scenario, uint32_t one_in);

struct Load {
  std::string scenario;  ///< A built-in name, or a file.
  std::optional<double> seconds;
  std::optional<uint32_t> sites;   ///< Each keeps its traffic and flows. Hubs and spokes keep their proportions.
  std::optional<double> fraction;  ///< Of each site's traffic and flows.
  std::optional<uint32_t> one_in;
  bool every_frame = false;
  std::optional<uint32_t> collectors;
  std::optional<uint32_t> zones;
  std::optional<double> kill_zone_at_s;  ///< The first zone's collectors and etcd member die, for good.
  std::optional<double> kill_at_s;       ///< The first collector and its etcd member die, for good.
  uint32_t cut_sites = 0;                ///< This many, from the first, are cut off from the collectors.
  double cut_at_s = 10;
  double cut_for_s = 30;
};

/// The scenario's name says what share of its traffic is left.
[[nodiscard]] Result<emulator::Scenario> make_scenario(const Load& load);

/// Scales a load down to `cores`, unless its size was given.
[[nodiscard]] Result<Load> fit_to_machine(Load load, size_t cores);

}  // namespace sojourn::demo
