// How many copies make something safe, and how many replicas must be heard to find one. All such numbers follow from
// `replicas_per_shard` here.
#pragma once

#include "cluster/charter/zones.h"

namespace sojourn::cluster {

class Copies;

class Quorum {
 public:
  /// A batch is acknowledged, and a block committed, once so many replicas in as many zones hold it.
  static constexpr size_t copies = replicas_per_shard / 2 + 1;
  /// Any so many replicas that have kept their disks include one of those holders.
  static constexpr size_t confirmers = replicas_per_shard - copies + 1;

  /// A cluster that is too small for that makes all the copies that it can.
  [[nodiscard]] static constexpr size_t copies_among(size_t replicas) { return std::min(replicas, copies); }
  /// How many more of a shard's `sound` replicas may fail, whichever they are. Below 0 too many have.
  [[nodiscard]] static int to_spare(std::span<const Seat> seats, std::span<const std::string> replicas,
                                    std::span<const std::string> sound);

  Quorum() = default;
  Quorum(std::span<const Seat> seats, const ShardRecords& records);

  /// The shards for which these are safe. Where all replicas share a zone, disks count in place of zones.
  [[nodiscard]] ShardSet met_by(const Copies& made) const;
  /// The same, for a copy on one disk in each of these zones.
  [[nodiscard]] ShardSet met_by_disks_in(std::initializer_list<ZoneNumber> zones) const;
  /// The shards that have one replica.
  [[nodiscard]] ShardSet lone() const { return lone_; }

 private:
  ShardSet lone_ = 0;
  ShardSet in_one_zone_ = 0;
};

/// Counts the disks and the zones that hold something, for each shard, as far as a quorum needs.
class Copies {
 public:
  /// One more disk holds it for these shards.
  void add(ZoneNumber zone, ShardSet shards) {
    count(disks_, shards);
    count(zones_, shards & ~by_zone_[zone]);
    by_zone_[zone] |= shards;
  }

  /// These take a number from 1 to `Quorum::copies`, and give the shards that have at least so many.
  [[nodiscard]] ShardSet on_disks(size_t disks) const { return disks_[disks - 1]; }
  [[nodiscard]] ShardSet in_zones(size_t zones) const { return zones_[zones - 1]; }
  /// For copies that are of all shards. More disks count before more zones.
  [[nodiscard]] bool is_as_safe_as(const Copies& other) const {
    return std::tie(disks_, zones_) >= std::tie(other.disks_, other.zones_);
  }

 private:
  using Tally = std::array<ShardSet, Quorum::copies>;

  static void count(Tally& tally, ShardSet shards) {
    for (ShardSet& reached : tally) shards &= std::exchange(reached, reached | shards);
  }

  std::array<ShardSet, most_collectors + 1> by_zone_{};
  Tally disks_{};
  Tally zones_{};
};

}  // namespace sojourn::cluster
