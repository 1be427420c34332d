#include "demo/load.h"

#include <fmt/format.h>

#include "emulator/emulation.h"

namespace sojourn::demo {
namespace {

constexpr uint32_t fewest_sites = 4;

/// Every group grows or shrinks alike, but two sites of the mesh stay.
void resize(emulator::Scenario& scenario, uint32_t sites) {
  size_t old_left = scenario.site_count();
  const auto take_share = [&](emulator::SiteGroup& group, uint32_t least) {
    const double share = old_left == 0 ? 1 : group.count / static_cast<double>(old_left);
    old_left -= group.count;
    group.count = std::min(sites, std::max(least, static_cast<uint32_t>(std::lround(share * sites))));
    sites -= group.count;
  };
  take_share(scenario.sites, 2);
  for (emulator::Spokes& spokes : scenario.spokes) take_share(spokes, 0);
}

}  // namespace

void set_rate(emulator::Scenario& scenario, uint32_t one_in) {
  scenario.is_auto = one_in == automatic;
  scenario.one_in = scenario.is_auto ? 1 : one_in;
}

Result<emulator::Scenario> make_scenario(const Load& load) {
  Result<emulator::Scenario> scenario = emulator::load_scenario(load.scenario);
  SOJOURN_TRY(scenario);
  const double full_weight = std::max(scenario->total_weight(), 1.0);
  if (load.sites) resize(*scenario, *load.sites);
  const double share = load.fraction.value_or(1) * scenario->total_weight() / full_weight;
  if (share != 1) scenario->name = fmt::format("{:.3g}% of {}", 100 * share, scenario->name);
  scenario->seconds = load.seconds.value_or(scenario->seconds);
  if (load.one_in) set_rate(*scenario, *load.one_in);
  emulator::Traffic& traffic = scenario->traffic;
  traffic.packets_per_second *= load.fraction.value_or(1);
  for (emulator::StreamRule& stream : scenario->stream) {
    if (stream.group != 0) stream.per_second *= load.fraction.value_or(1);
  }
  traffic.flows = static_cast<uint32_t>(traffic.flows * share);
  traffic.every_frame = traffic.every_frame || load.every_frame;

  emulator::Cluster& cluster = scenario->cluster;
  cluster.collectors = load.collectors.value_or(cluster.collectors);
  cluster.zones = load.zones.value_or(std::min(cluster.zones, cluster.collectors));
  if (load.kill_zone_at_s) {
    if (cluster.zones == 0) return fail("there is no zone to kill: give --zones");
    for (uint32_t collector = 1; collector <= cluster.collectors; collector += cluster.zones)
      scenario->kill.push_back({{.from_s = *load.kill_zone_at_s}, collector});
  }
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
  if (load.sites || load.fraction) return load;
  const Result<emulator::Scenario> scenario = emulator::load_scenario(load.scenario);
  SOJOURN_TRY(scenario);
  if (cores >= scenario->cluster.cores) return load;
  const double share = static_cast<double>(cores) / scenario->cluster.cores;
  const auto all = static_cast<uint32_t>(scenario->site_count());
  load.sites = std::min(all, std::max(fewest_sites, static_cast<uint32_t>(all * share)));
  load.fraction = std::min(1.0, share * all / *load.sites);
  return load;
}

}  // namespace sojourn::demo
