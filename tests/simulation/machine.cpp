#include "simulation/machine.h"

#include <spdlog/spdlog.h>

namespace sojourn::simulation {

Machine::Machine(fakes::World& world, Identity identity) : world(world), identity_(std::move(identity)) {}

void Machine::supervise() {
  constexpr uint64_t roomy = uint64_t{1} << 40;
  disk_->set_failing(ailments.failing_disk);
  disk_->fail_read_after(0, ailments.failing_reads ? INT64_MAX : 0);
  disk_->set_capacity(ailments.disk_capacity.value_or(roomy));
  const bool starting = host_ == nullptr && !ailments.kept_down && !switched_off && world.now() >= next_start_;
  if (starting) host_ = &world.boot(identity_);
  if (host_ == nullptr) return;
  if (identity_.role == Role::collector) host_->set_clock_offset(clock_skew + ailments.clock_offset);
  for (const Pool pool : {Pool::disk, Pool::compute, Pool::read}) host_->set_pool_delay(pool, ailments.delay_of(pool));
  host_->set_pool_delay(Pool::survey, ailments.delay_of(Pool::read));
  host_->set_slowness(slowness, *disk_);
  if (!starting) return;
  spdlog::info("* {} starts", name());
  if (const Result<> launched = launch(*host_); !launched) {
    spdlog::info("* {} cannot start: {}", name(), launched.error().message);
    crash(false);
    next_start_ = world.now() + 500ms;
  }
}

void Machine::crash(bool power_loss) {
  power_loss |= frozen_disk_ && doomed_to_lose_power_;
  disk_->watch_changes(nullptr);
  if (host_ != nullptr) {
    spdlog::info("* {} {}", name(), power_loss ? "loses power" : "ends");
    std::exchange(host_, nullptr)->crash(power_loss);
    halt();
  }
  if (frozen_disk_) disk_ = std::move(frozen_disk_);
  if (power_loss) disk_->crash(world.random());
}

void Machine::crash_while_writing(bool power_loss, uint64_t changes) {
  constexpr Nanos longest_wait = 300ms;
  if (host_ == nullptr || frozen_disk_) return crash(power_loss);
  doomed_to_lose_power_ = power_loss;
  const Task strike = [this, power_loss, victim = host_] {
    if (host_ == victim) crash(power_loss);
  };
  world.schedule(longest_wait, strike);
  disk_->watch_changes([this, strike, power_loss, changes]() mutable {
    if (changes-- != 0) return;
    frozen_disk_ = disk_->clone();
    host_->crash(power_loss);
    world.schedule(0ns, strike);
  });
}

void Machine::fit(std::unique_ptr<fakes::FakeDisk> disk) {
  crash(true);
  disk_ = std::move(disk);
}

}  // namespace sojourn::simulation
