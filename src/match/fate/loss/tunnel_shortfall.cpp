#include "match/fate/loss/tunnel_shortfall.h"

#include <cmath>

#include "match/fate/loss/whose_tunnel.h"

namespace sojourn::match {
namespace {

constexpr double shortfall_deviations = 3;

/// Nothing if a probe did not count them.
std::optional<Series> packets_counted_at(const Window& window, Stage stage) {
  Series packets(window.slots);
  for (const Block& block : window.route.track->blocks(stage, window.slots)) {
    if (!block.evidence.traffic && !block.groups.empty()) return std::nullopt;
    packets.add(block.slot, static_cast<int64_t>(block.evidence.traffic.value_or(batch::Traffic()).packets));
  }
  return packets;
}

/// A count up to some time. The packets of that time's slot may have come before it or after.
struct CountSoFar {
  CountSoFar(const Series& packets, Slot first, Time at) {
    const Slot slot = slot_holding(at);
    const double share = static_cast<double>(at - time_of(slot)) / slot_time;
    const auto in_slot = static_cast<double>(packets[slot]);
    likeliest = static_cast<double>(packets.sum({first, slot})) + share * in_slot;
    variance = in_slot * share * (1 - share);
  }

  double likeliest = 0;
  double variance = 0;
};

/// About how many of the frames that the near stage counted were further copies of a packet.
double copies_counted_near(const Window& window) {
  double copies = 0;
  for (const Block& block : window.route.track->blocks(window.from, window.slots)) {
    for_each_group(block.groups, [&](const Group& group) {
      const auto sent = group.within(window.from, window.slots);
      for (const Sighting& seen : sent) {
        const bool is_another_taps = seen.node != sent.front().node;
        if (block.holds(seen)) copies += std::ldexp(seen.copies + (is_another_taps ? 1 : 0), seen.one_in_log2);
      }
    });
  }
  return copies;
}

}  // namespace

TunnelShortfall::TunnelShortfall(const Window& window, PacketBalance& balance, const Series& frames)
    : window_(window), balance_(balance), frames_(frames) {
  std::optional<Series> left = packets_counted_at(window, window.from);
  std::optional<Series> came = packets_counted_at(window, window.to);
  if (!left || !came || balance.matched() == 0 || !window.blindness(window.to, window.slots).empty()) return;
  left_ = std::move(*left);
  came_ = std::move(*came);
  // What arrives under other addresses may be missing from the count.
  if (balance.shows_rewriting() || !is_at_work_throughout()) return;
  const Time first = time_of(window.slots.begin + 1);
  const Time last = time_of(slot_holding(std::min(balance.missing_until(), window.end() - balance.median_delay())));
  double of_crossing_flows = 0;
  double samples = 0;
  for (const Unmatched& one : balance.unarrived()) {
    if (one.account->trail.matched.empty()) continue;
    missing_[one.account].push_back(one.at);
    if (one.at < first || one.at >= last) continue;
    of_crossing_flows += balance.weight_of(one);
    ++samples;
  }
  const double lost = least_lost(first, last);
  if (last < time_of(window.own_slots.end) || lost < std::max(of_crossing_flows, 1.0)) return;
  const double lacking = lost - copies_counted_near(window);
  has_room_ = lacking >= of_crossing_flows && lacking <= most_lost_like(samples, first, last);
}

double TunnelShortfall::most_lost_like(double missing_samples, Time first, Time last) const {
  const std::vector<Time>& matches = balance_.all_matches();
  const auto crossed = std::ranges::lower_bound(matches, last) - std::ranges::lower_bound(matches, first);
  const double most_missing = missing_samples + shortfall_deviations * std::sqrt(missing_samples);
  return static_cast<double>(left_.sum({slot_holding(first), slot_holding(last)})) * most_missing /
         std::max(missing_samples + static_cast<double>(crossed), 1.0);
}

double TunnelShortfall::least_lost(Time first, Time last) const {
  const Slot begin = window_.slots.begin;
  const CountSoFar before(came_, begin, first + balance_.median_delay());
  const CountSoFar after(came_, begin, last + balance_.median_delay());
  return static_cast<double>(left_.sum({slot_holding(first), slot_holding(last)})) -
         (after.likeliest - before.likeliest) - shortfall_deviations * std::sqrt(before.variance + after.variance);
}

bool TunnelShortfall::is_at_work_throughout() const {
  for (Slot slot = window_.slots.begin; slot < window_.slots.end; ++slot) {
    if (came_[slot] > 0 && frames_.sum({slot - 1, slot + 2}) == 0) return false;
  }
  return true;
}

bool TunnelShortfall::nothing_came_for(Time sent) const {
  const Time due = sent + balance_.median_delay();
  const SlotRange slots{slot_holding(due), slot_holding(due + longest_detour) + 1};
  return slots.end <= window_.slots.end && came_.sum(slots) == 0;
}

bool TunnelShortfall::includes(const Packet& packet) {
  if (!has_room_ || packet.stands_in) return false;
  const Time sent = packet.sent->at();
  const Account& flow = balance_.account_of(packet.group->flow);
  const auto [before, after] = flow.trail.matches_around(sent);
  if (nothing_came_for(sent)) return before || after;
  // In a longer gap, the flow may have been in the tunnel for a while.
  if (!before || !after || *after - *before >= slot_time) return false;
  const std::vector<Time>& missing = missing_[&flow];
  return std::ranges::upper_bound(missing, *after) - std::ranges::lower_bound(missing, *before) == 1;
}

}  // namespace sojourn::match
