// A probe that starts while a remote mirror is down sees only its own LAN and its other feeds, which would vouch for
// the tap. So the data folder remembers the mirrors that feed it (docs/capture-health.md#silence), and likewise
// the multicast groups that its site has left, and a dispute over its clock source.
#pragma once

#include <set>

#include "base/disk.h"
#include "base/loop.h"
#include "packet/sampler.h"

namespace sojourn::probe {

/// Use only on the loop's thread, except that the constructor reads the disk.
class FeedMemory {
 public:
  FeedMemory(Loop& loop, Disk& disk);

  [[nodiscard]] packet::Feeds feeds() const;
  /// Call often: what cannot be saved now is saved by a later call.
  void note(const packet::Feeds& feeds, bool source_is_disputed = false);
  [[nodiscard]] bool source_was_disputed() const;
  /// Files may be read in any order, so each goes by the latest word on a group from a file that began before it.
  [[nodiscard]] std::vector<uint32_t> groups_left_before(Nanos file_begins) const;
  /// Call it in place of note() while reading a file.
  void note_file(Nanos file_begins, std::span<const uint32_t> left, std::span<const uint32_t> wanted);
  /// It is saving, and ignores notes meanwhile.
  [[nodiscard]] bool is_busy() const { return is_busy_; }

 private:
  void keep(std::set<std::string> wanted);

  Loop& loop_;
  Disk& disk_;
  std::set<std::string> saved_;  // Empty files, so that no crash can tear one.
  bool is_busy_ = false;
};

}  // namespace sojourn::probe
