// What the charter records of a cluster's losses, so that nothing has to be guessed about them later (docs/cluster.md).
//
// A second may have been final if any probe of its lane had sent a report for it, even one that was never acknowledged.
// So the time before a reign counts as lost, until each probe shows where its sending had stopped. Where the cluster
// had given probes up, it may have been final with no report at all.
#pragma once

#include <algorithm>
#include <map>

#include "batch/link/report_sink.h"

namespace sojourn::cluster {

/// A founding begins one, and so does a `recover` that cannot tell how far the cluster had come.
struct Reign {
  batch::ReignId id = 0;
  std::vector<batch::ReignId> succeeds;  ///< Those whose probes it takes over.
  Second founded_at = 0;                 ///< When the cluster was, or 0 if that is not known.
  bool is_drill = false;                 ///< It succeeds no reign of another cluster.

  /// Whether the probe's data folder is this reign's, or may become so.
  [[nodiscard]] bool takes(const batch::ProbeStatus& status) const {
    // A folder from before there were pins has a milestone instead.
    if (status.pin.reign == 0) return !is_drill || status.milestone.seal == 0;
    return status.pin.reign == id || std::ranges::count(succeeds, status.pin.reign) > 0;
  }
};

/// Where one probe's part in a LostTime ends.
struct Floor {
  Slot slot = 0;
  /// It is the probe's sent mark. Otherwise the probe has died or has a new folder, and may have sent nothing.
  bool is_mark = false;

  [[nodiscard]] Second second() const { return second_of(slot - 1) + 1; }
  auto operator<=>(const Floor&) const = default;
};

/// Time whose results may have gone with blocks that nobody holds. A lane gets no rows in it before the highest floor
/// of its sites' probes, and none at all while one of them has no floor.
struct LostTime {
  SlotRange seconds;
  Second kept_until = 0;  ///< The end of what is final in the blocks that survive.
  /// A probe that follows this version of the network file, or an earlier one, shows no need for another file.
  uint64_t known_version = 0;
  bool lacks_file = false;                   ///< The operator went on without the file that the probes followed.
  std::vector<uint64_t> heights;             ///< Of each shard's head, when this was recorded.
  std::map<config::ProbeId, Floor> floors;   ///< None ever changes.
  Since<2, batch::Retirements> retirements;  ///< The lost cluster's newest that a disk or a probe has shown.
  /// The end of what may have been closed without a probe, for those that had been given up. Set with its floor.
  Since<2, std::map<config::ProbeId, Second>> given_up_until;
  /// The probes with no mark that got their floors after a confirmer had told which probes were retired.
  Since<2, std::optional<std::vector<config::ProbeId>>> witnessed;

  /// For a probe that proves nothing.
  [[nodiscard]] Floor highest_floor() const { return {first_slot_of(seconds.end)}; }
  [[nodiscard]] bool is_witnessed(config::ProbeId probe) const {
    return witnessed.value && std::ranges::count(*witnessed.value, probe) > 0;
  }
  bool operator==(const LostTime&) const = default;
};

}  // namespace sojourn::cluster
