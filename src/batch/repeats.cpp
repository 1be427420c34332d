#include "batch/repeats.h"

#include <algorithm>
#include <bit>

namespace sojourn::batch {
namespace {

constexpr uint64_t checks_last_slots = 10min / slot_length;
/// Past this many flows, more get no checks, and their repeats stay ambiguous.
constexpr size_t most_checked_flows = 65536;
constexpr uint64_t check_mask = UINT16_MAX;
constexpr int limit_shift = 16;
constexpr uint64_t limit_mask = uint64_t{UINT8_MAX} << limit_shift;

FlowKey without_dscp(FlowKey flow) {
  flow.dscp = 0;
  return flow;
}

}  // namespace

std::span<Kept> RepeatFinder::fold(std::span<const packet::Sample> samples) {
  if (++slots_ % slots_per_second == 0) {
    boost::unordered::erase_if(checked_until_, [&](const auto& entry) { return entry.second < slots_; });
  }
  by_time_.clear();
  for (const packet::Sample& sample : samples) by_time_.push_back(&sample);
  if (!std::ranges::is_sorted(samples, {}, &packet::Sample::stamp)) {
    std::ranges::stable_sort(by_time_, {}, &packet::Sample::stamp);
  }
  kept_.clear();
  groups_.assign(std::bit_ceil(4 * samples.size()), {});
  for (size_t index = 0; index < by_time_.size(); ++index) {
    constexpr size_t lookahead = 16;
    if (index + lookahead < by_time_.size()) __builtin_prefetch(&recent_entry(*by_time_[index + lookahead]));
    add(*by_time_[index]);
  }
  return kept_;
}

[[gnu::always_inline]] inline RepeatFinder::Group& RepeatFinder::group_of(const packet::Sample& sample) {
  constexpr uint64_t odd = 0x9e3779b97f4a7c15;  // Scatters a flood whose checks count up.
  for (size_t place = sample.digest + (sample.check * odd >> 32);; ++place) {
    Group& group = groups_[place & (groups_.size() - 1)];
    if (group.records == 0) return group;
    const packet::Sample& member = *kept_[group.last].sample;
    if (member.digest == sample.digest && member.check == sample.check) return group;
  }
}

[[gnu::always_inline]] inline void RepeatFinder::add(const packet::Sample& sample) {
  Group& group = group_of(sample);
  if (group.records > 0) {
    Kept& last = kept_[group.last];
    const bool has_fallen = sample.hop_limit < last.sample->hop_limit;
    const bool is_close =
        sample.stamp - last.sample->stamp <= fold_window && sample.hop_limit <= last.sample->hop_limit;
    // The laps of a routing loop are no flood.
    if ((is_close || (has_fallen && group.records == most_repeats)) && last.copies < UINT8_MAX) {
      ++last.copies;
      last.fall.copies += has_fallen && group.highest_limit > packet::low_hop_limit ? 1 : 0;
      return;
    }
    last.repeated = true;
    if (group.records == most_repeats) {
      ++last.unrecorded;
      return;
    }
  }
  group.last = kept_.size();
  Kept& kept = kept_.emplace_back(Kept{.sample = &sample, .repeated = seen_lately(sample, group) || group.records > 0});
  // A traceroute may send the same bytes with every low limit.
  if (group.highest_limit > packet::low_hop_limit) kept.fall.hops = group.highest_limit - sample.hop_limit;
  ++group.records;
}

[[gnu::always_inline]] inline bool RepeatFinder::seen_lately(const packet::Sample& sample, Group& group) {
  uint64_t& recent = recent_entry(sample);
  const uint64_t entry = (sample.digest & ~(limit_mask | check_mask)) | sample.check;
  const uint64_t difference = (entry ^ recent) & ~limit_mask;
  const auto earlier_limit = static_cast<uint8_t>(difference == 0 ? recent >> limit_shift : 0);
  group.highest_limit = std::max({group.highest_limit, sample.hop_limit, earlier_limit});
  recent = entry | uint64_t{group.highest_limit} << limit_shift;
  if (difference > check_mask) return false;
  if (difference != 0) {
    const FlowKey flow = without_dscp(sample.flow);
    if (checked_until_.size() < most_checked_flows || checked_until_.contains(flow)) {
      checked_until_[flow] = slots_ + checks_last_slots;
    }
  }
  return true;
}

bool RepeatFinder::needs_checks(const FlowKey& flow) const {
  return !checked_until_.empty() && checked_until_.contains(without_dscp(flow));
}

}  // namespace sojourn::batch
