// A shard's seconds that wait for reviews.
//
// A review nearly always closes with nothing new in it. So a second is judged as if its reviews were closed, and the
// finding is kept here, unseen, until they are. Only if they have changed, or there was no room, is it judged twice.
#pragma once

#include "cluster/judging/judge.h"

namespace sojourn::cluster {

class WaitingRoom {
 public:
  /// A finding that presumed on `reviews`.
  struct Kept {
    Finding finding;
    uint64_t job = 0;
    match::ReviewsPtr reviews;
    bool is_backlog = false;
  };

  struct Released {
    std::vector<Kept> standing;
    std::map<uint32_t, RangeSet> to_judge;  ///< By lane index.
  };

  [[nodiscard]] bool empty() const { return awaited_.empty(); }
  [[nodiscard]] bool holds(uint32_t lane_index, Second second) const;
  /// A backlog's findings wait far longer than live ones, and so must not take their room.
  [[nodiscard]] bool has_room(bool for_backlog) const;
  /// Whether judging it again before its reviews close could only repeat a finding that is kept.
  [[nodiscard]] bool has_whole_answer_to(const Question& question) const;

  /// Call with every finding. It replaces any earlier one of its lane and second.
  void note(const Finding& finding);
  void keep(Kept kept);
  /// What these reviews have closed.
  [[nodiscard]] Released release(const match::ReviewsPtr& reviews);

 private:
  /// A lane's seconds each wait for the probe's review of the second that is `offset` later.
  struct Need {
    uint32_t lane_index = 0;
    config::ProbeId probe = 0;
    Second offset = 0;

    auto operator<=>(const Need&) const = default;
  };

  std::optional<Kept> take(uint32_t lane_index, Second second);

  std::map<Need, RangeSet> awaited_;  // The seconds of the review.
  std::map<std::pair<uint32_t, Second>, Kept> kept_;
  size_t live_bytes_ = 0;
  size_t backlog_bytes_ = 0;
  match::ReviewsPtr seen_;  // They close none of the awaited seconds.
};

}  // namespace sojourn::cluster
