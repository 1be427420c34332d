#include "batch/repeats.h"

#include <algorithm>
#include <bit>
#include <cstring>

namespace sojourn::batch {
namespace {

constexpr uint64_t checks_last_slots = 10min / slot_length;
/// Past this many flows, more get no checks, and their repeats stay ambiguous.
constexpr size_t most_checked_flows = 65536;
/// That is 16 MiB, which lasts for 65,000 samples a second.
constexpr size_t most_buckets = 1 << 17;
/// At this load, fewer than one digest in 100 is forgotten before its time.
constexpr double newcomers_in_a_bucket = 8;

FlowKey without_dscp(FlowKey flow) {
  flow.dscp = 0;
  return flow;
}

/// The item at `place` makes way.
template <typename Item, size_t Size>
[[gnu::always_inline]] inline void put_first(std::array<Item, Size>& items, size_t place, Item item) {
  if (place == Size - 1) [[likely]] {
    // By way of a copy, which takes a few vector moves and no library call.
    const std::array<Item, Size> old = items;
    std::memcpy(&items[1], old.data(), sizeof old - sizeof item);
  } else {
    std::copy_backward(items.begin(), &items[place], &items[place + 1]);
  }
  items[0] = item;
}

size_t first_place_of(const packet::Sample& sample) {
  constexpr uint64_t odd = 0x9e3779b97f4a7c15;  // Scatters a flood whose checks count up.
  return sample.digest + (sample.check * odd >> 32);
}

}  // namespace

std::span<Kept> RepeatFinder::fold(std::span<const packet::Sample> samples, Nanos loss_wait) {
  loss_wait_ = loss_wait;
  make_room(samples.size());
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
    if (index + lookahead < by_time_.size()) {
      const Bucket& bucket = bucket_of(*by_time_[index + lookahead]);
      __builtin_prefetch(&bucket.tags);
      __builtin_prefetch(&bucket.memos);
      __builtin_prefetch(&groups_[first_place_of(*by_time_[index + lookahead]) & (groups_.size() - 1)]);
    }
    add(*by_time_[index]);
  }
  return kept_;
}

void RepeatFinder::make_room(size_t samples) {
  const auto newcomers = static_cast<double>(samples * ((loss_wait_ + repeat_memory_beyond_wait) / slot_length));
  const size_t size = std::min(std::bit_ceil(static_cast<size_t>(newcomers / newcomers_in_a_bucket)), most_buckets);
  if (size <= recent_.size()) return;
  // A digest's new bucket is one of those that begin as its old one.
  std::vector<Bucket> larger;
  larger.reserve(size);
  while (larger.size() < size) larger.insert(larger.end(), recent_.begin(), recent_.end());
  recent_ = std::move(larger);
}

[[gnu::always_inline]] inline RepeatFinder::Group& RepeatFinder::group_of(const packet::Sample& sample) {
  for (size_t place = first_place_of(sample);; ++place) {
    Group& group = groups_[place & (groups_.size() - 1)];
    if (group.records == 0) return group;
    const packet::Sample& member = *kept_[group.last].sample;
    if (member.digest != sample.digest || member.check != sample.check) continue;
    // A hub's tap may see a run both come and go, one hop apart. Each side needs a count of its own, but each lap of a
    // routing loop does not.
    if (packet::source_in(sample.peer) == 0 || (member.hop_limit - sample.hop_limit) % 2 == 0) return group;
  }
}

[[gnu::always_inline]] inline void RepeatFinder::add(const packet::Sample& sample) {
  Group& group = group_of(sample);
  if (group.records > 0) {
    Kept& last = kept_[group.last];
    const bool has_fallen = sample.hop_limit < last.sample->hop_limit;
    const bool has_turned_round = has_fallen && packet::source_in(sample.peer) != 0;
    const bool is_close = sample.stamp - last.sample->stamp <= fold_window &&
                          sample.hop_limit <= last.sample->hop_limit && !has_turned_round;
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
  Kept& kept = kept_.emplace_back(Kept{.sample = &sample, .repeated = group.records > 0});
  recall(kept, group);
  // A traceroute may send the same bytes with every low limit.
  if (group.highest_limit > packet::low_hop_limit) kept.fall.hops = group.highest_limit - sample.hop_limit;
  ++group.records;
}

[[gnu::always_inline]] inline void RepeatFinder::recall(Kept& kept, Group& group) {
  const packet::Sample& sample = *kept.sample;
  auto& [tags, memos] = bucket_of(sample);
  const uint32_t tag = std::max(static_cast<uint32_t>(scattered(sample.digest) >> 8), 1U);
  uint32_t matches = 0;
#pragma GCC unroll 1  // Unrolled, it would not become vector code.
  for (const uint32_t other : tags) matches += other == tag ? 1 : 0;
  // Without one of its own, it takes the place of the oldest.
  const size_t place = matches == 0 ? tags.size() - 1 : std::ranges::find(tags, tag) - tags.begin();
  const Memo earlier = memos[place];
  const bool is_same = matches > 0 && earlier.check == sample.check;
  group.highest_limit = std::max({group.highest_limit, sample.hop_limit, is_same ? earlier.highest_limit : uint8_t{0}});
  put_first(tags, place, tag);
  put_first(memos, place, {sample.check, group.highest_limit, static_cast<uint8_t>(slots_ / slots_per_second)});
  if (matches == 0) return;
  kept.repeated = true;
  const std::chrono::seconds age(static_cast<uint8_t>(memos[0].second - earlier.second));
  kept.is_late_repeat = is_same && age > 0s && age + 1s > loss_wait_;
  if (!is_same) {
    const FlowKey flow = without_dscp(sample.flow);
    if (checked_until_.size() < most_checked_flows || checked_until_.contains(flow)) {
      checked_until_[flow] = slots_ + checks_last_slots;
    }
  }
}

bool RepeatFinder::needs_checks(const FlowKey& flow) const {
  return !checked_until_.empty() && checked_until_.contains(without_dscp(flow));
}

}  // namespace sojourn::batch
