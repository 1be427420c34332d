// A probe that starts while its remote mirror is down sees only its own LAN, whose hellos would vouch for the tap. So
// the data folder remembers that a mirror feeds it (docs/capture-health.md#silence).
#pragma once

#include "base/disk.h"
#include "base/loop.h"

namespace sojourn::probe {

/// Use only on the loop's thread, except that the constructor reads the disk.
class FeedMemory {
 public:
  FeedMemory(Loop& loop, Disk& disk);

  [[nodiscard]] bool is_fed() const { return is_saved_; }
  /// Call often: what cannot be saved now is saved by a later call.
  void note(bool is_fed);

 private:
  Loop& loop_;
  Disk& disk_;
  bool is_saved_;
  bool is_busy_ = false;
};

}  // namespace sojourn::probe
