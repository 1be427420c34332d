// The status of the whole cluster. Each collector sends the others a digest, so any of them can give it at once.
#pragma once

#include "cluster/input/multicast_sightings.h"
#include "cluster/margin.h"
#include "cluster/recovery/succession.h"
#include "cluster/upkeep/disk_upkeep.h"

namespace sojourn::cluster {

class Overview {
 public:
  struct Parts {
    Loop& loop;
    Disk& disk;
    const Scheduler& scheduler;
    const store::InputStore& store;
    const store::Archive& archive;
    const Agreement& agreement;
    Peers& peers;
    const Intake& intake;
    const Chains& chains;
    const ProbeRuns& probe_runs;
    ProbeLiveness& liveness;
    const Proposer& proposer;
    ShardRoles& roles;
    const DiskUpkeep& upkeep;
    const Succession& succession;
  };

  explicit Overview(const Parts& parts);

  [[nodiscard]] CollectorView self() const;
  /// `oldest_elsewhere` is what find_unfinished() gave.
  [[nodiscard]] Status status(std::optional<Second> oldest_elsewhere);
  /// Asks the replicas of the shards that are not held here for their oldest open second.
  void find_unfinished(Nanos limit, std::function<void(std::optional<Second>)> done);

  void note_batch_too_late() { ++batches_too_late_; }
  void note_certificate(Second expires, std::optional<std::string> warning);
  void note_etcd_members(std::vector<EtcdMember> members) { margin_.note_etcd(std::move(members)); }

 private:
  void count_copies();
  void note_progress(ShardSet shards, std::optional<Second> oldest_open, Nanos said_after);
  /// Asks their other replicas about the shards that are neither held here nor in the digest of a collector in reach.
  void ask_about_undescribed();
  [[nodiscard]] Digest digest(RangeSet multicast_seconds = {}) const;
  /// As Status::others_heard_after. `undescribed` are the shards that only their other replicas have spoken for.
  [[nodiscard]] Nanos others_heard_after(ShardSet undescribed) const;
  [[nodiscard]] std::optional<Second> oldest_unfinished(ShardSet shards, std::optional<Second> known) const;
  [[nodiscard]] ProbeView view_of(const config::Probe& probe) const;

  Parts the_;
  Nanos started_ = the_.loop.steady_now();
  std::map<std::string, Digest> digests_;
  std::map<std::string, Nanos> digests_sent_after_;
  /// Another replica's last word. It stands in for the chain of a shard that is not held here.
  struct Word {
    Second finished_before = 0;
    Nanos said_after{};
  };
  std::map<Shard, Word> last_words_;
  std::map<Shard, Nanos> led_elsewhere_at_;
  Paced early_digest_;
  MarginGauge margin_;
  MulticastSightings multicast_{the_.loop, the_.disk};
  uint64_t batches_too_late_ = 0;
  std::optional<Second> certificate_expires_;
  std::optional<std::string> certificate_warning_;
};

}  // namespace sojourn::cluster
