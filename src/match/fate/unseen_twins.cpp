#include "match/fate/unseen_twins.h"

#include <algorithm>

namespace sojourn::match {
namespace {

constexpr size_t fewest_neighbours = 8;
constexpr Time least_margin = 1000;

bool is_timed(const Packet& packet) { return packet.fate == Fate::delivered && packet.arrival != nullptr; }
NodeSet ends_of(const Packet& packet) { return only(packet.sent->node) | only(packet.arrival->node); }
Time delay_of(const Packet& packet) { return packet.arrival->at() - packet.sent->at(); }

/// The middle three quarters of the delays, with room on either side.
DelayRange usual_range(std::vector<Time>& delays) {
  std::ranges::sort(delays);
  const Time low = delays[delays.size() / 8];
  const Time high = delays[delays.size() - 1 - delays.size() / 8];
  return {low - (high - low) / 2 - least_margin, high + 2 * (high - low) + least_margin};
}

}  // namespace

void distrust_odd_delays_near_blindness(const Window& window, std::span<Packet> packets) {
  if (packets.size() < fewest_neighbours) return;
  const auto blind = window.blindness_to_twins(window.from);
  if (blind.empty()) return;
  std::map<NodeSet, std::vector<Time>> delays;
  for (const Packet& packet : packets) {
    if (is_timed(packet)) delays[ends_of(packet)].push_back(delay_of(packet));
  }
  for (auto& [ends, of_hop] : delays) {
    if (of_hop.size() < fewest_neighbours) continue;
    const DelayRange usual = usual_range(of_hop);
    for (Packet& packet : packets) {
      if (!is_timed(packet) || ends_of(packet) != ends) continue;
      if (usual.least <= delay_of(packet) && delay_of(packet) <= usual.most) continue;
      const Time arrived = packet.arrival->at();
      const auto hides_twin = [&](const Blindness& span) {
        return span.touches(arrived - usual.most, arrived - usual.least);
      };
      const auto span = std::ranges::find_if(blind, hides_twin);
      if (span == blind.end()) continue;
      packet.give_up(span->reason, span->nodes);
      packet.arrival = nullptr;
      packet.duplicates = 0;
    }
  }
}

}  // namespace sojourn::match
