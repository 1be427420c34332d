// Takes one shard from saved input to proposed blocks: the agenda says what to judge, judges run off the loop, their
// findings go on the board, and what has settled there is proposed.
#pragma once

#include "cluster/board.h"
#include "cluster/proposer.h"

namespace sojourn::cluster {

enum class Urgency : uint8_t { overdue, early, backlog };

/// What all of a collector's workers share.
struct Workshop {
  Loop& loop;
  const Agreement& agreement;
  const Chains& chains;
  const Coverage& coverage;
  Intake& intake;
  store::InputStore& store;
  Proposer& proposer;
  size_t most_jobs = 0;  ///< Of judging.
  size_t jobs = 0;
  size_t backlog_jobs = 0;
  Task on_room;
  std::shared_ptr<Bin> bin = std::make_shared<Bin>();
  /// Live jobs have been slow. Stepping in for a peer would then only put two collectors to work on one shard.
  Nanos overloaded_until{};
};

/// A shard's share of a query's provisional rows.
struct Provisional {
  Second losses_before = earliest_slot;  ///< Another replica may have shown losses in these seconds.
  std::vector<VerdictPtr> verdicts;
  std::vector<std::pair<Shard, Docket>> dockets;  ///< What is not in memory, and must be judged for this reader.
  ShardSet incomplete = 0;                        ///< The dockets leave some of that out.
};

class Worker {
 public:
  Worker(Workshop& workshop, Shard shard);

  [[nodiscard]] bool acting() const { return acting_; }
  /// A standby keeps nothing in memory, and reads the input from disk when it steps in.
  void set_acting(bool acting);
  /// It has only just stepped in, and has not yet judged the live seconds.
  [[nodiscard]] bool warming_up() const { return acting_ && warming_up_; }

  /// Looks at the input, and starts whatever can be started.
  void work();
  /// Starts what can be started, without looking at the input again.
  void carry_on();
  /// For a standby: whether some second has all of its input and is not final.
  [[nodiscard]] bool has_ripe_seconds();

  void collect(const results::Query& query, Provisional& provisional);
  void describe(Digest& digest) const;

 private:
  void start_afresh();
  void survey();
  [[nodiscard]] bool has_room(Urgency urgency) const;
  void judge(Docket docket, Urgency urgency, Slot forget_before);
  void note(const Docket& docket, Findings findings, uint64_t job);
  void propose();
  [[nodiscard]] bool committing() const;
  [[nodiscard]] const store::FinalRanges& final() const { return *shop_.chains.tip(shard_).final; }

  Workshop& shop_;
  Shard shard_;
  bool acting_ = false;
  bool warming_up_ = false;
  uint64_t jobs_ = 0;
  uint64_t first_valid_job_ = 0;  // Earlier ones belong to an agenda that is gone.
  std::optional<Agenda> agenda_;
  Board board_;
  std::shared_ptr<Judge> live_judge_;
  bool judging_live_ = false;
  bool judging_backlog_ = false;
  bool proposing_ = false;
  bool has_overdue_ = false;  // On the board, since the last proposal.
  Nanos next_proposal_{};
  uint64_t seen_height_ = 0;
  Nanos waiting_since_{};  // For a commit.
  Nanos unshelved_at_{};
  Nanos trimmed_at_{};
  std::map<std::pair<uint32_t, int>, std::pair<std::string, Nanos>> blame_;  // By lane index and direction.
};

}  // namespace sojourn::cluster
