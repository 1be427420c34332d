// What a slice says of a few of its records, for which a sighting has no room.
#pragma once

#include "batch/slice_reader.h"
#include "match/input/group.h"

namespace sojourn::match {

struct Remark {
  uint64_t group_key = 0;
  uint32_t offset_us = 0;
  uint8_t hop_limit = 0;  ///< If it is low.
  batch::Fall fall;
  std::optional<batch::Incomplete> incomplete;
};

/// One slice's.
class Remarks {
 public:
  Remarks() = default;
  explicit Remarks(const batch::SliceView& slice);

  [[nodiscard]] bool empty() const { return remarks_.empty(); }
  /// Null if there is none.
  [[nodiscard]] const Remark* on(const Group& group, const Sighting& sighting) const;

 private:
  std::vector<Remark> remarks_;  // In order of key and offset.
};

}  // namespace sojourn::match
