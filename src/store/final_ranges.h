// What is final in one shard, as every block's header records it (docs/formats/input.md).
#pragma once

#include <vector>

#include "base/range_set.h"
#include "match/matcher.h"
#include "results/block.h"

namespace sojourn::store {

/// Committed blocks that are not held.
struct Hole {
  SlotRange heights;
  RangeSet seconds;        ///< Every second that they may have made final.
  results::Hash parent{};  ///< Of the first of them. Zeros if that is not known.
};

/// A hole that no collector could fill. Nobody waits for it any more, and answers name its seconds.
struct WriteOff {
  Hole hole;
  /// Later seconds may have turned final again, so a block that has any of them can never come back.
  Second closed_before = earliest_slot;
};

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

  /// The seconds in which some lane has more that is final than it had `before`.
  [[nodiscard]] RangeSet gained_since(const FinalRanges& before) const;

  [[nodiscard]] Bytes encode() const;
  [[nodiscard]] static Result<FinalRanges> decode(ByteView bytes);

  std::vector<WriteOff> write_offs;  ///< Oldest first.

 private:
  /// A second is in one set at most.
  struct Seconds {
    RangeSet wholly;
    std::vector<std::pair<match::SegmentSet, RangeSet>> partly;  ///< In order of the segments that are final.

    void take_from_partly(const RangeSet& taken);
  };

  [[nodiscard]] Seconds& seconds_of(config::Lane lane);
  [[nodiscard]] const Seconds* find(config::Lane lane) const;

  // Side by side, in order of lane. Every block copies, encodes and decodes them.
  std::vector<config::Lane> lanes_;
  std::vector<Seconds> seconds_;
};

}  // namespace sojourn::store
