#include "match/input/own_traffic.h"

#include "packet/fingerprint.h"
#include "packet/outside.h"

namespace sojourn::match {
namespace {

/// A packet in a tunnel has the tunnel's flow, and its own digest.
bool may_hold_icmp_errors(const FlowKey& flow) {
  if (flow.proto == packet::protocol::udp) return std::ranges::count(packet::port::tunnels, flow.dst_port) > 0;
  return packet::is_icmp(flow) || (packet::is_tunnel(flow) && !packet::is_encrypted(flow));
}

}  // namespace

bool DisputedOwnTraffic::may_be_hashed_unlike(const FlowKey& flow) const {
  return dispute().levels_differ && may_hold_icmp_errors(flow);
}

const DisputedOwnTraffic::Dispute& DisputedOwnTraffic::dispute() const {
  if (dispute_) return *dispute_;
  std::array<bool, 2> has_level{};
  batch::OwnTrafficMark in_any = 0;
  batch::OwnTrafficMark in_all = UINT64_MAX;
  for (const auto& end : ends_) {
    for_each_node(end.first, [&](Node node) {
      for (const Held& held : route_.taps[node].holdings->batches(end.second)) {
        in_any |= held.header->own_traffic;
        in_all &= held.header->own_traffic;
        has_level[packet::spares_quotes(held.header->fingerprint) ? 1 : 0] = true;
      }
    });
  }
  return dispute_.emplace(Dispute{in_any == in_all ? 0 : in_any, has_level[0] && has_level[1]});
}

}  // namespace sojourn::match
