#include "emulator/check/tunnel_doubts.h"

#include <algorithm>

namespace sojourn::emulator {
namespace {

bool drops_everything(const PathRule& rule) {
  return rule.loss_share == 1 && rule.share == 1 && rule.host_share == 1 && rule.carrier == 0 && rule.leg == 0 &&
         !rule.multicast_only && rule.every_s == 0;
}

}  // namespace

bool TunnelDoubts::has_unlisted(int far_stage, bool may_be_joined, double from_s, double until_s) const {
  const size_t site = far_stage < 2 ? route_.src : route_.dst;
  // The VPN user's frames only come in, so they can hold nothing that leaves.
  if (far_stage >= 2 && may_be_joined && has_vpn_frame(from_s, until_s)) return true;
  const bool is_at_the_edges = far_stage == 3;
  // Neither of a public tunnel's addresses is a site's, so nothing tells which way it runs.
  return std::ranges::any_of(emulation_.routes_past(site), [&](const Route* other) {
    const Hop last_hop = other->src == site ? Hop::egress : is_at_the_edges ? Hop::ingress : Hop::wan;
    return !(other->src == site && is_at_the_edges) && std::ranges::any_of(other->rules, [&](const PathRule& rule) {
      return rule.rewrite == Rewrite::public_ipsec && rule.hop <= last_hop &&
             (may_be_joined || rule.hop == Hop::ingress) && sends_frames(rule, from_s, until_s);
    });
  });
}

bool TunnelDoubts::has_own(int near_stage, int far_stage, double from_s, double until_s) const {
  const auto is_between = [&](const PathRule& rule) {
    const int hop = static_cast<int>(rule.hop);
    return near_stage <= hop && hop < far_stage;
  };
  const auto wraps = [&](const PathRule& rule) {
    return rule.rewrite == Rewrite::ipsec && is_between(rule) && sends_frames(rule, from_s, until_s);
  };
  const auto stops_them = [&](const PathRule& rule) {
    return is_between(rule) && drops_everything(rule) && rule.from_s <= earliest_departure_s(from_s) &&
           until_s < rule.until_s;
  };
  return std::ranges::any_of(route_.rules, wraps) && std::ranges::none_of(route_.rules, stops_them);
}

bool TunnelDoubts::has_stragglers(int near_stage, double from_s, double until_s) const {
  return std::ranges::any_of(route_.rules, [&](const PathRule& rule) {
    return rule.rewrite == Rewrite::ipsec && static_cast<int>(rule.hop) < near_stage && rule.until_s <= from_s &&
           sends_frames(rule, from_s, until_s);
  });
}

bool TunnelDoubts::is_on_a_two_ended_circuit(const Tap& tap) const {
  const auto is_an_end = [&](const Tap& one) {
    return one.position == config::Position::handoff && one.ordinal == tap.ordinal;
  };
  return !emulation_.scenario().standby.empty() && is_an_end(tap) &&
         std::ranges::count_if(emulation_.taps(), is_an_end) == 2;
}

/// They come at even intervals from the capture's beginning.
bool TunnelDoubts::has_vpn_frame(double from_s, double until_s) const {
  const Traffic& traffic = emulation_.scenario().traffic;
  const double begin_s = in_seconds(Emulation::capture_begin);
  const double first = std::ceil((std::max({from_s, traffic.vpn_from_s, begin_s}) - begin_s) * traffic.vpn_per_second);
  return traffic.vpn_per_second > 0 && begin_s + first / traffic.vpn_per_second <= until_s;
}

bool TunnelDoubts::sends_frames(const PathRule& rule, double from_s, double until_s) const {
  return rule.overlaps(earliest_departure_s(from_s), until_s);
}

double TunnelDoubts::earliest_departure_s(double arrival_s) const {
  return arrival_s - in_seconds(emulation_.last_arrival() - emulation_.traffic_end());
}

}  // namespace sojourn::emulator
