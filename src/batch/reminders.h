// What a batch says beyond its records, so that their absence is read rightly.
#pragma once

#include <map>

#include "batch/batch.h"

namespace sojourn::batch {

/// Gathers the ends of outside traffic for each batch.
class OutsideEnds {
 public:
  void note(std::span<const packet::OutsideFrame> frames);
  /// Of the frames noted before `end`, or up to a slot later. Each is given once. The unnamed ends take up to
  /// `most_bytes`.
  [[nodiscard]] OutsideTraffic take_before(Nanos end, size_t most_bytes = most_unnamed_end_bytes);

 private:
  std::map<Slot, OutsideTraffic> by_slot_;
};

/// The paths that were in use when the tap last could see. Its blind batches carry an empty slice for each.
class ActivePaths {
 public:
  using Path = std::pair<config::SiteId, Direction>;

  void note(Path path);
  /// Call it once for each batch. Returns those that the batch must name.
  [[nodiscard]] std::vector<Path> advance(std::span<const Unhealthy> unhealthy);

 private:
  std::map<Path, Nanos> time_left_;
};

}  // namespace sojourn::batch
