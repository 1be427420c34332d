// What the collectors agree on through the registry (docs/formats/peers.md).
#pragma once

#include "base/level.h"
#include "cluster/charter/reign.h"
#include "cluster/former_files.h"
#include "store/inventory.h"

namespace sojourn::cluster {

using store::all_shards;
using store::each;
using store::has;
using store::only;
using store::Shard;
using store::shard_count;
using store::ShardSet;

inline constexpr size_t replicas_per_shard = 3;
inline constexpr size_t most_collectors = 48;
inline constexpr size_t most_revisions = 64;

struct Seat {
  Member member;
  bool leaving = false;  ///< It gives up the seat once its shards have moved.
  std::string zone;      ///< Empty if it has none. See zones.h.
};

/// Everything that an administrator changes.
struct Charter {
  uint64_t cluster = 0;  ///< Drawn at the founding. 0 until this collector has heard of one.
  uint64_t version = 0;
  std::vector<Seat> seats;
  std::vector<config::Revision> revisions;
  std::map<config::ProbeId, uint64_t> retired;  ///< With the first version that has this retirement.
  /// The last ones that a later one replaced before their time. A probe that was cut off may follow one all the same.
  std::vector<config::Revision> withdrawn;
  /// The last version of the network file from before batches named theirs, or 0. A probe of that time heard no later
  /// one.
  uint64_t last_unnamed_version = 0;
  Reign reign;
  std::vector<LostTime> lost;                    ///< Oldest first.
  std::vector<std::string> given_up;             ///< The leavers that were out of reach when their removal was ordered.
  Level level = first_level;                     ///< The one in force (base/level.h). The charter is written at it.
  Second level_from = second_of(earliest_slot);  ///< The first second that this level's rules judge.
  FormerFiles former_files;
  /// The probes that could not tell the last `recover` which of their reports are gone, with the time of that order.
  Since<2, std::map<config::ProbeId, Slot>> unaccounted;

  [[nodiscard]] const Seat* seat(const std::string& name) const;
  [[nodiscard]] batch::Retirements retirements() const;
  /// Call it before `next` joins the revisions. It takes back those that count from the same second or later.
  void make_way_for(const config::Revision& next);
};

/// Compressed, since revisions mostly repeat each other. Leaves out the oldest revisions if they are too large.
[[nodiscard]] Bytes encode_charter(Charter charter);
[[nodiscard]] Result<Charter> decode_charter(ByteView bytes, Level newest = levels_of_this_release().newest);

struct Head {
  uint64_t height = 0;
  results::Hash hash{};

  /// Should etcd fork, every collector must prefer the same of two heads.
  auto operator<=>(const Head&) const = default;
};

struct Placement {
  uint64_t version = 0;
  std::vector<std::string> replicas;  ///< In order of preference as proposer.

  bool operator==(const Placement&) const = default;
};

/// One registry value, so that a commit compares the placement too.
struct ShardRecord {
  Head head;
  Placement placement;

  bool operator==(const ShardRecord&) const = default;
};

using ShardRecords = std::array<ShardRecord, shard_count>;

}  // namespace sojourn::cluster
