// A computer with one disk and one process, which a supervisor starts again whenever it may.
#pragma once

#include <array>

#include "base/level.h"
#include "fakes/fake_disk.h"
#include "fakes/world.h"

namespace sojourn::simulation {

struct Ailments {
  bool kept_down = false;
  bool failing_disk = false;
  bool failing_reads = false;
  std::optional<uint64_t> disk_capacity;
  std::array<Nanos, 3> pool_delays{2ms, 2ms, 2ms};  ///< By Pool.
  Nanos clock_offset{};                             ///< Collectors only: a probe's clock is the emulation's.

  [[nodiscard]] Nanos& delay_of(Pool pool) { return pool_delays.at(static_cast<size_t>(pool)); }
  bool operator==(const Ailments&) const = default;
};

class Machine {
 public:
  Machine(fakes::World& world, Identity identity);
  virtual ~Machine() = default;

  [[nodiscard]] const std::string& name() const { return identity_.name; }
  /// Null while the process is not running.
  [[nodiscard]] fakes::Host* host() const { return host_; }
  [[nodiscard]] fakes::FakeDisk& disk() const { return *disk_; }

  /// Puts `ailments` into effect, and starts the process if it is down and may run.
  void supervise();
  void crash(bool power_loss);
  /// Crashes just before the disk's change number `changes` from now, or soon if there are not so many.
  void crash_while_writing(bool power_loss, uint64_t changes);
  /// Cuts the power first.
  void fit(std::unique_ptr<fakes::FakeDisk> disk);

  Levels levels = levels_of_this_release();  ///< Of the release that it starts next.
  Ailments ailments;
  fakes::Slowness slowness;
  Nanos clock_skew{};         ///< Like the ailment, but lasting.
  bool switched_off = false;  ///< For good.

 protected:
  [[nodiscard]] virtual Result<> launch(fakes::Host& host) = 0;
  /// Destroys what launch() made.
  virtual void halt() = 0;

  fakes::World& world;

 private:
  fakes::Host* host_ = nullptr;
  Identity identity_;
  std::unique_ptr<fakes::FakeDisk> disk_ = std::make_unique<fakes::FakeDisk>();
  /// The disk at the instant of a crash inside a job. The job runs on, and what it then writes is thrown away.
  std::unique_ptr<fakes::FakeDisk> frozen_disk_;
  Nanos next_start_{};
  bool doomed_to_lose_power_ = false;
};

}  // namespace sojourn::simulation
