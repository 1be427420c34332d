// Decides which seconds of a shard's lanes to judge, and when.
//
// Keeping a record for each waiting second would outgrow memory in an outage, so everything here is a set of ranges,
// worked out from what the disks hold. A live second is tried each time its lane's probes report one more slot, which
// costs little while it cannot settle. Provisional rows cost as much as final ones, so they are made only when a
// reader asks, or when a second's input has stopped short. Input that is merely late thus adds no work. Old seconds
// are the backlog, which is gathered into long runs and gets only the capacity that live seconds leave.
//
// All of that is only for the lanes that are awake. quiet_sites.h stands in for the others.
#pragma once

#include <boost/container/flat_map.hpp>
#include <ranges>

#include "cluster/judging/judge.h"
#include "cluster/judging/quiet_sites.h"
#include "results/row.h"
#include "store/final_ranges.h"

namespace sojourn::cluster {

class Agenda {
 public:
  /// What the worker is up against.
  struct Climate {
    Nanos now{};
    Nanos wall_now{};
    bool commits = false;  ///< What settles soon turns final, so it needs no provisional rows.
    bool thrifty = false;  ///< As the scheduler says.
    RollUps roll_ups = RollUps::none;
    bool reader_waits = false;
    bool disk_fills = false;  ///< There is no room for a backlog to gather.
  };

  using SecondsByLane = boost::container::flat_map<uint32_t, RangeSet>;  ///< By lane index.
  using FinalPtr = std::shared_ptr<const store::FinalRanges>;

  Agenda(NetworkTimelinePtr timeline, Shard shard, SurveyMemo& memo);
  Agenda(Agenda&&) = delete;  // Its parts refer to each other.

  [[nodiscard]] const NetworkTimeline& timeline() const { return *timeline_; }
  [[nodiscard]] const std::vector<LaneLife>& lanes() const { return timeline_->lanes(shard_); }
  /// Seconds from here on are live: their input stays in memory, and they go first.
  [[nodiscard]] Second live_from() const { return live_from_; }
  [[nodiscard]] Second overdue_before() const { return overdue_before_; }
  /// Whether the second's loss wait is about over, so that readers have waited longest for it.
  [[nodiscard]] bool is_urgent(Second second) const { return second <= overdue_before_; }

  /// Looks at the lanes whose input has changed, and once a second at all.
  void review(const Coverage& coverage, const FinalPtr& final, const Climate& climate);
  /// Since the last call.
  [[nodiscard]] bool has_opened_older_seconds();
  /// Another collector made the newest block. Call review() next.
  void note_foreign_block() { knows_chain_ = false; }

  // Handing out work.

  /// The oldest live second that is due, if any is.
  [[nodiscard]] std::optional<Second> next_live() const;
  /// Some live batches have waited long enough for a job that would skim them on its way.
  [[nodiscard]] bool must_skim(Nanos now) const;
  /// Adds the live batches that are to be skimmed, to an empty docket if there is none. Returns none if there is no
  /// work.
  [[nodiscard]] std::optional<Docket> with_skims(std::optional<Docket> docket);
  /// By how many seconds judging has fallen behind the input. Skims count, since lanes that are asleep wait for them.
  [[nodiscard]] Second lag() const;
  /// The input before this is not worth keeping in memory for live seconds.
  [[nodiscard]] Slot oldest_live_slot() const;
  /// The oldest second if it is urgent, and otherwise all that are due.
  [[nodiscard]] std::optional<Docket> take_live(const store::FinalRanges& final);
  /// Some seconds have left the live window for want of earlier input, which has since grown.
  [[nodiscard]] bool has_pressing() const { return !any_pressing_.empty(); }
  /// Some of those waited only for reviews, which have closed, or are what reviews wait for.
  [[nodiscard]] bool has_awaited() const { return !(any_awaited_ & any_pressing_).empty(); }
  /// The newest of them, which is the likeliest to be on time.
  [[nodiscard]] std::optional<Docket> take_pressing(const store::FinalRanges& final);
  /// Some of those were passed over unread, so losses in every shard wait for them.
  [[nodiscard]] bool has_passed_over() const { return !any_passed_over_.empty(); }
  /// The oldest of them, to be scouted. It stays among the pressing ones.
  [[nodiscard]] std::optional<Docket> take_passed_over(const store::FinalRanges& final);
  [[nodiscard]] bool has_backlog() const { return next_backlog().has_value(); }
  [[nodiscard]] std::optional<Second> next_backlog() const;
  [[nodiscard]] bool is_gathering() const { return is_gathering_ || quiet_.unread().overlaps(old_slots()); }
  /// The oldest that can finish, or else the newest that cannot. Or only skims, if those must go first.
  [[nodiscard]] std::optional<Docket> take_backlog(const store::FinalRanges& final);
  /// Asks each lane's seconds, as far as they lie in the era of the first.
  [[nodiscard]] std::optional<Docket> docket(const SecondsByLane& seconds, const store::FinalRanges& final) const;

  // What became of it. The lane may have gone to sleep meanwhile.

  /// Call before note_answer(). Unless it `is_whole`, some batches could not be read.
  void note_contents(Contents contents, bool is_whole);
  void note_answer(const Finding& finding);
  void put_back(const Question& question, bool is_unread = false);
  /// The reviews that these seconds waited for have closed.
  void note_reviewed(size_t lane_index, const RangeSet& seconds);
  /// The answer may have missed some input.
  void ask_again(const Question& question);
  /// They settled, but the outbox has had to drop their rows.
  void judge_again(size_t lane_index, const RangeSet& seconds);
  /// The board no longer has these seconds' rows of this kind.
  void note_unshown(size_t lane_index, const RangeSet& seconds, results::RowKind kind);
  /// The board no longer has these seconds, so they count as never shown.
  void withdraw(size_t lane_index, const RangeSet& seconds);

  // What blocks need.

  /// Whether some lanes have seconds that may turn final with no rows.
  [[nodiscard]] bool has_idle_seconds(const store::FinalRanges& final) const;
  /// Whether some sites do.
  [[nodiscard]] bool has_quiet_seconds(const FinalPtr& final) const { return !quiet_.gains(final).empty(); }
  [[nodiscard]] Rowless rowless(const FinalPtr& final) const;

  // What readers, scouts and the status need. These are in agenda_views.cpp.

  /// The indices of the lanes that are awake, in order.
  [[nodiscard]] const std::vector<uint32_t>& awake() const { return awake_; }
  /// With those that are asleep, and of which a reader of these seconds must be told something.
  [[nodiscard]] std::vector<uint32_t> lanes_for_a_reader(SlotRange seconds) const;
  /// With those that may have an open second before `overdue_before`, the oldest open one, or the newest final one.
  [[nodiscard]] std::vector<uint32_t> lanes_for_the_status(Second overdue_before) const;
  /// The first of `seconds` in which there may be something to scout, or their end.
  [[nodiscard]] Second first_to_scout(SlotRange seconds) const;

  /// Has the lane's live seconds among these given rows, and returns whether some are still to come. If `again` is
  /// likely, the next seconds get theirs unasked.
  bool ask_for_rows(size_t lane_index, SlotRange seconds, bool again);
  [[nodiscard]] bool is_asked_for(size_t lane_index, SlotRange seconds) const;
  /// Whether it keeps some open that a reader of roll-ups would have closed.
  [[nodiscard]] bool spares_idle_seconds() const { return spares_idle_; }
  [[nodiscard]] bool has_ripe_seconds() const;
  /// The seconds that have a batch in reach or are to get blind rows, and are not wholly final.
  [[nodiscard]] RangeSet open(size_t lane_index) const;
  /// Open seconds whose provisional rows are not on the board, and will not be soon.
  [[nodiscard]] RangeSet unshown(size_t lane_index, results::RowKind kind) const;
  /// Open seconds whose rows on the board may be behind their input.
  [[nodiscard]] RangeSet outdated(size_t lane_index) const;
  /// Those of them among `seconds` that have been shown, and by the clock should be final or were shown too soon.
  [[nodiscard]] RangeSet outdated_and_overdue(size_t lane_index, SlotRange seconds) const;
  /// Those of `seconds` that are live, and should have been shown by now.
  [[nodiscard]] RangeSet overdue_to_show(size_t lane_index, SlotRange seconds) const;
  /// Those in which a probe at the source has yet to be heard. Having no row then says nothing about the traffic.
  [[nodiscard]] RangeSet unheard(size_t lane_index, int direction, match::Segment segment, SlotRange seconds) const;
  /// Those after all streams ended. Their probes may be back, and spooling out of reach.
  [[nodiscard]] RangeSet after_the_end(size_t lane_index, int direction, SlotRange seconds) const;
  /// Those that the source's probes missed, and that get no blind rows since no probe of the lane was capturing.
  [[nodiscard]] RangeSet unwatched(size_t lane_index, int direction, match::Segment segment, SlotRange seconds) const;
  /// Whether the lane's open seconds among these lack input that may once have counted, here or at another replica.
  [[nodiscard]] bool may_have_lost_input(size_t lane_index, SlotRange seconds) const;
  /// The lane's probes that lack some of that second's reach.
  [[nodiscard]] std::vector<std::string> lacking(size_t lane_index, Second second) const;
  /// Whether the lane's `wan` or legs have an open second before this one, which may have had traffic.
  [[nodiscard]] bool is_wan_overdue(size_t lane_index, Second overdue_before) const;
  /// The overdue seconds that have input which no judge has read yet.
  [[nodiscard]] RangeSet unread() const;
  /// Those of the `unscouted` seconds whose unread input came on time, or may have. A second that is once absent from
  /// them has been read, and whatever comes for it later is a backlog.
  [[nodiscard]] RangeSet settle_owed(const RangeSet& unscouted);

 private:
  /// A lane's seconds that get no rows, because they may have had some in blocks that are lost.
  struct Barred {
    RangeSet all;
    RangeSet undecided;  ///< A probe that has yet to be heard may show that it never sent them.
    RangeSet closable;
  };

  struct LaneState {
    RangeSet busy;  ///< Not final, and with a slice in reach.
    RangeSet open;
    RangeSet ripe;                    ///< Open, with all of its usual reach there.
    RangeSet stale;                   ///< Input has come since its rows were made.
    RangeSet unread;                  ///< Input has come since it was last tried, and so scouted.
    RangeSet due;                     ///< Came due while live.
    RangeSet pressing;                ///< No longer live, or belated, but worth a try ahead of the backlog.
    RangeSet backlog;                 ///< Came due when it was old.
    RangeSet in_hand;                 ///< Its rows are being made.
    RangeSet shown;                   ///< Its rows have been made at least once.
    RangeSet premature;               ///< And that was before some of its own input came.
    RangeSet debut;                   ///< In hand for the first time.
    RangeSet asked;                   ///< A reader waits for its first rows.
    RangeSet wide;                    ///< Reads beyond the usual reach.
    RangeSet holed;                   ///< Shown, and not worth judging again until its probes' backlog comes.
    RangeSet resting;                 ///< No new input since the last sweep, or if old since `gathered_at`.
    std::array<RangeSet, 2> unshown;  ///< By results::RowKind.
    Slot progress = earliest_slot;
    bool is_untried = false;  ///< It began awake, and stays so until it has been judged.
    Nanos watched_until{};
    Nanos backlog_grew_at{};
    Nanos gathered_at{};
  };

  static SlotRange seconds_before(Second end) { return {earliest_slot, end}; }
  /// The first second whose end is not yet `slots` behind when the probes have reported through `progress`.
  static Second first_short_of(Slot slots, Slot progress) { return second_of(progress - slots); }

  /// The states of the lanes that are awake.
  [[nodiscard]] auto states() const {
    return awake_ | std::views::transform([this](uint32_t index) -> LaneState& { return *states_[index]; });
  }
  /// The lanes that are awake or end at a site which is wanted, in order.
  [[nodiscard]] std::vector<uint32_t> awake_or_at(const std::function<bool(SitePlace)>& is_wanted) const;
  /// The lane has a slice in reach of these seconds.
  void note_busy(config::Lane lane, const RangeSet& seconds);
  /// Wakes it, unless its sites can do all that there is to do.
  void try_waking(uint32_t index, RangeSet busy = {});
  void wake_odd_lanes();
  [[nodiscard]] bool has_work_of_its_own(uint32_t index) const;
  void put_lanes_to_sleep();
  [[nodiscard]] SlotRange old_slots() const;
  [[nodiscard]] std::optional<Second> next_old_skim() const;
  /// Of a lane that is asleep: the open seconds that may have rows, for all that has been skimmed.
  [[nodiscard]] RangeSet unskimmed(size_t index) const;
  void review_lane(size_t index, bool sweeping);
  /// The live seconds that get only the time which those that came on time leave.
  [[nodiscard]] RangeSet belated_seconds(size_t index) const;
  void review_open(size_t index);
  /// `unseen` are complete, and have no batch in reach. Returns those that are to get blind rows.
  [[nodiscard]] RangeSet review_idle(size_t index, RangeSet near, RangeSet unseen, const RangeSet& final,
                                     const Barred& barred);
  [[nodiscard]] RangeSet ripe_among(size_t index, RangeSet seconds) const;
  [[nodiscard]] Barred barred_seconds(size_t index, const RangeSet& unfinished) const;
  [[nodiscard]] RangeSet live_due(LaneState& lane, Slot progress, bool sweeping) const;
  [[nodiscard]] RangeSet backlog_due(LaneState& lane) const;
  /// Earlier seconds have had all that is coming from the probes that keep up, and time to turn final.
  [[nodiscard]] Second first_awaited() const;
  [[nodiscard]] bool is_watched(const LaneState& lane) const;
  [[nodiscard]] bool needs_rows(const LaneState& lane, Second second) const;
  void make_due(LaneState& lane, const RangeSet& seconds);
  void press(LaneState& lane, const RangeSet& seconds);
  void press_recent(size_t index, const RangeSet& changed);
  void press_what_others_wait_for();
  void stop_pressing_late_seconds();
  void shed_lag();
  [[nodiscard]] std::optional<Docket> take(RangeSet LaneState::*queue, RangeSet& any, SlotRange seconds,
                                           const store::FinalRanges& final);

  NetworkTimelinePtr timeline_;
  Shard shard_;
  Survey survey_;
  QuietSites quiet_;
  FinalPtr final_;                                  // As of the last review.
  std::vector<std::unique_ptr<LaneState>> states_;  // By lane index. Null while it is asleep.
  std::vector<uint32_t> awake_;
  bool knows_chain_ = false;  // Its lanes and sites have taken in all that other collectors' blocks say.
  std::optional<Nanos> skim_by_;
  Second skim_owed_from_ = latest_slot;  // What `overdue_before_` was when live batches began to wait for a skim.
  Nanos skims_rest_until_{};
  Nanos old_skims_rest_until_{};
  std::map<size_t, RangeSet> idle_;  // By lane index.
  // These hold at least the union over the lanes, so that an agenda with nothing to do is quick to ask.
  RangeSet any_due_;
  RangeSet any_pressing_;
  RangeSet any_backlog_;
  RangeSet any_awaited_;
  RangeSet any_passed_over_;
  RangeSet passed_over_;     // They left the live seconds unread, or were never among them here.
  RangeSet to_scout_first_;  // The recent ones of those, unless they were shed for want of time.
  bool opened_older_ = false;
  bool spares_idle_ = false;
  bool is_gathering_ = false;

  Climate climate_;
  Slot wait_slots_ = 0;  // From a second's end to the end of its usual reach.
  Second overdue_before_ = second_of(earliest_slot);
  Second live_from_ = second_of(earliest_slot);
  Second shown_before_ = second_of(earliest_slot);
  Nanos gathering_checked_at_{};
};

}  // namespace sojourn::cluster
