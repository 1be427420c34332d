// Which levels each collector's and probe's release has, and so whether the cluster's can be raised
// (docs/formats/levels.md).
#pragma once

#include "cluster/input/probe_liveness.h"

namespace sojourn::cluster {

class Fleet {
 public:
  /// A snapshot of what this collector knows now.
  Fleet(const Agreement& agreement, const Peers& peers, const ProbeLiveness& liveness);

  /// Fills in `level`, and adds to `problems`.
  void describe(Status& status) const;
  /// The level that `raise-level` may put in force: the next, or the present one if no collector has another.
  [[nodiscard]] Result<Level> level_to_raise_to(bool leaves_probes) const;
  /// Fails if the file has a key that a collector or probe of an earlier release would refuse.
  [[nodiscard]] Result<> check_all_can_read(const config::Network& network) const;

 private:
  /// By name. Unset for a collector that is out of reach, which may come back with any release, and for a probe that
  /// has not been heard.
  using Releases = std::map<std::string, std::optional<Levels>>;

  [[nodiscard]] std::vector<std::string> lagging(const Releases& releases) const;

  Level in_force_;
  Levels own_;
  Releases collectors_;
  Releases probes_;  // But for the retired.
};

}  // namespace sojourn::cluster
