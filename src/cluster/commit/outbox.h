// Takes findings from judging to final rows. Drafts go on a shard's board, and settled rows into its queue. All shards
// propose their blocks together, in rounds.
#pragma once

#include <deque>

#include "cluster/commit/board.h"
#include "cluster/commit/commit_timing.h"
#include "cluster/commit/proposer.h"

namespace sojourn::cluster {

/// Rows that are not final, for a reader. No draft counts in a segment that has settled rows.
struct UnfinalRows {
  std::vector<VerdictPtr> verdicts;
  std::vector<store::SettledRowsPtr> settled;
};

class Outboxes;

/// One shard's.
class Outbox {
 public:
  using FinalPtr = std::shared_ptr<const store::FinalRanges>;

  /// What it asks of whoever judges the shard.
  struct Judging {
    NetworkTimelinePtr timeline;  ///< Lane indices are of this one.
    std::function<Rowless(const FinalPtr&)> rowless;
    std::function<bool(const store::FinalRanges&)> has_idle_seconds;  ///< A reader may be waiting for those.
    std::function<bool(const FinalPtr&)> has_quiet_seconds;
    std::function<Second()> live_from;
  };

  struct News {
    bool is_foreign = false;     ///< Another collector made the newest block.
    SecondsByLaneIndex dropped;  ///< What had settled in these is gone, and must be judged again.
    Board::Trimmed unshown;
  };

  Outbox(Outboxes& all, Shard shard) : all_(all), shard_(shard) {}

  /// Forgets all findings. With no `judging` this collector stands by.
  void start_afresh(std::optional<Judging> judging);
  /// `finding` has been through encode_settled(). It takes the place of what older jobs found for the segments that it
  /// was asked. `job` grows with the time at which its input was surveyed.
  void add(Finding finding, uint64_t job);
  /// Takes note of commits. Call it on `Outboxes::on_change`, and then `Outboxes::plan_round()`.
  [[nodiscard]] News carry_on();

  /// Peers drop the slices of final lanes, so input is whole only for a replica that knows what is final.
  [[nodiscard]] bool can_judge() const;
  /// What settles soon turns final.
  [[nodiscard]] bool committing() const;
  /// So much awaits a commit that judging more of the backlog would only fill memory.
  [[nodiscard]] bool is_full() const { return queue_.is_full(); }
  /// The segments that wait here to turn final, except those that read a gap, whose place a batch may yet take.
  [[nodiscard]] match::SegmentSet firm(Second second, uint32_t lane_index) const;

  // What readers need.

  [[nodiscard]] Board& board() { return board_; }
  [[nodiscard]] const Board& board() const { return board_; }
  void collect(SlotRange seconds, results::RowKind kind, const std::function<bool(const Question&)>& concerns,
               UnfinalRows& rows) const;
  /// Those of the lane's `seconds` in which the segment has settled rows, or has settled with none for good.
  [[nodiscard]] RangeSet answered(uint32_t lane_index, int direction, match::Segment segment, SlotRange seconds) const;
  /// Those whose settled rows are gone, and that carry_on() will name once blocks can be committed.
  [[nodiscard]] RangeSet dropped(uint32_t lane_index) const;

 private:
  friend class Outboxes;

  [[nodiscard]] const Chains::Tip& tip() const;
  [[nodiscard]] bool can_propose() const;
  /// When it wants a round of commits to begin. It joins any that begins sooner.
  [[nodiscard]] Nanos propose_by();
  void propose(int64_t backlog_bytes);
  void spill();

  Outboxes& all_;
  Shard shard_;
  std::optional<Judging> judging_;
  uint64_t starts_ = 0;  // Calls of start_afresh().
  Board board_;
  SettledQueue queue_;
  bool proposing_ = false;
  std::optional<results::Hash> proposed_;  // The last block. Its rows stay in the queue until it is the tip.
  int failures_ = 0;                       // Of proposals, in a row.
  std::optional<Nanos> propose_by_;
  Nanos next_proposal_{};
  Head seen_head_;
  Nanos waiting_since_{};  // For a commit.
  Nanos retold_at_{};      // Of the rows that were dropped.
  std::optional<Nanos> spilling_since_;
};

class Outboxes {
 public:
  struct Parts {
    Loop& loop;
    Disk& disk;
    const store::InputStore& store;
    const Agreement& agreement;
    const Peers& peers;
    const Chains& chains;
    Proposer& proposer;
  };

  explicit Outboxes(const Parts& parts);

  [[nodiscard]] Outbox& operator[](Shard shard) { return outboxes_[shard]; }
  void plan_round();
  /// The disk gets these back once blocks can be committed, or when it needs them.
  [[nodiscard]] uint64_t spilled_bytes() const;

  Signal on_change;  ///< Some outbox has news, or may be able to propose.

 private:
  friend class Outbox;

  void begin_round();

  Parts the_;
  store::SpillFiles spill_files_;
  CommitTiming timing_;
  std::deque<Outbox> outboxes_;
  Paced round_;
  Nanos round_due_ = Nanos::max();
  Timer round_timer_;
};

}  // namespace sojourn::cluster
