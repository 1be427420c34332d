#include "emulator/travel.h"

#include <algorithm>

#include "emulator/chance.h"
#include "emulator/layout.h"

namespace sojourn::emulator {
namespace {

constexpr uint16_t gateway_host = 1;

bool is_multicast(const FlowKey& flow) { return is_ipv4(flow.dst) ? flow.dst[12] >= 224 : flow.dst[0] == UINT8_MAX; }

bool is_tunnel(Rewrite kind) { return kind == Rewrite::ipsec || kind == Rewrite::public_ipsec; }

/// A hub gets one frame for itself and for the receivers behind it, though their routes number that stage differently.
int stage_in_tree(const Packet& packet, int stage) {
  return packet.ends_at_a_hub && stage == 2 ? stage_into_hub(0) : stage;
}

/// Gives a packet its way through the network.
class Journey {
 public:
  Journey(const Scenario& scenario, const Route& route, Packet& packet)
      : scenario_(scenario), route_(route), packet_(packet), chance_(packet.key) {}

  void travel(Nanos departure, uint64_t flow_key) {
    packet_.flow_key = flow_key;
    choose_taps(departure, flow_key);
    packet_.at.fill(never);
    packet_.at[0] = departure;
    for (uint8_t stage = stage_count - 1; packet_.expires_before(stage); --stage) packet_.expired_from = stage;
    if (!cross(Hop::egress, 0, 1)) return;
    if (packet_.group != 0) branch(trunk_ != nullptr ? *trunk_ : route_);
    int stage = 1;
    for (int hub = 0; hub < packet_.hub_count; ++hub) {
      const int into = stage_into_hub(hub);
      if (!cross(Hop::wan, stage, into, hub + 1) || !cross(Hop::transit, into, into + 1, hub + 1)) return;
      stage = into + 1;
      carrier_ = packet_.via[stage];
    }
    if (trunk_ != nullptr) branch(route_);
    packet_.is_unwanted = packet_.group != 0 && is_unwanted(packet_.at[stage] + carrier_delay());
    if (!packet_.is_unwanted && cross(Hop::wan, stage, 2, packet_.hub_count + 1)) cross(Hop::ingress, 2, 3);
  }

 private:
  /// From here a multicast packet fares as it does for all the receivers that get it by this route.
  void branch(const Route& route) {
    branch_ = &route;
    chance_ = Chance(key_of(packet_.key, route.key));
  }

  /// False if it does not arrive. `number` counts legs, or hubs, from 1.
  bool cross(Hop hop, int from, int to, uint32_t number = 0) {
    const Nanos entered = packet_.at[from];
    constexpr std::array loss_by_hop{0.1, 0.8, 0.1, 0.1};
    bool lost = chance_.happens(scenario_.traffic.loss_share * loss_by_hop[static_cast<size_t>(hop)]);
    Nanos delay = usual_delay(hop, entered);
    const bool ends_its_route = !is_at_a_hub(to) || branch_ == trunk_;
    for (const PathRule& rule : branch_->rules) {
      const bool is_here = rule.leg == 0 ? hop != Hop::wan || ends_its_route : rule.leg == number;
      if (rule.hop != hop || !is_here || !applies(rule, entered)) continue;
      lost = lost || drops(rule, entered);
      delay += extra_delay(rule, entered);
      if (!is_at_a_hub(stage_in_tree(packet_, to))) alter(rule, static_cast<uint8_t>(to));
    }
    if (lost || packet_.expires_before(to)) return false;
    packet_.at[to] = entered + delay;
    return true;
  }

  [[nodiscard]] bool is_unwanted(Nanos due) const {
    if (packet_.ends_at_a_hub) return false;
    return std::ranges::any_of(scenario_.leave, [&](const LeaveRule& rule) {
      return rule.group == packet_.group && !rule.others_stay && rule.covers(due - from_seconds(rule.lingers_s)) &&
             rule.covers(due - time_to_join) && name_matches(rule.site, site_name(route_.dst));
    });
  }

  /// Of one leg. A standby circuit is the slowest.
  [[nodiscard]] Nanos carrier_delay() const {
    // A trunk and a leg after it take no longer than the slowest route.
    if (packet_.group != 0 && branch_->is_trunk) return branch_->carrier_delays[carrier_] / 2;
    if (carrier_ < route_.carrier_delays.size()) return route_.carrier_delays[carrier_] / (packet_.hub_count + 1);
    return std::min(2 * route_.carrier_delays[0], from_millis(scenario_.sites.most_delay_ms));
  }

  void choose_hubs(Nanos departure, uint64_t flow_key) {
    const auto detour = std::find_if(route_.detours.rbegin(), route_.detours.rend(), [&](const Detour& one) {
      return one.rule.covers(departure) &&
             Chance(key_of(flow_key, detour_draw)).happens(share_taking(route_, one, packet_.group));
    });
    if (detour == route_.detours.rend() || packet_.bypasses(1) || packet_.bypasses(2)) return;
    std::span<const size_t> hubs = detour->hubs;
    if (packet_.group != 0) {
      trunk_ = detour->trunk;
      hubs = hubs.first(trunk_ != nullptr ? 1 : 0);
    }
    const size_t carriers = std::min<size_t>(route_.carrier_delays.size(), scenario_.sites.handoffs);
    uint8_t& carrier = packet_.via[2];
    carrier %= carriers;
    for (const size_t hub : hubs) {
      const int into = stage_into_hub(packet_.hub_count);
      packet_.hubs[packet_.hub_count++] = static_cast<uint16_t>(hub);
      packet_.via[into] = carrier;
      if (!detour->rule.turn_round) carrier = (carrier + 1) % carriers;
      packet_.via[into + 1] = carrier;
    }
  }

  void choose_taps(Nanos departure, uint64_t flow_key) {
    const uint64_t bits = scramble(flow_key);
    const auto pick = [&](int shift, size_t count) {
      return static_cast<uint8_t>((((bits >> shift) & 0xffff) * count) >> 16);
    };
    const size_t carriers = route_.carrier_delays.size();
    carrier_ = pick(0, carriers);
    const auto fails_over = [&](const PathRule& rule) { return rule.fail_over && applies(rule, departure); };
    if (packet_.group != 0) {
      // All its receivers must have the carrier.
      if (!scenario_.spokes.empty()) carrier_ = 0;
    } else if (std::ranges::any_of(route_.rules, fails_over)) {
      carrier_ = (carrier_ + 1) % carriers;
    }
    for (const Standby& standby : route_.standbys) {
      if (packet_.group == 0 && standby.rule.covers(departure)) carrier_ = standby.ordinal;
    }
    if (packet_.is_second_copy) carrier_ = (packet_.via[1] + 1) % carriers;
    packet_.via = {pick(16, route_.stages[0].size()), carrier_, carrier_, pick(32, route_.stages[3].size())};
    packet_.hub_count = 0;
    packet_.ends_at_a_hub = packet_.group != 0 && route_.is_trunk;
    if (carrier_ < carriers) choose_hubs(departure, flow_key);
  }

  bool applies(const PathRule& rule, Nanos time) {
    return rule.covers(time) && (rule.carrier == 0 || rule.carrier == carrier_ + 1U) &&
           picks(rule, packet_.sent.flow) && chance_.happens(rule.share);
  }

  /// A floor, a queue that swells and ebbs, and jitter that reorders close neighbours.
  Nanos usual_delay(Hop hop, Nanos time) {
    const double luck = scenario_.traffic.jitter ? chance_.skewed() : 0;
    if (hop != Hop::wan) return 25us + from_millis(0.012 * luck);
    const double phase = in_seconds(time) / 7 + static_cast<double>((branch_->key >> carrier_) & 0xff) / 256;
    const double swell = std::abs(2 * (phase - std::floor(phase)) - 1);
    return carrier_delay() + from_millis((0.1 + 0.9 * swell * swell) * luck);
  }

  bool drops(const PathRule& rule, Nanos time) {
    if (rule.burst_ms == 0) return chance_.happens(rule.loss_share);
    const auto spell = static_cast<uint64_t>(in_seconds(time) * 1e3 / rule.burst_ms);
    const bool is_for_all_receivers = packet_.group != 0 && rule.hop == Hop::egress;
    return Chance(key_of(is_for_all_receivers ? route_.source_key : branch_->key, burst_draw, carrier_, spell))
        .happens(rule.loss_share);
  }

  Nanos extra_delay(const PathRule& rule, Nanos time) {
    double millis = rule.delay_ms + rule.jitter_ms * chance_.unit();
    if (rule.queue_ms > 0) {
      const double progress = (rule.wound_back(time) - rule.from_s) / (rule.until_s - rule.from_s);
      millis += rule.queue_ms * (1 - std::abs(2 * progress - 1));
    }
    return from_millis(millis);
  }

  void alter(const PathRule& rule, uint8_t stage) {
    const Datagram& sent = packet_.sent;
    if (rule.remark) packet_.remarked_from = std::min(packet_.remarked_from, stage);
    if (rule.fragment && sent.payload_length > 1000) packet_.fragmented_from = std::min(packet_.fragmented_from, stage);
    if (packet_.fragmented_from <= stage && packet_.torn_from == stage_count && chance_.happens(rule.torn_share))
      packet_.torn_from = stage;
    if (rule.duplicate_after_ms > 0 && packet_.duplicated_from == stage_count) {
      packet_.duplicated_from = stage;
      packet_.duplicate_after = from_millis(rule.duplicate_after_ms * chance_.between(0.1, 1));
    }
    if (rewrites(rule, sent.flow) && packet_.rewrite == Rewrite::none) {
      packet_.rewrite = rule.rewrite;
      packet_.rewritten_from = stage;
      if (rule.rewrite == Rewrite::nat || rule.rewrite == Rewrite::sequence) packet_.keep_rewritten = packet_.keep;
      if (packet_.is_public_at(stage)) packet_.keep_rewritten = Keep::no;
      // A wrapped packet goes where its tunnel goes, and is unwrapped behind the far taps.
      if (is_tunnel(rule.rewrite) && rule.hop != Hop::ingress && (packet_.bypassed & far_edge) != 0) {
        packet_.tunnelled_past = packet_.bypassed & far_site;
        packet_.bypassed &= ~far_site;
        packet_.guest_of = no_site;
      }
    }
  }

  const Scenario& scenario_;
  const Route& route_;
  const Route* trunk_ = nullptr;
  const Route* branch_ = &route_;  // Whose rules and delays hold where the packet is now.
  Packet& packet_;
  Chance chance_;
  uint8_t carrier_ = 0;
};

/// From the ranges for documentation, and then from the one that carriers share.
Address public_address(size_t site, bool ipv6) {
  const auto number = static_cast<uint8_t>(site + 1);
  const auto block = static_cast<uint8_t>((site + 1) >> 8);
  if (ipv6) return {0x20, 0x01, 0x0d, 0xb8, 0xff, 0xff, 0, 0, 0, 0, 0, 0, 0, 0, block, number};
  if (block > 0) return {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 100, 64, block, number};
  return {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 203, 0, 113, number};
}

void rewrite(const Route& route, Rewrite kind, int from_stage, Datagram& datagram) {
  FlowKey& flow = datagram.flow;
  const bool ipv6 = !is_ipv4(flow.src);
  const uint64_t mapping = key_of(route.key, flow.src[15], flow.src_port);
  const auto gateway = [&](size_t site, bool in_ipv6) {
    return kind >= Rewrite::public_nat ? public_address(site, in_ipv6) : host_address(site, gateway_host, in_ipv6);
  };
  if (kind == Rewrite::nat || kind == Rewrite::public_nat) {
    flow.src = gateway(route.src, ipv6);
    if (flow.src_port != 0) flow.src_port = static_cast<uint16_t>(32768 + mapping % 32768);
  } else if (kind == Rewrite::sequence) {
    datagram.shift = mapping | 1;
  } else if (kind == Rewrite::payload) {
    datagram.identity += mapping | 1;
  } else {
    flow = {.src = gateway(route.src, false), .dst = gateway(route.dst, false), .proto = proto_esp, .dscp = flow.dscp};
    // Each gateway on the way has a key of its own, so twins that different ones wrap are twins no more.
    const auto is_earlier = [&](const PathRule& rule) {
      return is_tunnel(rule.rewrite) && static_cast<int>(rule.hop) + 1 < from_stage;
    };
    datagram.identity = key_of(mapping + std::ranges::count_if(route.rules, is_earlier), datagram.identity);
    datagram.payload_length = static_cast<uint16_t>(std::min(datagram.payload_length + 80, 1400));
    datagram.syn = false;
  }
}

void miss_copies(Sighting& sighting, double missed_share, Chance& chance) {
  uint8_t left = 0;
  for (uint8_t copy = 0; copy < sighting.copies; ++copy) {
    if (!chance.happens(missed_share)) ++left;
    if (left == 0) sighting.late_by += sighting.doubled_after;
  }
  sighting.copies = left;
}

}  // namespace

bool picks(const PathRule& rule, const FlowKey& flow) {
  if (rule.multicast_only && !is_multicast(flow)) return false;
  // Within its source's site a multicast packet has one fate for all its receivers.
  if (rule.hop == Hop::egress && rule.dst != "*" && is_multicast(flow)) return false;
  return rule.host_share == 1 || Chance(key_of(host_draw, flow.src[14], flow.src[15])).happens(rule.host_share);
}

void travel(const Scenario& scenario, const Route& route, Packet& packet, Nanos departure, uint64_t flow_key) {
  Journey(scenario, route, packet).travel(departure, flow_key);
}

std::optional<int> Packet::stage_after(int stage) const {
  if (stage == stage_count - 1) return std::nullopt;
  const int next = stage == 1 ? stage_into_hub(0) : stage + 1;
  return next == stage_into_hub(hub_count) ? 2 : next;
}

uint8_t Packet::hops_to(int stage) const {
  constexpr std::array<uint8_t, stage_count_with_hubs> hops{0, 1, 8, 9, 3, 4, 6, 7};
  return hops[stage_in_tree(*this, stage)];
}

bool Packet::expires_before(int stage) const { return sent.ttl <= hops_to(stage); }

bool rewrites(const PathRule& rule, const FlowKey& flow) {
  if (is_multicast(flow)) return false;
  const bool is_for_tcp = rule.rewrite == Rewrite::sequence || rule.rewrite == Rewrite::payload;
  return (is_for_tcp ? flow.proto == proto_tcp : rule.rewrite != Rewrite::none) && picks(rule, flow);
}

Datagram datagram_at(const Route& route, const Packet& packet, int stage) {
  Datagram datagram = packet.sent;
  datagram.ttl -= std::min<uint8_t>(packet.hops_to(stage), datagram.ttl - 1);
  stage = like_stage(stage);
  // Copies of one datagram lose the same fragment, or together they would make it whole.
  if (stage >= packet.torn_from) datagram.missing_fragment = 1 + (scramble(packet.sent.identity) & 1);
  datagram.fragmented = stage >= packet.fragmented_from;
  if (stage >= packet.rewritten_from) rewrite(route, packet.rewrite, packet.rewritten_from, datagram);
  if (stage >= packet.remarked_from) {
    datagram.remarked = true;
    datagram.flow.dscp = 8;
  }
  return datagram;
}

Sighting sight(const Tap& tap, const Packet& packet, int stage) {
  const Nanos time = packet.at[stage];
  Sighting sighting{.captured = packet.via[stage] == tap.ordinal,
                    .seen = packet.keep_at(stage) != Keep::no || packet.is_public_at(stage)};
  const bool passes_site =
      is_at_a_hub(stage) ? tap.site == packet.hub_at(stage) : packet.bypasses(stage) == (tap.site == packet.guest_of);
  if (time == never || !passes_site) return {};
  const bool is_inbound = is_at_a_hub(stage) ? stage % 2 == 0 : stage >= 2;
  for (size_t index = 0; index < tap.rules.size(); ++index) {
    const TapRule& rule = tap.rules[index];
    if (!rule.covers(time) || (rule.inbound_only && !is_inbound)) continue;
    Chance chance(key_of(packet.key, tap_draw, stage_in_tree(packet, stage), tap.ordinal, index));
    sighting.captured = sighting.captured || rule.sees_siblings;
    const bool missed = !rule.each_copy && chance.happens(rule.missed_share);
    if (missed && rule.disguise == Disguise::none) return {};
    if (missed) sighting.disguise = rule.disguise;
    if (rule.doubled || rule.copies > 1) {
      sighting.copies = static_cast<uint8_t>(std::max(2U, rule.copies));
      sighting.doubled_after = from_millis(chance.between(rule.most_copy_gap_ms / 10, rule.most_copy_gap_ms));
      sighting.copies_lose_hops = rule.copies_lose_hops;
    }
    if (rule.each_copy) miss_copies(sighting, rule.missed_share, chance);
    if (rule.offload && packet.sent.flow.proto == proto_tcp && packet.sent.payload_length > 1000) {
      sighting.merged = true;
      if (chance.happens(0.75)) return {};
    }
  }
  sighting.seen = sighting.seen && sighting.disguise == Disguise::none;
  return sighting.captured && sighting.copies > 0 ? sighting : Sighting{};
}

}  // namespace sojourn::emulator
