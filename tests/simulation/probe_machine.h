// The real probe on a simulated machine, with an emulated tap.
#pragma once

#include <deque>

#include "emulator/site_feed.h"
#include "probe/probe.h"
#include "simulation/machine.h"
#include "simulation/stage.h"

namespace sojourn::simulation {

class ProbeMachine final : public Machine {
 public:
  ProbeMachine(Stage& stage, size_t tap);

  [[nodiscard]] const emulator::Tap& tap() const { return stage_.plan.emulation->taps()[tap_]; }
  /// Its capture is over, and all of it is acknowledged.
  [[nodiscard]] bool finished() const { return switched_off; }
  /// The stamps, in milliseconds, that it captured and had time to spool on a disk that kept them.
  [[nodiscard]] const RangeSet& spooled() const { return spooled_; }

  /// As SIGTERM does.
  void stop();
  /// As when tcpdump exits: the probe declares all later time unknown, and then comes back all the same.
  void end_input();
  /// What its disk held may be gone.
  void excuse_the_past() {
    spooled_ = {};
    spooling_from_ = world.now();
  }

 private:
  Result<> launch(fakes::Host& host) override;
  void halt() override;
  void capture();
  void note_spooling();
  [[nodiscard]] packet::CaptureBlock take_frames();

  Stage& stage_;
  Dice dice_ = stage_.dice.split();
  size_t tap_;
  packet::CaptureKind kind_;
  emulator::SiteFeed feed_;
  std::unique_ptr<Disk> bent_disk_;
  std::unique_ptr<probe::Probe> probe_;
  Nanos captured_at_{};
  bool stopping_ = false;
  bool has_frames_ = false;
  bool has_placed_ = false;
  Nanos spooling_from_{};
  Nanos spooling_well_from_{};
  RangeSet spooled_;
};

using Probes = std::deque<ProbeMachine>;

}  // namespace sojourn::simulation
