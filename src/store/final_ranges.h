// What is final in one shard, as every block's header records it (docs/formats/input.md).
#pragma once

#include <array>
#include <map>

#include "base/range_set.h"
#include "match/matcher.h"

namespace sojourn::store {

class FinalRanges {
 public:
  void add(config::Lane lane, Second second, match::SegmentSet segments);

  /// Makes every segment final.
  void add(config::Lane lane, const RangeSet& seconds);

  /// Segments that have no rows, or do not exist, turn final like any other.
  [[nodiscard]] match::SegmentSet at(config::Lane lane, Second second) const;
  /// The seconds in which every one of `segments` is final.
  [[nodiscard]] RangeSet seconds(config::Lane lane, match::SegmentSet segments = match::all_segments) const;

  /// Just past the latest second that is final in any lane.
  [[nodiscard]] Second end() const;

  [[nodiscard]] Bytes encode() const;
  [[nodiscard]] static Result<FinalRanges> decode(ByteView bytes);

 private:
  /// A second is in one set at most. Nearly all end up under all_segments.
  std::map<config::Lane, std::map<match::SegmentSet, RangeSet>> lanes_;
};

}  // namespace sojourn::store
