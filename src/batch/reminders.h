// What a batch says beyond its records, so that their absence is read rightly.
#pragma once

#include <map>

#include "batch/batch.h"

namespace sojourn::batch {

/// Gathers the ends of outside traffic for each batch.
class OutsideEnds {
 public:
  void note(std::span<const packet::OutsideFrame> frames);
  /// Fills in the frames noted before the batch's end, or up to a slot later. Each is given once. They take about
  /// `most_bytes` at most, or what a few ends need.
  void fill(Header& header, size_t most_bytes);

 private:
  std::map<Slot, std::array<OutsideTraffic, 2>> by_slot_;  // The answers last.
};

/// The paths that were in use when the tap last could see. Its blind batches carry an empty slice for each.
class ActivePaths {
 public:
  using Path = std::pair<Peer, Direction>;

  void note(Path path);
  /// Call it once for each batch. Returns those that the batch must name.
  [[nodiscard]] std::vector<Path> advance(std::span<const Unhealthy> unhealthy);

 private:
  std::map<Path, Nanos> time_left_;
};

}  // namespace sojourn::batch
