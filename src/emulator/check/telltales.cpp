#include "emulator/check/telltales.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

namespace sojourn::emulator {
namespace {

/// A telltale that takes longer to the next tap looks like an earlier packet that was held up.
constexpr Nanos near_enough = 1s;

bool is_leak(const TapRule& rule) {
  return rule.missed_share > 0 && !rule.is_total() && !rule.declared && rule.disguise == Disguise::none;
}

bool is_seen_at(const Emulation& emulation, const Route& route, const Packet& packet, int stage) {
  return std::ranges::any_of(route.stages[stage],
                             [&](size_t tap) { return sight(emulation.taps()[tap], packet, stage).seen; });
}

/// A tap that says that it is blind explains its own misses.
bool owns_up(const Emulation& emulation, const std::vector<size_t>& taps, Nanos time) {
  return std::ranges::any_of(taps, [&](size_t tap) {
    return std::ranges::any_of(emulation.taps()[tap].rules, [&](const TapRule& rule) {
      return rule.missed_share > 0 && !is_leak(rule) && rule.covers(time);
    });
  });
}

}  // namespace

Telltales::Telltales(const Emulation& emulation, const Tap& tap) : emulation_(emulation), tap_(tap) {
  for (const TapRule& rule : tap.rules) {
    if (!is_leak(rule)) continue;
    for (const size_t route : emulation.sites()[tap.site].routes) follow(emulation.routes()[route], rule);
  }
}

void Telltales::follow(const Route& route, const TapRule& leak) {
  const bool outbound = route.src == tap_.site;
  const int from_edge = tap_.position == config::Position::edge ? 0 : 1;
  const int stage = outbound ? from_edge : stage_count - 1 - from_edge;
  int next = stage + 1;
  while (next < stage_count && route.stages[next].empty()) ++next;
  if (next == stage_count) return;

  const double until_s = std::min(leak.until_s + in_seconds(near_enough), in_seconds(emulation_.traffic_end()));
  std::vector<Packet> packets;
  for (Tick tick = from_seconds(std::max(leak.from_s - 1, 0.0)) / tick_length; in_seconds(tick * tick_length) < until_s;
       ++tick)
    make_packets(emulation_, route, tick, packets);
  // The stage may have seen the other carrier's copy.
  for (size_t index = 1; index < packets.size(); ++index) {
    if (packets[index].is_second_copy) packets[index - 1].identical = packets[index].identical = true;
  }
  std::erase_if(packets, [&](const Packet& packet) {
    return packet.at[next] == never || packet.at[next] > packet.at[stage] + near_enough || packet.bypasses(stage) ||
           packet.identical || packet.is_public_at(stage) ||
           (stage < packet.rewritten_from && packet.rewritten_from <= next) ||
           !is_seen_at(emulation_, route, packet, next);
  });
  std::ranges::sort(packets, std::greater(), [&](const Packet& packet) { return packet.at[stage]; });
  boost::unordered_flat_map<FlowKey, Nanos> last_seen;
  for (const Packet& packet : packets) {
    const FlowKey flow = datagram_at(route, packet, stage).flow;
    const Nanos time = packet.at[stage];
    if (is_seen_at(emulation_, route, packet, stage)) {
      last_seen.try_emplace(flow, time);
    } else if (const auto last = last_seen.find(flow); last != last_seen.end() && last->second > packet.at[next] &&
                                                       packet.via[stage] == tap_.ordinal && leak.covers(time) &&
                                                       !owns_up(emulation_, route.stages[stage], time)) {
      first_ = std::min(first_, packet.at[next]);
    }
  }
}

bool Telltales::are_lacking(Nanos time, Nanos deadline) const {
  return first_ > deadline &&
         std::ranges::any_of(tap_.rules, [&](const TapRule& rule) { return is_leak(rule) && rule.covers(time); }) &&
         !owns_up(emulation_, {static_cast<size_t>(&tap_ - emulation_.taps().data())}, time);
}

}  // namespace sojourn::emulator
