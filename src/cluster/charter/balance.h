// Where shards belong. Pure functions: the balancer decides when to act on them.
#pragma once

#include "cluster/charter/charter.h"

namespace sojourn::cluster {

/// Spreads replicas and proposers evenly, and each collector's shards over different successors. Where zones are named,
/// a shard's replicas lie in as many as they can.
[[nodiscard]] ShardRecords first_placement(std::span<const Seat> seats);

struct Candidate {
  std::string name;
  bool leaving = false;
  bool reachable = false;
  bool absent = false;   ///< Unreachable for so long that its copies count as lost.
  ShardSet settled = 0;  ///< It has all the input and history of these.
  bool gone = false;     ///< The administrator has given its disk up.
  std::string zone;
  bool awaited = false;  ///< It went with its whole zone, so it keeps its shards even if it is absent.
  bool disk_fails = false;
  bool is_down = false;  ///< No collector in reach has reached it for some seconds.

  [[nodiscard]] bool takes_copies() const { return reachable && !disk_fails; }
};

/// The next step for some shards. A step swaps, adds or drops one replica, or reorders them, and only if every replica
/// that stays is settled, or if the shard cannot save and gives up no copy by it, since a replica that has left keeps
/// its own. Only a removal can leave a shard in fewer zones.
[[nodiscard]] std::map<Shard, Placement> plan_moves(const ShardRecords& records, std::span<const Candidate> candidates);

}  // namespace sojourn::cluster
