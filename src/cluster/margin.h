// How many more failures the cluster would survive (docs/runbook.md). Everything still works once that is none, so only
// the status can tell.
#pragma once

#include "base/etcd_member.h"
#include "cluster/charter/charter.h"
#include "cluster/service.h"

namespace sojourn::cluster {

/// For each collector in reach, the shards of which it has all the input and history.
using SoundCopies = std::map<std::string, ShardSet>;

class MarginGauge {
 public:
  void note_etcd(std::vector<EtcdMember> members) { etcd_ = std::move(members); }
  /// Those collectors still make copies, but not soon enough to be one of the last two.
  void note_slow_disks(std::set<std::string> collectors) { slow_ = std::move(collectors); }
  /// Call at least once a second. `now` is on the steady clock.
  void note_copies(std::span<const Seat> seats, const ShardRecords& records, const SoundCopies& sound, Nanos now);
  /// Reads `collectors`, fills in `margin` and `etcd_members`, and adds to `problems`.
  void describe(Status& status) const;

 private:
  struct Replicas {
    std::vector<std::string> names;
    std::map<std::string, Nanos> unsound_since;  ///< By replica.
  };

  void describe_etcd(Margin& margin) const;
  void describe_shards(Margin& margin, std::span<const CollectorView> collectors) const;

  std::vector<EtcdMember> etcd_;
  std::set<std::string> slow_;
  std::vector<Seat> seats_;
  std::array<Replicas, shard_count> shards_;
  Nanos now_{};
};

}  // namespace sojourn::cluster
