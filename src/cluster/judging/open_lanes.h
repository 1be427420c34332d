// Works out which seconds of a shard's lanes are open, from what the disks hold and what is final.
//
// Only the lanes that are awake have any state. quiet_sites.h stands in for the others.
#pragma once

#include <ranges>

#include "cluster/judging/quiet_sites.h"
#include "store/final_ranges.h"

namespace sojourn::cluster {

inline SlotRange seconds_before(Second end) { return {earliest_slot, end}; }
/// The first second whose end is not yet `slots` behind when the probes have reported through `progress`.
inline Second first_short_of(Slot slots, Slot progress) { return second_of(progress - slots); }

class OpenLanes {
 public:
  struct Climate {
    Nanos now{};
    Nanos wall_now{};
    bool is_strained = false;
    RollUps roll_ups = RollUps::none;
    bool reader_waits = false;
  };

  /// They are given a lane's index.
  struct Listeners {
    /// The lane has woken, or has news. Once a second all are looked at, which the flag says.
    std::function<void(uint32_t, bool)> on_review;
    std::function<void(uint32_t)> on_sleep;
  };

  using FinalPtr = std::shared_ptr<const store::FinalRanges>;

  OpenLanes(NetworkTimelinePtr timeline, Shard shard, SurveyMemo& memo, Listeners listeners);
  OpenLanes(OpenLanes&&) = delete;  // Its parts refer to each other.

  [[nodiscard]] const NetworkTimeline& timeline() const { return *timeline_; }
  [[nodiscard]] const std::vector<LaneLife>& lanes() const { return timeline_->lanes(shard_); }
  [[nodiscard]] const Survey& survey() const { return survey_; }
  [[nodiscard]] const QuietSites& quiet() const { return quiet_; }

  /// A reader gets rows for every live second before this, whoever is late.
  [[nodiscard]] Second shown_before() const { return shown_before_; }
  /// The loss wait of earlier seconds is over, by the newest input.
  [[nodiscard]] Second overdue_before() const { return overdue_before_; }
  /// Earlier seconds have had all that is coming from the probes that keep up, and time to turn final.
  [[nodiscard]] Second live_from() const { return live_from_; }
  /// From a second's end to the end of its usual reach.
  [[nodiscard]] Slot wait_slots() const { return wait_slots_; }

  /// Looks at the lanes whose input has changed, and once a second at all.
  void review(const Coverage& coverage, const FinalPtr& final, const Climate& climate);
  /// Since the last call.
  [[nodiscard]] bool has_opened_older_seconds();
  /// Another collector made the newest block. Call review() next.
  void note_foreign_block() { knows_chain_ = false; }
  void note_contents(Contents contents);
  /// All of the lane's input has been read once.
  void note_read(size_t lane_index);

  // What blocks need.

  /// Whether some lanes have seconds that may turn final with no rows.
  [[nodiscard]] bool has_idle_seconds(const store::FinalRanges& final) const;
  /// Whether some sites do.
  [[nodiscard]] bool has_quiet_seconds(const FinalPtr& final) const { return !quiet_.gains(final).empty(); }
  [[nodiscard]] Rowless rowless(const FinalPtr& final) const;

  // What readers, scouts and the status need. These are in open_lanes_views.cpp.

  /// The lanes that are awake, and those of which a reader of these seconds must be told something.
  [[nodiscard]] std::vector<uint32_t> lanes_for_a_reader(SlotRange seconds) const;
  /// With those that may have an open second before `overdue_before`, the oldest open one, or the newest final one.
  [[nodiscard]] std::vector<uint32_t> lanes_for_the_status(Second overdue_before) const;
  /// The first of `seconds` in which there may be something to scout, or their end.
  [[nodiscard]] Second first_to_scout(SlotRange seconds) const;
  /// Whether it keeps some open that a reader of roll-ups would have closed.
  [[nodiscard]] bool spares_idle_seconds() const { return spares_idle_; }
  [[nodiscard]] bool has_ripe_seconds() const;
  /// The seconds that have a batch in reach or are to get blind rows, and are not wholly final.
  [[nodiscard]] RangeSet open(size_t lane_index) const;
  /// Of a lane that is asleep: the open seconds that may have rows, for all that has been skimmed.
  [[nodiscard]] RangeSet unskimmed(size_t lane_index) const;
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
    bool is_unread = false;  ///< It began awake, and stays so until its input has been read.
  };

  /// The lanes that are awake or end at a site which is wanted, in order.
  [[nodiscard]] std::vector<uint32_t> awake_or_at(const std::function<bool(SitePlace)>& is_wanted) const;
  /// The lane has a slice in reach of these seconds.
  void note_busy(config::Lane lane, const RangeSet& seconds);
  /// Wakes it, unless its sites can do all that there is to do.
  void try_waking(uint32_t index, RangeSet busy = {});
  void wake_odd_lanes();
  [[nodiscard]] bool has_work_of_its_own(uint32_t index) const;
  void put_lanes_to_sleep();
  void review_open(size_t index);
  /// `unseen` are complete, and have no batch in reach. Returns those that are to get blind rows.
  [[nodiscard]] RangeSet review_idle(size_t index, RangeSet near, RangeSet unseen, const RangeSet& final,
                                     const Barred& barred);
  [[nodiscard]] bool has_ripe_seconds(size_t index) const;
  [[nodiscard]] Barred barred_seconds(size_t index, const RangeSet& unfinished) const;

  NetworkTimelinePtr timeline_;
  Shard shard_;
  Listeners listeners_;
  Survey survey_;
  QuietSites quiet_;
  FinalPtr final_;                                  // As of the last review.
  std::vector<std::unique_ptr<LaneState>> states_;  // By lane index. Null while it is asleep.
  std::vector<uint32_t> awake_;
  bool knows_chain_ = false;         // Its lanes and sites have taken in all that other collectors' blocks say.
  std::map<size_t, RangeSet> idle_;  // By lane index.
  bool opened_older_ = false;
  bool spares_idle_ = false;

  Climate climate_;
  Slot wait_slots_ = 0;
  Second overdue_before_ = second_of(earliest_slot);
  Second live_from_ = second_of(earliest_slot);
  Second shown_before_ = second_of(earliest_slot);
};

}  // namespace sojourn::cluster
