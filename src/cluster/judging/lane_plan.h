// Decides when each open second of one lane is scouted and judged. Waiting costs nothing, and being late adds no work.
//
// A second is scouted as its input comes, and tried once, as its loss wait ends. If it does not settle, it is parked
// until something that the try awaited has come. It then has its next try once it is ready, which means that all of its
// input is there, or once no more is coming. Old seconds are first gathered into runs, since a run reads five seconds
// beside its own. Everything here is a set of ranges, because an outage may last for hours.
#pragma once

#include "cluster/judging/awaited.h"
#include "cluster/judging/judge.h"
#include "cluster/judging/open_lanes.h"
#include "results/row.h"

namespace sojourn::cluster {

/// Where a shard stands in time, and what it is up against.
struct Outlook {
  Nanos now{};
  Second present = 0;                                ///< By the clock.
  Second shown_before = second_of(earliest_slot);    ///< A reader is to get rows for these, whoever is late.
  Second overdue_before = second_of(earliest_slot);  ///< The loss wait of these is over, by the newest input.
  Second live_from = second_of(earliest_slot);       ///< Earlier seconds are old.
  bool commits = false;                              ///< Reviews can close.
  bool is_strained = false;
  bool disk_fills = false;  ///< There is no room for a backlog to gather.
};

class LanePlan {
 public:
  /// What the lane's sites have reported.
  struct Input {
    RangeSet open;
    RangeSet ready;             ///< With all that they are likely to read.
    RangeSet holed;             ///< They lack slots of a probe that has sent later ones, and so will send those.
    Second scouted_before = 0;  ///< Scouts need no more input for these from the probes that keep up.
    Second tried_before = 0;    ///< These might settle by now, as far as the probes that keep up have come.
    Second waited_before = 0;   ///< The loss wait of these is over, likewise.
    RangeSet changed;           ///< Since the last review, as in Outline. So are the next two.
    RangeSet changed_for_scouts;
    RangeSet filled;
  };

  /// The seconds of one errand.
  struct Share {
    RangeSet seconds;
    RangeSet scouted;  ///< They have input that no scout has read.
    RangeSet unread;   ///< Those of them that it answers for. Scouts still come for the others.
    RangeSet judged;   ///< The others are only scouted.
    RangeSet with_rows;
    RangeSet deferrable;
  };

  /// `outlook` must outlive it.
  explicit LanePlan(const Outlook& outlook) : outlook_(outlook) {}

  /// Call when the input has changed, and once a second as `sweeping`.
  void review(Input input, bool sweeping);
  /// Wakes the seconds whose wait is over. Call it after review() and note(), and when reviews have changed.
  void wake(const Awaited::Come& covered, const Awaited::Come& closed);
  /// Queues the new input of the seconds in their loss wait for the scouts.
  void call_scouts();
  /// These seconds of some reviews were closed, and are open again, as after a restore. Nobody wants them any more.
  void note_reopened(const RangeSet& seconds);
  /// What had settled in these is gone.
  void judge_again(const RangeSet& seconds);

  /// The oldest second that waits for work of this kind.
  [[nodiscard]] std::optional<Second> next(Work work) const;
  [[nodiscard]] Share take(Work work, SlotRange seconds);
  /// The errand has answered these first questions.
  void note(Work work, const Share& share, const Findings& findings);

  /// The joins that only earlier seconds read are not worth their memory. It is not before `least`.
  [[nodiscard]] Second kept_from(Second least) const;
  /// The same, for a judge that only scouts.
  [[nodiscard]] Second kept_for_scouts_from() const { return std::max(scouted_before_, scouts_from()); }
  /// The overdue seconds with input that has yet to be scouted.
  [[nodiscard]] RangeSet unscouted() const;
  [[nodiscard]] bool awaits_reviews() const { return !unreviewed_.empty(); }
  [[nodiscard]] bool awaits_a_review_of(Second second) const { return unreviewed_.seconds().contains(second); }
  /// It has old seconds that it will judge in its own time.
  [[nodiscard]] bool postpones() const;

  // Provisional rows cost as much as final ones. So a live second gets them only for a reader, or if its input is away.

  /// Has the live seconds among these given rows, and returns whether some are still to come. If `again` is likely,
  /// the next seconds get theirs unasked.
  bool ask_for_rows(SlotRange seconds, bool again);
  [[nodiscard]] bool is_asked_for(SlotRange seconds) const { return asked_.overlaps(seconds); }
  /// The board no longer has these seconds' rows of this kind.
  void note_unshown(const RangeSet& seconds, results::RowKind kind);
  /// The board no longer has these seconds, so they count as never shown.
  void withdraw(const RangeSet& seconds);
  [[nodiscard]] const RangeSet& shown() const { return shown_; }
  /// Those that had rows made before some of their own input came.
  [[nodiscard]] const RangeSet& premature() const { return premature_; }
  /// Open seconds whose provisional rows are not on the board, and will not be soon.
  [[nodiscard]] RangeSet unshown(results::RowKind kind) const;
  /// Open seconds whose rows on the board may be behind their input.
  [[nodiscard]] RangeSet outdated() const { return stale_ | in_hand_ | undrafted_ | unreadable_; }

 private:
  void follow_open(RangeSet open);
  void sweep();
  void queue();
  /// Whether a probe's backlog is on its way that will join the run.
  [[nodiscard]] bool borders_on_a_hole(SlotRange run) const;
  void gather(const RangeSet& seconds);
  void note_verdict(const Finding& finding, const Waits& waits);
  /// Seconds from this one on can still be final in time, so they go ahead of the backlog.
  [[nodiscard]] Second recent_from() const;
  /// Notices from earlier seconds cannot be in time, so those are scouted as they are judged.
  [[nodiscard]] Second scouts_from() const;
  [[nodiscard]] const RangeSet& queued(Work work) const;
  [[nodiscard]] bool is_watched() const { return outlook_.now < watched_until_; }

  const Outlook& outlook_;
  RangeSet open_;
  RangeSet ready_;
  RangeSet holed_;
  int sweeps_since_hole_changed_ = 0;
  Second scouted_before_ = earliest_slot;
  Second tried_before_ = earliest_slot;
  Second waited_before_ = earliest_slot;

  RangeSet unread_;    // Input has come since they were scouted.
  RangeSet stale_;     // Worth a try.
  RangeSet resting_;   // No input has come since the last sweep.
  RangeSet rested_;    // Nor since the one before.
  RangeSet gathered_;  // The old seconds that were held back for company at the last sweep.
  RangeSet to_scout_;  // These three are the queues.
  RangeSet due_;
  RangeSet backlog_;
  RangeSet scouting_;  // These two are in errands.
  RangeSet in_hand_;
  RangeSet changed_in_hand_;

  // How the last try ended.
  RangeSet tried_;
  Awaited parked_;
  Awaited half_scouted_;
  Awaited unreviewed_;
  Second deferred_before_ = earliest_slot;  // The latest second that waits for a review, unjudged, ends here.
  RangeSet unready_;                        // It was made before they were ready.
  RangeSet read_gaps_;   // A batch may yet take the place of a gap, and change even what has settled.
  RangeSet unreadable_;  // Some of their input failed to read.
  RangeSet undrafted_;   // It left segments open, and made no rows for them.

  RangeSet shown_;
  RangeSet shown_as_away_;  // Their rows already name a probe that lacks the second itself.
  RangeSet premature_;
  RangeSet asked_;
  std::array<RangeSet, 2> unshown_;  // By results::RowKind.
  Nanos watched_until_{};
};

}  // namespace sojourn::cluster
