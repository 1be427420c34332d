// What the probe's benchmarks share: an emulated network, and a way from its captures to sealed batches.
#pragma once

#include <ctime>

#include "emulator/site_feed.h"
#include "probe/seal/sealer.h"
#include "probe/uplink/budget.h"

namespace sojourn::bench {

inline double thread_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

class EmulatedTaps {
 public:
  EmulatedTaps(emulator::Scenario scenario, uint64_t seed)
      : emulation_(or_throw(emulator::Emulation::create(std::move(scenario), seed))),
        network_(or_throw(emulation_->network())) {}

  [[nodiscard]] const config::Network& network() const { return *network_; }
  [[nodiscard]] size_t size() const { return emulation_->taps().size(); }
  [[nodiscard]] std::unique_ptr<packet::CaptureSource> open(size_t tap) const {
    return emulator::open_tap(emulation_, network_, secret, tap);
  }
  [[nodiscard]] probe::Budget budget(size_t tap) const {
    return probe::budget_of(*network_, *network_->site(probe_of(tap).site));
  }

  /// Runs `capture` to its end through the sealer of the tap's probe.
  template <typename OnBatch>
  void seal(size_t tap, packet::CaptureSource& capture, OnBatch on_batch) const {
    probe::Sealer sealer({.sampler = {.network = network_, .site = probe_of(tap).site, .secret = secret},
                          .probe = probe_of(tap).id,
                          .wire_budget_bytes = budget(tap).batch_bytes});
    for (packet::CaptureBlock block; !block.ended;) {
      block = or_throw(capture.read(1s));
      sealer.consume(block, {});
      for (probe::Sealed& sealed : sealer.take()) {
        if (auto* batch = std::get_if<batch::Batch>(&sealed.report)) on_batch(std::move(*batch));
      }
    }
  }

 private:
  static constexpr packet::HashSecret secret{1};

  [[nodiscard]] const config::Probe& probe_of(size_t tap) const {
    return *network_->probe(config::id_of(emulation_->taps().at(tap).name));
  }

  emulator::EmulationPtr emulation_;
  config::NetworkPtr network_;
};

}  // namespace sojourn::bench
