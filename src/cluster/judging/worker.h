// Takes one shard from saved input to proposed blocks: the agenda says what to judge, judges run off the loop, and
// their findings go into the outbox.
#pragma once

#include <set>

#include "cluster/commit/outbox.h"
#include "cluster/judging/agenda.h"
#include "cluster/judging/waiting_room.h"
#include "cluster/notices/notice_desk.h"
#include "cluster/notices/unscouted.h"

namespace sojourn::cluster {

/// What all of a collector's workers share.
struct WorkerContext {
  Loop& loop;
  Scheduler& scheduler;
  const Agreement& agreement;
  const Chains& chains;
  const Coverage& coverage;
  Intake& intake;
  store::InputStore& store;
  Outboxes& outboxes;
  Task on_room;
  Signal on_older_seconds;  ///< Some lane's oldest open second is older than it was, and not of the present.
  Signal on_rows;           ///< Some that a reader may be waiting for have been made.
  std::shared_ptr<Bin> bin = std::make_shared<Bin>();
  RollUps roll_ups = RollUps::none;  ///< Asked of any collector.
  /// Earlier seconds may be final under a head that no running collector has heard of.
  Second heads_known_from = earliest_slot;
  Nanos clock_error{};                  ///< By the other collectors' clocks.
  std::shared_ptr<NoticeDesk> notices;  ///< Set before the first job.
  SurveyMemo survey_memo;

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

class Worker {
 public:
  Worker(WorkerContext& context, Shard shard);

  [[nodiscard]] bool acting() const { return acting_; }
  /// A standby keeps nothing in memory, and reads the input from disk when it steps in.
  void set_acting(bool acting);
  /// Live seconds are waiting for it, and not for their input.
  [[nodiscard]] bool is_late() const;
  /// By how many seconds, if so.
  [[nodiscard]] Second lag() const;
  /// A job has not come back for so long that its disk must hang. It counts even after the shard is handed on.
  [[nodiscard]] bool is_hung() const;
  [[nodiscard]] bool spares_idle_seconds() const { return acting_ && agenda_->spares_idle_seconds(); }
  [[nodiscard]] bool has_old_seconds_in_view() const;
  /// For a standby: whether some second has all of its input and is not final.
  [[nodiscard]] bool has_ripe_seconds();

  /// Looks at the input.
  void review();
  /// Takes note of commits.
  void carry_on();

  /// The second that judge_live() would start with, if it can start.
  [[nodiscard]] std::optional<Second> next_live() const;
  void judge_live();
  /// A notice must reach its probe within the loss wait, so the newest slots are scouted before their second is over.
  [[nodiscard]] bool can_scout() const;
  /// Its scouts would soon be late.
  [[nodiscard]] bool must_scout() const;
  void scout();
  [[nodiscard]] bool can_scout_passed_over() const { return can_judge_live() && agenda_->has_passed_over(); }
  void scout_passed_over();
  /// The first live slot that it has yet to scout, if that has waited so long that its notices may come too late.
  [[nodiscard]] std::optional<Slot> overdue_to_scout() const;
  [[nodiscard]] bool can_judge_pressing() const;
  [[nodiscard]] bool can_judge_awaited() const { return can_judge_pressing() && agenda_->has_awaited(); }
  void judge_pressing();
  /// It is part of the way through a run of old seconds, and holds their input in memory.
  [[nodiscard]] bool is_in_backlog() const { return backlog_.judge || backlog_.busy; }
  /// The oldest second that waits for judge_backlog(), if it can start.
  [[nodiscard]] std::optional<Second> next_backlog() const;
  void judge_backlog();
  /// The overdue seconds that may yet yield a notice.
  [[nodiscard]] Unscouted unscouted();

  // With no room for its live joins, a shard takes turns: once a second it reads its input again, judges the
  // seconds that are due, and lets all of it go.

  /// What those joins take, or last took.
  [[nodiscard]] size_t live_bytes() const { return live_.bytes; }
  [[nodiscard]] bool takes_turns() const { return next_turn_.has_value(); }
  void set_taking_turns(bool takes_turns);
  [[nodiscard]] bool is_in_turn() const { return takes_turns() && live_.judge; }
  /// Since when it has waited for begin_turn(), if it does.
  [[nodiscard]] std::optional<Nanos> turn_due() const;
  void begin_turn();
  /// Returns what they took. The run reads them again.
  size_t drop_backlog_joins();

  /// Starts on the rows of live seconds that the query lacks. Returns whether it should wait for them.
  [[nodiscard]] bool prepare(const results::Query& query);
  /// Call straight after prepare().
  void collect(const results::Query& query, Provisional& provisional);
  void describe(Digest& digest) const;

 private:
  /// One job at a time uses its judge.
  struct Bench {
    std::shared_ptr<Judge> judge;
    bool busy = false;
    size_t bytes = 0;  ///< That the judge held after its last job.
    Nanos started_at{};
    Nanos took{};     ///< Its last job.
    RangeSet unread;  ///< What its job is the first to scout.
  };

  void start_afresh();
  [[nodiscard]] std::shared_ptr<Judge> new_judge() const;
  [[nodiscard]] bool can_judge_live() const { return can_judge() && live_.judge && !live_.busy; }
  void end_turn();
  void note_if_free();
  void survey(bool reader_waits = false);
  [[nodiscard]] bool can_judge() const { return outbox_.can_judge(); }
  void strike_what_is_known(Question& question);
  void leave_rows_to_readers(const Question& question);
  void run(Bench& bench, Docket docket, std::function<Findings(Judge&, const Docket&)> hear);
  void note(const Docket& docket, Findings findings, uint64_t job, bool is_backlog);
  /// Puts it in the outbox.
  void take_in(Finding finding, uint64_t job);
  /// Of those that the query concerns.
  [[nodiscard]] std::vector<uint32_t> lanes_for(const results::Query& query, SlotRange seconds, bool needs_all) const;
  /// The next seconds that are to be scouted, none of which is before `from` unless it is the newest.
  [[nodiscard]] std::optional<Docket> begin_scouting(Second from);
  void run_live(std::optional<Docket> docket, Slot oldest);
  void resume_reviewed();
  /// Those that the review of any of the lane's probes is known to have closed.
  [[nodiscard]] RangeSet reviewed_seconds(config::Lane lane) const;
  void note_silences(size_t lane_index, const results::Query& query, SlotRange seconds, results::Silences& all) const;
  [[nodiscard]] bool committing() const { return outbox_.committing(); }
  [[nodiscard]] const Chains::Tip& tip() const { return context_.chains.tip(shard_); }
  [[nodiscard]] const store::FinalRanges& final() const { return *tip().final; }

  WorkerContext& context_;
  Shard shard_;
  bool acting_ = false;
  uint64_t jobs_ = 0;
  uint64_t first_valid_job_ = 0;       // Earlier ones belong to an agenda that is gone.
  std::map<uint64_t, Nanos> running_;  // When each job began.
  int patience_ = 1;                   // With a job, in multiples of the usual.
  std::optional<Agenda> agenda_;
  Outbox& outbox_ = context_.outboxes[shard_];
  WaitingRoom unreviewed_;
  Bench live_;
  Bench backlog_;
  PieceSize backlog_seconds_{1, 16};  // For one job.
  // The bytes that one job reads, while jobs may be long. The next goes on from there.
  PieceSize backlog_reading_{4 << 10, 64 << 20};
  bool has_read_in_vain_ = false;  // The backlog's joins were dropped.
  Nanos free_at_{};                // When no urgent second was last due.
  Nanos fresh_job_at_{};           // When seconds that were not urgent were last judged.
  Nanos scouted_at_{};
  Nanos scouted_until_{};  // The Unix time up to which live input has been scouted.
  std::optional<Nanos> next_turn_;
  // By lane index and direction, then by kind of fault: segments settle apart, and each has its own clocks.
  std::map<std::pair<uint32_t, int>, std::map<std::string, std::pair<std::string, Nanos>>> blame_;
  std::map<std::string, Nanos> contradictions_;  // Of the circuits, with when each was last found.
};

}  // namespace sojourn::cluster
