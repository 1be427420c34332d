#include "simulation/upgrader.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace sojourn::simulation {
namespace {

constexpr Nanos tick_period = 100ms;
/// The steps aim to end this long before the faults do, so that some strike at the new level.
constexpr Nanos time_at_new_level = 5s;
/// A probe may take this long to stop, and seconds after the faults must be calm.
constexpr Nanos time_to_restart = 2500ms;

}  // namespace

Upgrader::Upgrader(Stage& stage, Collectors& collectors, Probes& probes, Administrator& administrator)
    : stage_(stage), collectors_(collectors), probes_(probes), administrator_(administrator) {
  if (stage.plan.mode != Mode::upgrade) return;
  plan();
  stage.repeat([] { return tick_period; }, [this] { tick(); });
}

void Upgrader::plan() {
  std::vector<Machine*> turns;
  const auto enter = [&](Machine& machine) {
    // Some found the cluster with the newer release, and some go back once.
    const int count = dice_.choose({0, 1, 1, 1, 1, 3, 3});
    machine.levels = count == 0 ? newer_ : older_;
    for (int turn = 0; turn < count; ++turn)
      turns.insert(turns.begin() + static_cast<ptrdiff_t>(dice_.below(turns.size() + 1)), &machine);
  };
  std::ranges::for_each(collectors_, enter);
  std::ranges::for_each(probes_, enter);
  std::map<std::string, int> taken;
  for (Machine* machine : turns) steps_.push_back({machine, taken[machine->name()]++ == 1 ? older_ : newer_});
}

void Upgrader::tick() {
  const Nanos now = stage_.world.now();
  // To go back while the level is being raised would be the operator's mistake.
  if (std::ranges::count(steps_, older_, &Step::levels) == 0) try_to_raise();
  const bool follows_runbook = stage_.plan.is_always_in_time();
  if (steps_.empty() || now < next_step_ ||
      (follows_runbook && !std::ranges::all_of(collectors_, &CollectorMachine::settled)))
    return;
  const Nanos left = std::max<Nanos>(stage_.plan.faults_end - time_at_new_level - now, 0s);
  next_step_ = now + dice_.between(0s, 2 * left / (std::ssize(steps_) + 1));
  take(steps_.front());
  steps_.pop_front();
}

void Upgrader::take(const Step& step) {
  const auto probe = std::ranges::find(probes_, step.machine->name(), &Machine::name);
  if (probe != probes_.end() && (stage_.world.now() + time_to_restart > stage_.plan.faults_end || dice_.one_in(8)))
    return;
  spdlog::info("* {} gets a release with {}", step.machine->name(), format_levels(step.levels));
  ++stage_.outcome.counts[step.levels == newer_ ? "upgrades" : "upgrades taken back"];
  step.machine->levels = step.levels;
  probe != probes_.end() ? probe->stop() : step.machine->crash(false);
}

void Upgrader::try_to_raise() {
  if (!unfinished().empty()) administrator_.raise_level();
}

std::string Upgrader::unfinished() const {
  if (stage_.plan.mode != Mode::upgrade) return {};
  for (const CollectorMachine& machine : collectors_) {
    const auto directory = machine.collector() != nullptr ? machine.collector()->directory() : nullptr;
    if (!directory || directory->level != newer_.newest) return machine.name() + " does not run at the next level";
  }
  return {};
}

}  // namespace sojourn::simulation
