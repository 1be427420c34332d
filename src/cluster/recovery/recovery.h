// Carries out `recover`: gives a lost etcd what the collectors know, then writes off what no collector holds.
#pragma once

#include <set>

#include "cluster/commit/chains.h"
#include "cluster/input/intake.h"
#include "cluster/input/probe_liveness.h"
#include "cluster/orders/admin.h"
#include "cluster/recovery/succession.h"
#include "cluster/recovery/write_off.h"

namespace sojourn::cluster {

class Recovery {
 public:
  using Reply = std::function<void(Outcome)>;

  struct Parts {
    Loop& loop;
    Agreement& agreement;
    Peers& peers;
    Chains& chains;
    const store::Archive& archive;
    const Intake& intake;
    ProbeRuns& probe_runs;
    const ProbeLiveness& liveness;
    const Succession& succession;
  };

  /// `is_veteran` is as in confirmers.h.
  Recovery(const Parts& parts, bool is_veteran);

  void carry_out(const order::Recover& order, const Reply& reply);
  /// Some probe of this reign follows a version of the network file that is newer than the charter's.
  [[nodiscard]] bool hears_of_a_lost_file() const;

 private:
  /// What a probe's status says of its reports.
  struct Owed {
    Slot from = 0;                ///< The first slot that it may yet send.
    bool is_everything = false;   ///< It owes its folder's first slot, so it tells of no batch that was acknowledged.
    bool is_witness = false;      ///< Its folder has reported to this reign.
    bool has_no_backlog = false;  ///< Of what it has sent, it owes only the last moments.
    bool owes_earlier_gap = false;
  };
  /// One order, as far as it has got.
  struct Attempt {
    Reply reply;
    order::Recover order;
    /// For each probe that has been heard. It is noted before the other collectors are sounded, so that every earlier
    /// batch which any of them holds is known here when it is looked for.
    std::map<config::ProbeId, Owed> owed;
    std::vector<Peer*> heard;
    ShardRecords records;
    std::array<std::vector<Stock>, shard_count> stocks;
    Spans spans;
    Agreement::UnfinishedByShard unfinished;
  };
  struct Look {
    Nanos at{};
    std::map<config::ProbeId, RangeSet> lost;
    RangeSet awaited;  ///< Those of them that some second reads.
  };
  /// What the collectors know of the time before etcd was lost.
  enum class Memory : uint8_t {
    living,    ///< One of them has run since.
    saved,     ///< What is on their disks, and nothing shows that there was more.
    outdated,  ///< The cluster had gone further than any disk shows.
  };
  using AttemptPtr = std::shared_ptr<Attempt>;

  void restore_etcd(const AttemptPtr& attempt);
  void choose_heads(const AttemptPtr& attempt, std::span<const StagedBlock> staged);
  void weigh_the_disks(const AttemptPtr& attempt);
  void write_heads(const AttemptPtr& attempt, Memory memory);
  void adopt_probes(const AttemptPtr& attempt);
  void look_for_losses(const AttemptPtr& attempt);
  void take_stock(const AttemptPtr& attempt, const Task& done);
  void take_own_stock(const Peers::Respond<TakeStock>& respond) const;
  [[nodiscard]] Result<std::vector<Bridge>> plan_bridges(const Attempt& attempt) const;
  void write_off(const AttemptPtr& attempt);
  [[nodiscard]] bool has_lost_probe_runs() const;
  void recall_terms(const Attempt& attempt) const;
  void give_up_input(const AttemptPtr& attempt);
  void leave_accounts_open(const AttemptPtr& attempt);
  /// Does for the charter's unaccounted probes what the order could not, as they come to be heard.
  void account_for_probes();
  void settle_accounts(const std::map<config::ProbeId, Owed>& owed);
  void conclude(const Attempt& attempt);
  /// `unstaged` are the shards whose bridge some replica in reach has not saved.
  void commit(const AttemptPtr& attempt, const std::vector<Bridge>& bridges, ShardSet unstaged);
  /// Calls `done` with the replies of all that were heard, or else tells the administrator who failed.
  template <typename Request>
  void ask_all(const AttemptPtr& attempt, const Request& request, std::vector<typename Request::Reply> replies,
               std::function<void(std::vector<typename Request::Reply>)> done);
  [[nodiscard]] RangeSet held_slots(config::ProbeId probe, Shard shard) const;
  [[nodiscard]] std::map<config::ProbeId, Owed> owed() const;
  /// Those before `owed_from` that no collector holds.
  [[nodiscard]] RangeSet lost_slots(config::ProbeId probe, Slot owed_from, Shard shard) const;
  [[nodiscard]] Aftermath aftermath(const Attempt& attempt, Shard shard) const;
  /// Slots that are `explained_before` went with an earlier loss, and are left out.
  [[nodiscard]] Look look_for_input(const Attempt& attempt, Slot explained_before = earliest_slot) const;
  /// What was lost at the `first` look too. Nothing until enough time has passed since that.
  [[nodiscard]] static std::optional<Look> look_twice(Look look, std::optional<Look>& first);
  [[nodiscard]] bool has_used_heights_again(const Attempt& attempt) const;
  [[nodiscard]] static RangeSet final_seconds(const Attempt& attempt);
  [[nodiscard]] bool hears_all_at_work(const Attempt& attempt) const;
  [[nodiscard]] bool awaits_probes(const Attempt& attempt) const;
  /// The shards whose replicas have all looked everywhere for what they lack.
  [[nodiscard]] ShardSet searched() const;

  Parts the_;
  Nanos started_;
  Nanos peers_awaited_until_{};  // They take no block until they have read the etcd that this one restored.
  bool is_veteran_;
  std::array<uint64_t, shard_count> own_heights_{};  // See Stock.
  std::optional<Look> first_look_;
  std::optional<Look> first_account_;
  std::vector<std::string> deeds_;  // What it has done and not yet told, since an order may take several attempts.
  bool has_written_off_ = false;    // One of those deeds says what is gone.
  std::set<const Peer*> gone_;  // For good, as of the last attempt. What they last said of their disks does not count.
};

}  // namespace sojourn::cluster
