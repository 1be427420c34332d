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
  uint8_t digest_bits = 0;  ///< Those that `tied_digest` has.
  /// The notes with its core and offset. Only where `tied_digest` is set may they be of other records.
  boost::container::small_vector<batch::Incomplete, 1> notes;
  std::optional<uint64_t> tied_digest;  ///< Its own, if a record of another packet has that core and offset too.

  /// Null if its datagram was whole. `clock_start` is that of its batch.
  [[nodiscard]] const batch::Incomplete* incomplete(Nanos clock_start) const;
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
  /// The least and the most of those that are given, or else zeros.
  [[nodiscard]] std::pair<uint8_t, uint8_t> hop_limits() const { return hop_limits_; }
  /// Null if there is none.
  [[nodiscard]] const Remark* on(const Group& group, const Sighting& sighting) const;
  /// For records that have gone to other groups.
  void rekey(const std::function<uint64_t(uint64_t)>& new_key);

 private:
  std::vector<Remark> remarks_;  // In order of key and offset.
  uint8_t most_later_fragments_ = 0;
  std::pair<uint8_t, uint8_t> hop_limits_;
  bool has_late_repeat_ = false;
};

}  // namespace sojourn::match
