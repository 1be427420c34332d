#include "simulation/capacity.h"

#include <spdlog/spdlog.h>

namespace sojourn::simulation {
namespace {

constexpr Nanos period = 4s;

}  // namespace

Capacity::Capacity(Stage& stage, Collectors& collectors) : stage_(stage), collectors_(collectors) {
  if (stage.plan.mode != Mode::overload) return;
  const Nanos surge = stage.squeeze == Squeeze::cores ? surge_length : 0ns;
  const Nanos until_fitted = stage.plan.faults_begin - surge - 1s - stage.world.now();
  stage.world.schedule(until_fitted - period, [this] {
    for (const Machine& machine : collectors_) std::ignore = take_effort(machine);
  });
  stage.world.schedule(until_fitted, [this] {
    fit_to_load();
    stage_.repeat([] { return period; }, [this] { log_use(); });
  });
}

fakes::Effort Capacity::take_effort(const Machine& machine) {
  if (machine.host() == nullptr) return {};
  const fakes::Effort now = machine.host()->effort();
  const fakes::Effort before = std::exchange(taken_[machine.host()], now);
  return {now.loop - before.loop, now.jobs - before.jobs};
}

void Capacity::fit_to_load() {
  fakes::Effort load;
  for (const Machine& machine : collectors_) {
    const fakes::Effort effort = take_effort(machine);
    load.loop += effort.loop;
    load.jobs += effort.jobs;
  }
  slow_to(2 / stage_.plan.headroom, load);
  spdlog::info("* work now takes time, with a headroom of {}", stage_.plan.headroom);
  if (stage_.squeeze != Squeeze::cores) return;
  const auto slow_after = [this, load](Nanos wait, double collectors) {
    stage_.world.schedule(wait, [=, this] {
      spdlog::info("* the load now needs {} collectors", collectors);
      slow_to(collectors, load);
      for (Machine& machine : collectors_) machine.host()->set_slowness(machine.slowness, machine.disk());
    });
  };
  slow_after(1s, 2.0 * static_cast<double>(collectors_.size()));
  slow_after(1s + surge_length, 2 / stage_.plan.headroom);
  const Nanos traffic_end = stage_.plan.traffic_begin() + stage_.plan.emulation->capture_end();
  stage_.world.schedule(traffic_end - 5s - stage_.world.now(), [this] { check_recovery(); });
}

void Capacity::slow_to(double collectors, fakes::Effort load) {
  const auto room = collectors * period;
  // In so small a network a loop mostly keeps time and beats, which no sampling would lighten.
  const auto most_room = 2.0 * period;
  for (Machine& machine : collectors_) machine.slowness = {std::min(room, most_room) / load.loop, room / load.jobs};
}

void Capacity::check_recovery() {
  for (const CollectorMachine& machine : collectors_) {
    if (machine.collector()->self().load.thinning.steps > 0)
      stage_.report(Promise::progress, machine.name() + " still asks the probes to thin");
  }
}

void Capacity::log_use() {
  std::vector<std::string> uses;
  for (const Machine& machine : collectors_) {
    const fakes::Effort effort = take_effort(machine);
    uses.push_back(fmt::format("{} loop {:.0f}% jobs {:.0f}%", machine.name(),
                               100 * machine.slowness.loop * effort.loop / period,
                               100 * machine.slowness.jobs * effort.jobs / period));
  }
  spdlog::info("* busy: {}", fmt::join(uses, ", "));
}

}  // namespace sojourn::simulation
