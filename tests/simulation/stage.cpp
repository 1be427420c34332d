#include "simulation/stage.h"

#include <spdlog/spdlog.h>

#include "emulator/chance.h"

namespace sojourn::simulation {

void Stage::report(Promise promise, const std::string& evidence) {
  if (outcome.broken.try_emplace(promise, fmt::format("at {}: {}", run_time(world.now()), evidence)).second)
    spdlog::critical(evidence);
}

void Stage::trace(uint64_t event) { outcome.trace = emulator::key_of(outcome.trace, world.now().count(), event); }

void Stage::repeat(const std::function<Nanos()>& period, const Task& task) {
  world.schedule(period(), [this, period, task] {
    task();
    repeat(period, task);
  });
}

}  // namespace sojourn::simulation
