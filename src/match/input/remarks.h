// What a slice says of a few of its records, for which a sighting has no room.
#pragma once

#include <functional>

#include "batch/slice_reader.h"
#include "match/input/group.h"

namespace sojourn::match {

struct Remark {
  uint64_t group_key = 0;
  uint32_t offset_us = 0;
  uint8_t hop_limit = 0;  ///< If it is low.
  batch::Fall fall;
  uint8_t later_fragments = 0;
  std::optional<batch::Incomplete> incomplete;
};

/// One slice's.
class Remarks {
 public:
  Remarks() = default;
  explicit Remarks(const batch::SliceView& slice);

  [[nodiscard]] bool empty() const { return remarks_.empty(); }
  /// Of any one record.
  [[nodiscard]] uint8_t most_later_fragments() const { return most_later_fragments_; }
  [[nodiscard]] bool has_late_repeat() const { return has_late_repeat_; }
  /// Null if there is none.
  [[nodiscard]] const Remark* on(const Group& group, const Sighting& sighting) const;
  /// For records that have gone to other groups.
  void rekey(const std::function<uint64_t(uint64_t)>& new_key);

 private:
  std::vector<Remark> remarks_;  // In order of key and offset.
  uint8_t most_later_fragments_ = 0;
  bool has_late_repeat_ = false;
};

}  // namespace sojourn::match
