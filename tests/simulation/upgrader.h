// An operator who installs this release on one machine after another, takes some back, and raises the level as soon
// as the cluster lets them. The last release is this one without its newest level, whose bytes it cannot read.
#pragma once

#include "simulation/administrator.h"
#include "simulation/probe_machine.h"

namespace sojourn::simulation {

class Upgrader {
 public:
  /// Does nothing outside the mode `upgrade`.
  Upgrader(Stage& stage, Collectors& collectors, Probes& probes, Administrator& administrator);

  /// Empty once every collector runs at the next level.
  [[nodiscard]] std::string unfinished() const;

 private:
  struct Step {
    Machine* machine = nullptr;
    Levels levels;
  };

  void plan();
  void tick();
  void take(const Step& step);
  void try_to_raise();

  Stage& stage_;
  Dice dice_{stage_.plan.emulation_seed};  // To split the stage's would change the runs of other modes.
  Collectors& collectors_;
  Probes& probes_;
  Administrator& administrator_;
  const Levels newer_ = levels_of_this_release();
  const Levels older_{newer_.oldest, newer_.newest - 1};
  std::deque<Step> steps_;
  Nanos next_step_ = stage_.plan.faults_begin;
};

}  // namespace sojourn::simulation
