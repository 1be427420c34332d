#include "cluster/margin.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "cluster/charter/quorum.h"

namespace sojourn::cluster {
namespace {

/// Under load a copy in reach is often behind for a moment.
constexpr Nanos lag_patience = 3s;

std::string_view outlook(int spare) {
  if (spare < 0) return "too few are left to go on";
  return spare == 0 ? "there is no failure to spare" : "another failure would be survived";
}

}  // namespace

void MarginGauge::note_copies(std::span<const Seat> seats, const ShardRecords& records, const SoundCopies& sound,
                              Nanos now) {
  now_ = now;
  seats_.assign(seats.begin(), seats.end());
  for (Shard shard = 0; shard < shard_count; ++shard) {
    const auto& replicas = records[shard].placement.replicas;
    const Replicas before = std::exchange(shards_[shard], {replicas});
    for (const std::string& name : replicas) {
      const auto copies = sound.find(name);
      if (copies != sound.end() && has(copies->second, shard)) continue;
      const Nanos since = before.unsound_since.contains(name) ? before.unsound_since.at(name) : now;
      shards_[shard].unsound_since[name] = copies != sound.end() ? since : now - lag_patience;
    }
  }
}

void MarginGauge::describe_etcd(Margin& margin) const {
  if (etcd_.empty()) return;
  const auto majority = std::ranges::count_if(etcd_, &EtcdMember::votes) / 2 + 1;
  const auto spare = static_cast<int>(std::ranges::count(etcd_, "", &EtcdMember::fault) - majority);
  margin.etcd_members = spare;
  for (const EtcdMember& member : etcd_) {
    if (member.fault.empty()) continue;
    margin.problems.push_back(
        fmt::format("finds etcd member {} out of service ({}); {}", member.name, member.fault, outlook(spare)));
  }
}

void MarginGauge::describe_shards(Margin& margin, std::span<const CollectorView> collectors) const {
  std::set<std::string> lacking;
  std::set<std::string> cut_off;
  // Where none reaches etcd, the fault is etcd's.
  if (std::ranges::any_of(collectors, &CollectorView::reaches_etcd)) {
    for (const CollectorView& one : collectors) {
      if (one.reachable && !one.reaches_etcd) cut_off.insert(one.name);
    }
  }
  size_t short_of_a_copy = 0;
  size_t short_of_etcd = 0;
  size_t short_of_speed = 0;
  for (Shard shard = 0; shard < shard_count; ++shard) {
    const std::vector<std::string>& replicas = shards_[shard].names;
    if (replicas.empty()) continue;
    std::vector<std::string> sound = replicas;
    for (const auto& [name, since] : shards_[shard].unsound_since) {
      if (now_ - since < lag_patience) continue;
      lacking.insert(name);
      std::erase(sound, name);
    }
    const int by_copies = Quorum::to_spare(seats_, replicas, sound);
    // Any replica can hold a copy, but only one that reaches etcd can commit.
    const auto commits = [&](const std::string& name) { return !cut_off.contains(name); };
    const int spare = std::min(by_copies, static_cast<int>(std::ranges::count_if(sound, commits)) - 1);
    std::vector<std::string> quick = sound;
    std::erase_if(quick, [this](const std::string& name) { return slow_.contains(name); });
    const int in_time = std::min(spare, std::max(Quorum::to_spare(seats_, replicas, quick), 0));
    margin.collectors = std::min(margin.collectors.value_or(in_time), in_time);
    short_of_speed += in_time < spare ? 1 : 0;
    short_of_a_copy += sound != replicas ? 1 : 0;
    short_of_etcd += spare < by_copies ? 1 : 0;
    if (sound != replicas || spare < by_copies) margin.shards_short_of_copies.push_back(shard);
  }
  const std::string_view prospect = outlook(margin.collectors.value_or(0));
  if (short_of_a_copy > 0) {
    margin.problems.push_back(fmt::format("finds {} of {} shards short of a copy, on {}; {}", short_of_a_copy,
                                          shard_count, fmt::join(lacking, ", "), prospect));
  }
  if (short_of_speed > 0) {
    margin.problems.push_back(fmt::format("finds {} shards with a copy on a slow disk, on {}; {}", short_of_speed,
                                          fmt::join(slow_, ", "), prospect));
  }
  if (short_of_etcd > 0) {
    margin.problems.push_back(fmt::format("finds that too few replicas of {} shards reach etcd, which {} cannot; {}",
                                          short_of_etcd, fmt::join(cut_off, ", "), prospect));
  }
}

void MarginGauge::describe(Status& status) const {
  status.etcd_members = etcd_;
  describe_etcd(status.margin);
  describe_shards(status.margin, status.collectors);
  for (std::string& problem : status.margin.problems)
    status.problems.push_back(problem.insert(0, status.answered_by + " "));
}

}  // namespace sojourn::cluster
