#include "match/fate/loss/common_ground.h"

#include "match/fate/loss/ledger.h"
#include "packet/invariant.h"
#include "packet/ip_header.h"

namespace sojourn::match {
namespace {

/// What settings can single a flow out by: a prefix takes either host, and a collector's TCP is never sampled.
std::array<uint64_t, 3> traits_of(const FlowKey& flow) {
  const auto end =
      flow.dst_port <= flow.src_port ? std::pair(flow.dst, flow.dst_port) : std::pair(flow.src, flow.src_port);
  return {boost::hash_value(flow.src), boost::hash_value(flow.dst), flow.proto == tcp ? boost::hash_value(end) : 0};
}

/// A probe files such packets by their inner addresses if its prefixes have those, and so perhaps under another lane.
bool may_be_opened(const FlowKey& flow) {
  const auto is_its_port = [&](uint16_t port) { return port == flow.dst_port || port == flow.src_port; };
  return (packet::is_tunnel(flow) && !packet::is_encrypted(flow)) ||
         (flow.proto == udp && std::ranges::any_of(packet::port::tunnels, is_its_port));
}

FlowKey without_dscp(FlowKey flow) {
  flow.dscp = 0;
  return flow;
}

bool keep_the_base_rate(const Window& window, NodeSet nodes) {
  bool kept = true;
  for_each_node(nodes, [&](Node node) {
    for (const Held& held : window.route.taps[node].holdings->batches(window.slots))
      kept &= held.one_in_log2 == std::countr_zero(window.route.network->one_in);
  });
  return kept;
}

boost::unordered_flat_map<FlowId, unsigned> rates_at(const Window& window, Stage stage) {
  boost::unordered_flat_map<FlowId, unsigned> rates;
  for (const Block& block : window.route.track->blocks(stage, window.slots)) {
    for_each_group(block.groups, [&](const Group& group) {
      rates.emplace(group.flow, static_cast<unsigned>(group.within(stage, window.slots).front().one_in_log2));
    });
  }
  return rates;
}

/// A short snap length changes the hashes of long packets alone. Whether so many of those were sampled at the far
/// stage that they would then have left far more than these `strangers`.
bool long_packets_match(const Window& window, const Stretch& stretch, size_t strangers) {
  constexpr uint64_t short_bytes = packet::ipv6_header_bytes + packet::most_hashed_bytes;
  constexpr uint64_t usual_mtu = 1500;
  constexpr uint64_t enough_for_a_stranger = 16;
  uint64_t long_packets = 0;
  for (const Block& block : stretch.track.blocks(window.to, window.witness_slots())) {
    const auto [packets, bytes] = block.evidence.traffic.value_or(batch::Traffic());
    const uint64_t longest =
        block.has_large_datagram ? UINT16_MAX : std::max(usual_mtu, block.largest_segment + short_bytes);
    long_packets += std::min(packets, (bytes - std::min(bytes, packets * short_bytes)) / (longest - short_bytes));
  }
  const unsigned rate = std::countr_zero(window.route.network->one_in) + stretch.shedding.base_bits;
  return long_packets >> rate >= enough_for_a_stranger + like_numbers * strangers;
}

}  // namespace

CommonGround::CommonGround(Window& window, const ClockAgreement& agreement) : window_(window) {
  const NodeSet near = window.route.stages[window.from];
  const NodeSet far = window.route.stages[window.to];
  // Only its site's other stage may show that the far one leaks.
  const NodeSet far_site = far | window.route.stages[window.to ^ 1];
  if (agreement.crossed == 0 || window.run_alike(near | far, window.slots) || !window.run_alike(near, window.slots) ||
      !window.require(window.to ^ 1) || !window.run_alike(far_site, window.slots) ||
      !keep_the_base_rate(window, near | far))
    return;
  const auto far_rates = rates_at(window, window.to);
  for (const auto& [flow, rate] : rates_at(window, window.from)) {
    const auto there = far_rates.find(flow);
    if (there == far_rates.end()) continue;
    // A watch that one end lacks would pass for heavy loss, beside which a leak looks too small to matter.
    if (there->second != rate) return;
    kept_.insert(flow);
  }

  window.agreeing = near | far_site;
  const Stretch stretch = forward_stretch(window, window.from, window.to);
  const Ledger ledger(window, stretch, std::max(window.slack, -agreement.delays.least));
  if (!ledger.lists_all() && !long_packets_match(window, stretch, ledger.strangers().size())) {
    window.agreeing = 0;
    return;
  }
  for (const Loose& stranger : ledger.strangers()) strange_.insert(without_dscp(stranger.account->flow));
  for (const Account& account : ledger.accounts()) {
    if (!account.has_addresses || account.trail.matched.empty()) continue;
    for (const uint64_t trait : traits_of(account.flow)) traits_.insert(trait);
  }
}

bool CommonGround::holds(const Packet& packet) const {
  if (traits_.empty()) return false;
  // Twins have been paired already, by rules that could then see no stranger.
  if (packet.stands_in || packet.group->within(window_.from, window_.slots).size() > 1 ||
      !packet.group->within(window_.to, window_.slots).empty())
    return false;
  const FlowKey& flow = window_.route.track->flow(packet.group->flow);
  return std::ranges::all_of(traits_of(flow), [&](uint64_t trait) { return trait == 0 || traits_.contains(trait); }) &&
         (!packet.sent->watch_only || kept_.contains(packet.group->flow)) && !may_be_opened(flow) &&
         !strange_.contains(without_dscp(flow));
}

}  // namespace sojourn::match
