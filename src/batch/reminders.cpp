#include "batch/reminders.h"

#include <algorithm>
#include <bit>
#include <functional>

namespace sojourn::batch {
namespace {

/// Only a clock that stepped back leaves more slots waiting than this.
constexpr size_t most_waiting_slots = 4096;
constexpr Nanos active_for = 60s;
/// A silent tap may be idle after all, so its memory fades too, but this many times slower.
constexpr int silence_factor = 10;
/// With so many bits for each unnamed end, few others seem to be among them.
constexpr size_t ample_bits = 64;
/// What a named end usually takes, and how many are named however small the budget is.
constexpr size_t end_bytes = 6;
constexpr size_t least_named_ends = 32;

void set_bit(std::vector<uint8_t>& bits, size_t bit) { bits[bit / 8] |= 1U << bit % 8; }

void leave_unnamed(OutsideTraffic& traffic, OutsideTraffic::End end) {
  traffic.unnamed_frames += end.frames;
  traffic.unnamed_ends.resize(most_unnamed_end_bytes);
  set_bit(traffic.unnamed_ends, traffic.bit_of(end.hash));
}

/// Merges neighbouring bits, until they are no more than the ends need, and fit in `most_bytes`.
void shrink(std::vector<uint8_t>& bits, size_t most_bytes) {
  size_t ends = 0;
  for (const uint8_t byte : bits) ends += std::popcount(byte);
  std::vector<uint8_t> fewer(std::min({bits.size(), std::bit_ceil(ends * ample_bits / 8), std::bit_floor(most_bytes)}));
  for (size_t bit = 0; !fewer.empty() && bit < 8 * bits.size(); ++bit) {
    if ((bits[bit / 8] >> bit % 8 & 1) != 0) set_bit(fewer, bit * fewer.size() / bits.size());
  }
  bits = std::move(fewer);
}

void name_no_more(OutsideTraffic& traffic, size_t most) {
  for (; traffic.ends.size() > most; traffic.ends.pop_back()) leave_unnamed(traffic, traffic.ends.back());
}

void keep_smallest(OutsideTraffic& traffic, OutsideTraffic::End end) {
  auto& ends = traffic.ends;
  if (ends.size() == most_outside_ends && end.hash > ends.back().hash) return leave_unnamed(traffic, end);
  auto place = std::ranges::lower_bound(ends, end.hash, {}, &OutsideTraffic::End::hash);
  if (place == ends.end() || place->hash != end.hash) place = ends.insert(place, {end.hash});
  place->frames += end.frames;
  name_no_more(traffic, most_outside_ends);
}

void merge(OutsideTraffic& traffic, const OutsideTraffic& more) {
  traffic.unnamed_frames += more.unnamed_frames;
  traffic.unnamed_ends.resize(std::max(traffic.unnamed_ends.size(), more.unnamed_ends.size()));
  std::ranges::transform(more.unnamed_ends, traffic.unnamed_ends, traffic.unnamed_ends.begin(), std::bit_or());
  for (const OutsideTraffic::End next : more.ends) keep_smallest(traffic, next);
}

/// Names all ends if they fit, and otherwise gives half of the room to bits. Returns the bytes that it takes.
size_t fit(OutsideTraffic& traffic, size_t most_bytes, size_t least_named) {
  if (traffic.unnamed_frames > 0 || traffic.ends.size() * end_bytes > most_bytes)
    name_no_more(traffic, std::max(least_named, most_bytes / 2 / end_bytes));
  const size_t named_bytes = std::min(traffic.ends.size() * end_bytes, most_bytes / 2);
  shrink(traffic.unnamed_ends, most_bytes - named_bytes);
  return std::min(traffic.ends.size() * end_bytes + traffic.unnamed_ends.size(), most_bytes);
}

}  // namespace

void OutsideEnds::note(std::span<const packet::OutsideFrame> frames) {
  auto slot = by_slot_.end();
  for (const packet::OutsideFrame& frame : frames) {
    if (slot == by_slot_.end() || slot->first != slot_at(frame.stamp))
      slot = by_slot_.try_emplace(slot_at(frame.stamp)).first;
    keep_smallest(slot->second[frame.is_answer ? 1 : 0], {frame.end, 1});
  }
  while (by_slot_.size() > most_waiting_slots) by_slot_.erase(std::prev(by_slot_.end()));
}

void OutsideEnds::fill(Header& header, size_t most_bytes) {
  header.outside = header.outside_answers = {};
  const Nanos end = header.clock.start + header.clock.length;
  for (; !by_slot_.empty() && start_of(by_slot_.begin()->first) < end; by_slot_.erase(by_slot_.begin())) {
    merge(header.outside, by_slot_.begin()->second[0]);
    merge(header.outside_answers, by_slot_.begin()->second[1]);
  }
  const size_t kept_for_answers = std::min(header.outside_answers.ends.size() * end_bytes, most_bytes / 4);
  fit(header.outside_answers, most_bytes - fit(header.outside, most_bytes - kept_for_answers, least_named_ends), 0);
}

void ActivePaths::note(Path path) { time_left_[path] = active_for; }

std::vector<ActivePaths::Path> ActivePaths::advance(std::span<const Unhealthy> unhealthy) {
  const auto count = [&](Reason reason) { return std::ranges::count(unhealthy, reason, &Unhealthy::reason); };
  // The last instants of a capture are no blind spell.
  const bool blind = std::ssize(unhealthy) > count(Reason::not_capturing);
  const Nanos passed = !blind ? slot_length : count(Reason::tap_silent) > 0 ? slot_length / silence_factor : 0ns;
  std::vector<Path> paths;
  for (auto& [path, left] : time_left_) {
    left -= passed;
    if (blind) paths.push_back(path);
  }
  std::erase_if(time_left_, [](const auto& entry) { return entry.second <= 0ns; });
  return paths;
}

}  // namespace sojourn::batch
