#include "demo/load.h"

#include <fmt/format.h>

#include "emulator/emulation.h"

namespace sojourn::demo {
namespace {

constexpr double full_cores = 32;
constexpr uint32_t fewest_sites = 4;

}  // namespace

Result<emulator::Scenario> make_scenario(const Load& load) {
  Result<emulator::Scenario> scenario = emulator::load_scenario(load.scenario);
  SOJOURN_TRY(scenario);
  const uint32_t sites = load.sites.value_or(scenario->sites.count);
  const double share = load.fraction.value_or(1) * sites / std::max(scenario->sites.count, 1U);
  if (share != 1) scenario->name = fmt::format("{:.3g}% of {}", 100 * share, scenario->name);
  scenario->sites.count = sites;
  scenario->seconds = load.seconds.value_or(scenario->seconds);
  scenario->one_in = load.one_in.value_or(scenario->one_in);
  emulator::Traffic& traffic = scenario->traffic;
  traffic.packets_per_second *= load.fraction.value_or(1);
  traffic.flows = static_cast<uint32_t>(traffic.flows * share);
  traffic.every_frame = traffic.every_frame || load.every_frame;

  if (load.kill_at_s) scenario->kill.push_back({{.from_s = *load.kill_at_s}});
  if (load.cut_sites > 0) {
    if (load.cut_at_s + load.cut_for_s >= scenario->seconds)
      return fail("the cut must end before the run does: raise --duration");
    std::vector<std::string> names;
    names.reserve(load.cut_sites);
    for (size_t site = 0; site < load.cut_sites; ++site) names.push_back(emulator::site_name(site));
    scenario->cut.push_back({{.from_s = load.cut_at_s, .until_s = load.cut_at_s + load.cut_for_s},
                             fmt::format("@({})-*", fmt::join(names, "|"))});
  }
  return scenario;
}

Result<Load> fit_to_machine(Load load, size_t cores) {
  const double share = static_cast<double>(cores) / full_cores;
  if (share >= 1 || load.sites || load.fraction) return load;
  const Result<emulator::Scenario> scenario = emulator::load_scenario(load.scenario);
  SOJOURN_TRY(scenario);
  const uint32_t all = scenario->sites.count;
  load.sites = std::min(all, std::max(fewest_sites, static_cast<uint32_t>(all * share)));
  load.fraction = std::min(1.0, share * all / *load.sites);
  return load;
}

}  // namespace sojourn::demo
