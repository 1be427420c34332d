// What all parts of one run share.
#pragma once

#include "fakes/world.h"
#include "simulation/bugs.h"
#include "simulation/plan.h"
#include "simulation/receipts.h"
#include "simulation/squeeze.h"

namespace sojourn::simulation {

struct Options {
  Bug bug = Bug::none;
  std::vector<Trouble> faults;  ///< If empty, the seed chooses.
  Mode mode = Mode::mixed;
  Squeeze squeeze = Squeeze::none;
  std::optional<Promise> ends_when_broken;  ///< The rest of the run is then not played.
};

struct Stage {
  Stage(uint64_t seed, const Options& options)
      : world(seed),
        dice(seed),
        plan(options.squeeze == Squeeze::cores ? draw_surge(dice.split())
                                               : draw_plan(dice.split(), options.mode, options.faults)),
        squeeze(options.squeeze),
        bug(options.bug),
        bender(bug) {}

  /// Keeps the first evidence for each promise, with the time at which it was found.
  void report(Promise promise, const std::string& evidence);
  void trace(uint64_t event);
  /// As the cluster is told it.
  [[nodiscard]] std::string named_zone(const std::string& collector) const {
    return bug == Bug::ignore_zones ? "" : plan.zone_of(collector);
  }
  /// Runs `task` after each wait that `period` gives.
  void repeat(const std::function<Nanos()>& period, const Task& task);

  fakes::World world;
  Dice dice;  ///< To be split as the run is set up.
  Plan plan;
  const Squeeze squeeze;
  const Bug bug;
  BatchBender bender;
  const config::NetworkPtr network = bend_network(bug, plan.network);  ///< As processes are given it.
  Receipts receipts;
  Outcome outcome;
  /// In `upkeep`, once an `apply` has been given it. A probe's trouble then excuses more.
  uint32_t raised_loss_wait_ms = 0;
  /// The blocks in the last milestone that each probe has shown.
  std::map<config::ProbeId, uint64_t> witnessed;
  /// The collectors that an operator would now list on a command line.
  std::vector<Member> members;
};

}  // namespace sojourn::simulation
