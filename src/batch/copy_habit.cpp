#include "batch/copy_habit.h"

#include <algorithm>
#include <bit>
#include <bitset>
#include <boost/container/flat_set.hpp>

namespace sojourn::batch {
namespace {

/// So many of the latest packets decide, and about so many of each slot's frames are followed.
constexpr size_t voters = 16;
constexpr ptrdiff_t fewest_pairs = 4;
/// Bytes that pass more often are a heartbeat's, which abstains.
constexpr uint32_t most_frames = 4;
constexpr size_t ayes_for_a_no = 7;
/// Fewer may each send their packets in pairs.
constexpr size_t fewest_flows = 3;
constexpr Nanos memory = 8s;

/// About how many packets the frames are of. A heartbeat counts once, so that it does not crowd out a thin tap's
/// others.
size_t kinds_among(std::span<const packet::Sample> samples, std::span<const packet::Sample> unsampled) {
  std::bitset<256> seen;
  size_t kinds = 0;
  for (const std::span<const packet::Sample> some : {samples, unsampled}) {
    for (const packet::Sample& sample : some) {
      const size_t place = scattered(sample.digest ^ sample.check) >> 56;
      kinds += seen[place] ? 0 : 1;
      seen[place] = true;
      if (kinds == 2 * voters) return samples.size() + unsampled.size();
    }
  }
  return kinds;
}

}  // namespace

uint32_t CopyHabit::learn(std::span<const packet::Sample> samples, std::span<const packet::Sample> unsampled,
                          Nanos end) {
  const auto bits = static_cast<int>(std::bit_width(kinds_among(samples, unsampled) / (2 * voters)));
  const int earlier_bits = std::exchange(skipped_bits_, bits);
  // When the rate changes, a packet and its copy in the next slot must both be followed, or neither.
  const uint64_t most_followed = UINT64_MAX >> std::min(bits, earlier_bits);
  const uint64_t most_begun = UINT64_MAX >> std::max(bits, earlier_bits);
  const size_t most_packets = packets_.size() + 4 * voters;
  for (const std::span<const packet::Sample> some : {samples, unsampled}) {
    for (const packet::Sample& sample : some) {
      const uint64_t rank = scattered(sample.digest);
      // A hub may turn a packet round, and then its tap rightly sees it twice.
      if (rank > most_followed || packet::source_in(sample.peer) != 0) continue;
      const uint16_t flow = flow_tag(sample.flow);
      const uint64_t key = rank ^ uint64_t { flow } << 16 ^ sample.check;
      if ((rank > most_begun || packets_.size() >= most_packets) && !packets_.contains(key)) continue;
      Frames& frames = packets_[key];
      frames = {std::min(frames.first, sample.stamp), std::max(frames.last, sample.stamp), frames.count + 1, flow,
                sample.direction};
    }
  }
  boost::unordered::erase_if(packets_,
                             [&](const auto& entry) { return std::chrono::abs(end - entry.second.last) > memory; });
  return lag_at(end) / 1us;
}

Nanos CopyHabit::lag_at(Nanos now) const {
  // Twins, or two carriers' copies, have an even number of frames too.
  const auto is_no = [](const Frames& frames) {
    return frames.count % 2 == 1 || (frames.count == 2 && frames.last - frames.first > longest_copy_lag);
  };
  // A packet's copy may be yet to come.
  const auto cast_at = [](const Frames& frames) { return frames.last + frames.count % 2 * longest_copy_lag; };
  std::vector<Frames> votes;
  bool has_stream = false;
  boost::container::flat_set<packet::Direction> directions;  // Of the packets that came again.
  for (const auto& [key, frames] : packets_) {
    has_stream |= frames.count > most_frames;
    if (!is_no(frames)) directions.insert(frames.direction);
    if (frames.count <= most_frames && frames.count != 3 && cast_at(frames) <= now) votes.push_back(frames);
  }
  const auto latest = votes.begin() + static_cast<ptrdiff_t>(std::min(votes.size(), voters));
  std::ranges::partial_sort(votes, latest, std::greater(), [&](const Frames& frames) {
    return std::tuple(cast_at(frames), frames.first, frames.flow);
  });
  votes.erase(latest, votes.end());
  const size_t noes = std::erase_if(votes, is_no);
  boost::container::flat_set<uint16_t> flows;
  Nanos widest{};
  bool are_late = false;
  for (const Frames& frames : votes) {
    flows.insert(frames.flow);
    if (frames.count == 2) widest = std::max(widest, frames.last - frames.first);
    are_late |= frames.last - frames.first > fold_window && frames.last - frames.first <= longest_copy_lag;
  }
  const ptrdiff_t pairs = std::ranges::count(votes, 2, &Frames::count);
  if (votes.size() < ayes_for_a_no * noes || flows.size() < (has_stream ? 1 : 2) ||
      (pairs > 0 ? widest <= fold_window : !are_late))
    return 0ns;
  // Under heavy loss in one direction, a few packets in a row may each be sent again.
  if ((directions.size() < 2 && votes.size() < voters) || pairs < fewest_pairs || flows.size() < fewest_flows)
    return longest_copy_lag;
  // The fewer the examples, the more of the range they miss.
  return std::min(widest + widest * 12 / pairs + fold_window, longest_copy_lag);
}

}  // namespace sojourn::batch
