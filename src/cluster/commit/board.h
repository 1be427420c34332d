// A shard's drafts: the provisional rows of segments that have not settled. It is only a cache. Seconds that are no
// longer live keep only their paths' rows, and the oldest are dropped.
#pragma once

#include "cluster/commit/settled_queue.h"
#include "results/query.h"

namespace sojourn::cluster {

class Board {
 public:
  /// By results::RowKind: the seconds whose rows are no longer here.
  using Trimmed = std::array<SecondsByLaneIndex, 2>;

  /// `finding` has rows. `job` grows with the time at which its input was surveyed.
  void post(Finding finding, uint64_t job);
  /// These segments have settled.
  void strike(Second second, uint32_t lane_index, match::SegmentSet segments);
  void remove_final(const store::FinalRanges& final);
  /// Drops those of the lane's `seconds` in which a segment that may yet get a row has none, and returns them.
  RangeSet drop_silent(uint32_t lane_index, RangeSet seconds);
  /// Those of the lane's `seconds` whose draft has an empty row that waits for the probe where the segment begins.
  [[nodiscard]] RangeSet made_without_sender(uint32_t lane_index, int direction, match::Segment segment,
                                             const RangeSet& seconds) const;
  /// Brings the seconds that are no longer live within their budget. It costs nothing if none has come or aged.
  [[nodiscard]] Trimmed trim(Second live_from);

  void collect(SlotRange seconds, results::RowKind kind, const std::function<bool(const Question&)>& concerns,
               std::vector<VerdictPtr>& verdicts) const;

 private:
  struct Draft {
    Finding finding;  ///< Its `wanted` leaves out what is settled or final.
    uint64_t job = 0;
    bool has_flows = true;
  };

  std::map<std::pair<Second, uint32_t>, Draft> drafts_;
  Second trimmed_before_ = earliest_slot;  // No earlier draft has flows.
};

}  // namespace sojourn::cluster
