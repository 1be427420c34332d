#include "match/fate/unseen_twins.h"

#include "match/fate/rewriting.h"

namespace sojourn::match {
namespace {

constexpr size_t fewest_neighbours = 8;
constexpr Time least_margin = 1000;

bool is_timed(const Packet& packet) { return packet.fate == Fate::delivered && packet.arrival != nullptr; }
NodeSet ends_of(const Packet& packet) { return only(packet.sent->node) | only(packet.arrival->node); }

/// The middle three quarters of the delays, with room on either side.
DelayRange usual_range(const Window& window, std::vector<Time>& delays) {
  if (delays.size() < fewest_neighbours) return {-window.slack - 1, window.loss_wait};
  std::ranges::sort(delays);
  const Time low = delays[delays.size() / 8];
  const Time high = delays[delays.size() - 1 - delays.size() / 8];
  return {low - (high - low) / 2 - least_margin, high + 2 * (high - low) + least_margin};
}

/// If both stages went blind in between, the packet may have arrived unseen, and this be a twin that left unseen.
void distrust_pairs_across_blindness(Window& window, std::span<const Blindness> blind, std::span<Packet> packets) {
  std::vector<Blindness> far = window.blindness(window.to, window.slots);
  // Two captures of a short exchange look just like that: the near one ends before the far one has begun.
  std::erase_if(far, [&](const Blindness& span) {
    return span.reason == Reason::not_capturing && span.begin <= time_of(window.slots.begin);
  });
  for (Packet& packet : packets) {
    if (far.empty() || !is_timed(packet)) continue;
    const auto in_between = [&](const Blindness& span) {
      return span.touches(packet.sent->at(), packet.arrival->at());
    };
    const auto span = std::ranges::find_if(blind, in_between);
    if (span == blind.end() || std::ranges::none_of(far, in_between)) continue;
    packet.give_up(span->reason, span->nodes);
    packet.arrival = nullptr;
    packet.duplicates = 0;
  }
}

}  // namespace

void distrust_odd_delays(Window& window, std::span<const Blindness> blind, std::span<Packet> packets) {
  distrust_pairs_across_blindness(window, blind, packets);
  std::map<NodeSet, std::vector<Time>> delays;
  for (const Packet& packet : packets) {
    if (is_timed(packet)) delays[ends_of(packet)].push_back(delay_of(packet));
  }
  std::map<NodeSet, DelayRange> ranges;
  for (auto& [ends, of_hop] : delays) ranges[ends] = usual_range(window, of_hop);

  // Slow packets are common enough, and the last ones of a capture always arrive after it has ended.
  std::optional<bool> missed_any;
  const auto missed_other_packets = [&] {
    if (!missed_any)
      missed_any = !find_strangers(window, {window.own_slots.begin, window.slots.end}, window.slack).empty();
    return *missed_any;
  };
  for (Packet& packet : packets) {
    if (!is_timed(packet)) continue;
    const DelayRange usual = ranges.at(ends_of(packet));
    const bool slow = delay_of(packet) > usual.most;
    if (!slow && delay_of(packet) >= usual.least) continue;
    const Time arrived = packet.arrival->at();
    const auto hides_twin = [&](const Blindness& span) {
      return span.touches(arrived - usual.most, arrived - usual.least);
    };
    const auto span = std::ranges::find_if(blind, hides_twin);
    if (span == blind.end() || (slow && !missed_other_packets())) continue;
    packet.give_up(span->reason, span->nodes);
    packet.arrival = nullptr;
    packet.duplicates = 0;
  }
}

}  // namespace sojourn::match
