// Takes one shard from saved input to findings. Each lane that is awake has a plan, which says what to scout and judge.
// The job queue takes that as errands, and their findings go into the outbox.
#pragma once

#include <set>

#include "cluster/commit/outbox.h"
#include "cluster/judging/lane_work.h"
#include "cluster/notices/notice_desk.h"
#include "cluster/notices/unscouted.h"

namespace sojourn::cluster {

/// What all of a collector's shards share.
struct JudgingContext {
  Loop& loop;
  Scheduler& scheduler;
  const Agreement& agreement;
  const Chains& chains;
  const Coverage& coverage;
  Intake& intake;
  store::InputStore& store;
  Outboxes& outboxes;
  Task on_room;
  Signal on_older_seconds;           ///< Some lane's oldest open second is older than it was, and not of the present.
  Signal on_rows;                    ///< Some that a reader may be waiting for have been made.
  RollUps roll_ups = RollUps::none;  ///< Asked of any collector.
  /// Earlier seconds may be final under a head that no running collector has heard of.
  Second heads_known_from = earliest_slot;
  Nanos clock_error{};                  ///< By the other collectors' clocks.
  std::shared_ptr<NoticeDesk> notices;  ///< Set before the first job.
  SurveyMemo survey_memo;
  std::array<Nanos, 3> usual_costs{};  ///< By Work, for a lane whose own is not known yet.

  [[nodiscard]] Nanos wall_now() const { return loop.wall_now() - clock_error; }
};

/// A shard's share of a query's provisional rows.
struct Provisional : UnfinalRows {
  Second losses_before = earliest_slot;           ///< Another replica may have shown losses in these seconds.
  Second doubted_before = losses_before;          ///< The same, allowing for replicas that are out of reach.
  std::vector<std::pair<Shard, Docket>> dockets;  ///< What is not in memory, and must be judged for this reader.
  std::set<config::Lane> incomplete;              ///< The dockets leave some of these lanes' rows out.
  std::set<config::Lane> behind;                  ///< Of those: another replica may have shown more losses.
  results::Silences silences;                     ///< `verdicts` and `dockets` may still have rows for some.

  void lack(std::span<const LaneLife> lanes) {
    for (const LaneLife& life : lanes) incomplete.insert(life.lane);
  }
  void doubt(config::Lane lane) {
    incomplete.insert(lane);
    behind.insert(lane);
  }
  void lack(const Docket& docket) {
    for (const Question& question : docket.questions) incomplete.insert(question.lane);
  }
};

class ShardWork final : public ErrandSource {
 public:
  ShardWork(JudgingContext& context, Shard shard) : context_(context), shard_(shard) {}

  [[nodiscard]] bool acting() const { return acting_; }
  /// A standby keeps nothing in memory, and reads the input from disk when it steps in.
  void set_acting(bool acting);
  /// Live seconds are waiting for it, and not for their input.
  [[nodiscard]] bool is_late() const;
  /// By how many seconds, if so.
  [[nodiscard]] Second lag() const;
  [[nodiscard]] bool spares_idle_seconds() const { return acting_ && open_->spares_idle_seconds(); }
  [[nodiscard]] bool has_old_seconds_in_view() const;
  /// For a standby: whether some second has all of its input and is not final.
  [[nodiscard]] bool has_ripe_seconds();

  /// Looks at the input.
  void review();
  /// Takes note of commits and reviews.
  void carry_on();

  // These are in shard_errands.cpp.
  [[nodiscard]] std::optional<Offer> offer(Work work) const override;
  [[nodiscard]] Errand take(Work work, Nanos room) override;

  /// Call once a slot. A notice must reach its probe within the loss wait, so input is scouted as it comes.
  void call_scouts();
  /// The first live slot that it has yet to scout, if that has waited so long that its notices may come too late.
  [[nodiscard]] std::optional<Slot> overdue_to_scout() const;
  /// The overdue seconds that may yet yield a notice.
  [[nodiscard]] Unscouted unscouted();

  /// What its lanes' live joins take, or last took.
  [[nodiscard]] size_t live_bytes() const { return live_bytes_; }
  [[nodiscard]] size_t largest_lane_bytes() const;
  [[nodiscard]] bool keeps_joins() const { return keeps_joins_; }
  /// Without room for them, each errand reads its input again, and scouts are called less often.
  void set_keeping_joins(bool keeps_joins);

  // These are in shard_reading.cpp.

  /// Starts on the rows of live seconds that the query lacks. Returns whether it should wait for them.
  [[nodiscard]] bool prepare(const results::Query& query);
  /// Call straight after prepare().
  void collect(const results::Query& query, Provisional& provisional);

  /// In shard_status.cpp.
  void describe(Digest& digest) const;

 private:
  using LanePtr = std::shared_ptr<LaneWork>;
  /// Each lane that has work of one kind, with its oldest second.
  using Line = std::set<std::pair<Second, uint32_t>>;
  struct Trip;

  /// Stands for the skims, among lane indices.
  static constexpr uint32_t skims_index = UINT32_MAX;

  /// The reading of batches for the lanes that are asleep.
  struct Skimming {
    bool is_away = false;
    Nanos rests_until{};
    Nanos cost{};
  };

  void start_afresh();
  void survey(bool reader_waits = false);
  void follow_the_input();
  void review_lane(uint32_t index, bool sweeping);
  /// Call whenever its plan may have changed.
  void follow_plan(uint32_t index, LaneWork& lane);
  void line_up(uint32_t index, LaneWork& lane);
  void call_scouts(LaneWork& lane);
  /// `since` is when the input may first have been there.
  void call_for_skims(Nanos since);
  void follow_reviews();
  void forget_lane(uint32_t index);
  /// Null if it is asleep, or this collector stands by.
  [[nodiscard]] LaneWork* lane_at(uint32_t index) const;
  [[nodiscard]] Second seconds_behind() const;
  void note_if_free();

  /// The lane whose errand is next, and its first second.
  [[nodiscard]] std::optional<std::pair<Second, uint32_t>> first_in_line(Work work) const;
  /// Null if the errand cannot start.
  [[nodiscard]] Bench* bench_for(Work work, LaneWork& lane) const;
  [[nodiscard]] Nanos cost_of(Work work, const LaneWork& lane) const;
  [[nodiscard]] SlotRange old_slots() const;
  [[nodiscard]] std::optional<Second> next_skim(Work work) const;
  [[nodiscard]] Errand take_skims(Work work);
  /// Asks each lane's seconds, as far as they lie in the era of the first.
  [[nodiscard]] Docket docket_for(const SecondsByLaneIndex& seconds) const;
  void fill_in(Trip& trip, LaneWork& lane, const Bench& bench) const;
  void note_trip(Trip& trip, LaneWork& lane, Bench& bench);
  void note_findings(const Findings& findings);
  void take_in(Finding finding, uint64_t errand);

  /// Of those that the query concerns.
  [[nodiscard]] std::vector<uint32_t> lanes_for(const results::Query& query, SlotRange seconds, bool needs_all) const;
  /// Open seconds whose provisional rows are not on the board, and will not be soon.
  [[nodiscard]] RangeSet unshown(uint32_t index, results::RowKind kind) const;
  /// Open seconds whose rows on the board may be behind their input.
  [[nodiscard]] RangeSet outdated(uint32_t index) const;
  /// Those of them among `seconds` that have been shown, and by the clock should be final or were shown too soon.
  [[nodiscard]] RangeSet outdated_and_overdue(uint32_t index, SlotRange seconds) const;
  /// Those of `seconds` that are live, and should have been shown by now.
  [[nodiscard]] RangeSet overdue_to_show(uint32_t index, SlotRange seconds) const;
  /// Those that the review of any of the lane's probes is known to have closed.
  [[nodiscard]] RangeSet reviewed_seconds(config::Lane lane) const;
  void note_silences(uint32_t index, const results::Query& query, SlotRange seconds, results::Silences& all) const;
  void describe_holdups(Digest& digest) const;
  void describe_clocks(Digest& digest) const;

  [[nodiscard]] Line& line(Work work) { return lines_.at(static_cast<size_t>(work)); }
  [[nodiscard]] const Line& line(Work work) const { return lines_.at(static_cast<size_t>(work)); }
  [[nodiscard]] const match::ReviewsPtr& reviews() const { return context_.notices->reviewer().reviews(); }
  [[nodiscard]] const Chains::Tip& tip() const { return context_.chains.tip(shard_); }
  [[nodiscard]] const store::FinalRanges& final() const { return *tip().final; }

  JudgingContext& context_;
  Shard shard_;
  Outbox& outbox_ = context_.outboxes[shard_];
  bool acting_ = false;
  bool keeps_joins_ = true;
  std::optional<OpenLanes> open_;
  Outlook outlook_;
  std::map<uint32_t, LanePtr> lanes_;
  std::array<Line, 3> lines_;           // By Work.
  std::multiset<Second> live_in_hand_;  // The last second of each live errand.
  std::shared_ptr<Shelf> shelf_;
  // Old batches cost more to find than a thin lane's do to judge, and are needed twice: by scouts, and by verdicts.
  std::shared_ptr<Shelf> old_shelf_;
  match::ReviewsPtr seen_reviews_;
  uint64_t errands_ = 0;
  uint64_t first_valid_errand_ = 0;  // Earlier ones belong to plans that are gone.
  size_t live_bytes_ = 0;
  Nanos free_at_{};  // When no overdue second was last due.

  // The first three are Unix times, as in LaneWork.
  Nanos scouts_called_at_{};
  std::optional<Nanos> skims_called_at_;
  std::optional<Nanos> skimming_since_;
  Second skims_owed_from_ = latest_slot;  // What was overdue when they were called.
  uint64_t calls_ = 0;
  Skimming live_skims_;
  Skimming old_skims_;
  RangeSet once_read_;  // Overdue seconds that have had no unread input. Whatever comes for them later is a backlog.

  // By lane index and direction, then by kind of fault: segments settle apart, and each has its own clocks.
  std::map<std::pair<uint32_t, int>, std::map<std::string, std::pair<std::string, Nanos>>> blame_;
  std::map<std::string, Nanos> contradictions_;  // Of the circuits, with when each was last found.
};

}  // namespace sojourn::cluster
