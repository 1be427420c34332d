#include "simulation/squeeze.h"

namespace sojourn::simulation {

Plan draw_surge(Dice dice) {
  constexpr Nanos time_to_recover = 60s;
  Plan plan = draw_plan(dice, Mode::overload, {});
  plan.headroom = 3;
  plan.faults_end = plan.faults_begin += surge_length;
  plan.deadline = plan.faults_end + time_to_recover + 20s;
  emulator::Scenario scenario = plan.emulation->scenario();
  scenario.seconds = emulator::in_seconds(plan.faults_end + time_to_recover - plan.traffic_begin());
  // Few probes with many records, so that most of the work goes with the sampling, as it does in earnest.
  scenario.sites.count = 3;
  scenario.sites.edges = 0;
  scenario.sites.handoffs = 1;
  scenario.traffic.packets_per_second = 3000;
  plan.emulation =
      or_throw(emulator::Emulation::create(std::move(scenario), plan.emulation_seed, plan.emulation->start()));
  plan.network = or_throw(plan.emulation->network());
  return plan;
}

}  // namespace sojourn::simulation
