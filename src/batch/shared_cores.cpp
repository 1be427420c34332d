#include "batch/shared_cores.h"

namespace sojourn::batch {
namespace {

/// A query that is sent again a few times is not worth listing.
constexpr uint8_t least_streak = 8;
/// These find a flow that takes turns among several cores. A slow flow's streak would not last among them.
constexpr size_t hashed_streaks = 1 << 13;
/// A core takes 4 bytes, so the lists take about a sixteenth of the budget at most.
constexpr size_t budget_bytes_per_core = 64;

bool is_long_with(SharedCores::Streak& streak, uint64_t digest) {
  const auto id_bits = static_cast<uint16_t>(packet::portable_part_of(digest));
  if (streak.core != packet::core_of(digest)) streak = {packet::core_of(digest), id_bits, 1};
  if (std::exchange(streak.id_bits, id_bits) != id_bits && streak.length < least_streak) ++streak.length;
  return streak.length == least_streak;
}

}  // namespace

void SharedCores::begin_slot(size_t budget_bytes, Nanos loss_wait) {
  ++slot_;
  streaks_.resize(hashed_streaks);
  room_ = budget_bytes / budget_bytes_per_core;
  // A datagram is lost only if its core is listed for as long as it may arrive.
  const auto memory_slots = static_cast<uint32_t>((loss_wait + 2s) / slot_length);
  for (auto& [core, ways] : last_seen_) {
    for (auto way = ways.begin(); way != ways.end();)
      way = slot_ - way->second > memory_slots ? ways.erase(way) : way + 1;
    room_ -= std::min(room_, ways.size());
  }
  boost::unordered::erase_if(last_seen_, [](const auto& core) { return core.second.empty(); });
}

void SharedCores::note(const packet::Sample& sample, Streak& of_flow) {
  const uint32_t core = packet::core_of(sample.digest);
  const bool is_long_in_flow = is_long_with(of_flow, sample.digest);
  const bool is_long = is_long_with(streaks_[core % hashed_streaks], sample.digest) || is_long_in_flow;
  if (is_long && room_ > 0 && last_seen_.try_emplace(core).second) --room_;
  if (last_seen_.empty()) return;
  if (const auto found = last_seen_.find(core); found != last_seen_.end())
    found->second[{sample.peer, sample.direction}] = slot_;
}

boost::container::flat_map<Filing, std::vector<uint32_t>> SharedCores::lists() const {
  boost::container::flat_map<Filing, std::vector<uint32_t>> lists;
  for (const auto& [core, ways] : last_seen_) {
    for (const auto& [way, slot] : ways) lists[way].push_back(core);
  }
  for (auto& [way, cores] : lists) std::ranges::sort(cores);
  return lists;
}

}  // namespace sojourn::batch
