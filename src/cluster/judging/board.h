// A shard's provisional rows. It is only a cache: what does not fit is dropped, and judged again from disk when a
// reader needs it.
#pragma once

#include "cluster/judging/agenda.h"
#include "results/query.h"

namespace sojourn::cluster {

class Board {
 public:
  /// `finding` has rows. `job` grows with the time at which its input was surveyed.
  void post(Finding finding, uint64_t job);
  void remove_final(const store::FinalRanges& final);
  /// Drops those of the lane's `seconds` in which a segment that may yet get a row has none, and returns them.
  RangeSet drop_silent(uint32_t lane_index, RangeSet seconds);
  /// Those of the lane's `seconds` whose draft has an empty row that waits for the probe where the segment begins.
  [[nodiscard]] RangeSet made_without_sender(uint32_t lane_index, int direction, match::Segment segment,
                                             const RangeSet& seconds) const;
  /// Brings the seconds that are no longer live within their budget, first by dropping flows, and tells `agenda`.
  /// What is about to turn final is spared if `committing`.
  void trim(Agenda& agenda, bool committing);

  void collect(SlotRange seconds, results::RowKind kind, const std::function<bool(const Question&)>& concerns,
               std::vector<VerdictPtr>& verdicts) const;

 private:
  struct Draft {
    Finding finding;  ///< Its `settled` and `wanted` leave out what is final.
    uint64_t job = 0;
    bool has_flows = true;
  };

  std::map<std::pair<Second, uint32_t>, Draft> drafts_;
};

}  // namespace sojourn::cluster
