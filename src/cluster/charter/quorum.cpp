#include "cluster/charter/quorum.h"

#include <algorithm>
#include <numeric>

namespace sojourn::cluster {

int Quorum::to_spare(std::span<const Seat> seats, std::span<const std::string> replicas,
                     std::span<const std::string> sound) {
  const int disks = static_cast<int>(sound.size()) - static_cast<int>(copies_among(replicas.size()));
  if (count_zones(seats, replicas) == 1) return disks;
  // The worst failures spare the fullest zones.
  std::array<int, most_collectors + 1> by_zone{};
  for (const std::string& name : sound) ++by_zone[zone_number(seats, name)];
  std::ranges::sort(by_zone, std::greater());
  return std::min(disks, std::accumulate(by_zone.begin() + copies - 1, by_zone.end(), 0) - 1);
}

Quorum::Quorum(std::span<const Seat> seats, const ShardRecords& records) {
  for (Shard shard = 0; shard < shard_count; ++shard) {
    const std::vector<std::string>& replicas = records[shard].placement.replicas;
    if (replicas.size() == 1) lone_ |= only(shard);
    if (count_zones(seats, replicas) == 1) in_one_zone_ |= only(shard);
  }
}

ShardSet Quorum::met_by(const Copies& made) const {
  return made.in_zones(copies) | (made.on_disks(copies) & in_one_zone_) | (made.on_disks(1) & lone_);
}

ShardSet Quorum::met_by_disks_in(std::initializer_list<ZoneNumber> zones) const {
  Copies made;
  for (const ZoneNumber zone : zones) made.add(zone, all_shards);
  return met_by(made);
}

}  // namespace sojourn::cluster
