// A shard's verdicts that are not yet final. They are the provisional rows, and the settled ones make the next block.
// It is only a cache: what does not fit is dropped, and judged again from disk when a reader or a block needs it.
#pragma once

#include "cluster/agenda.h"
#include "results/query.h"

namespace sojourn::cluster {

class Board {
 public:
  /// `job` grows with the time at which the finding's input was surveyed.
  void post(Finding finding, uint64_t job);
  void remove_final(const store::FinalRanges& final);
  /// Brings the seconds that are no longer live within their budget, first by dropping flows, and tells `agenda`.
  /// What awaits a commit is spared if `committing`.
  void trim(Agenda& agenda, bool committing);

  /// The newest findings with settled segments that are not final, up to about the size of a block.
  [[nodiscard]] std::vector<Finding> uncommitted() const;
  [[nodiscard]] bool has_uncommitted() const { return uncommitted_ > 0; }
  /// So much awaits a commit that judging more of the backlog would only fill memory.
  [[nodiscard]] bool is_full() const;
  void collect(SlotRange seconds, results::RowKind kind, std::vector<VerdictPtr>& verdicts) const;

 private:
  struct Draft {
    Finding finding;  ///< Its `settled` leaves out what is final.

    uint64_t job = 0;
    size_t bytes = 0;
    bool has_flows = true;
  };
  using Drafts = std::map<std::pair<Second, uint32_t>, Draft>;

  void count(const Draft& draft, int sign);
  void drop_flows(Draft& draft, Agenda::LaneState& lane);

  Drafts drafts_;
  int64_t uncommitted_ = 0;
  int64_t uncommitted_bytes_ = 0;
};

}  // namespace sojourn::cluster
