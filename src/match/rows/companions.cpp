#include "match/rows/companions.h"

#include <boost/unordered/unordered_flat_map.hpp>

namespace sojourn::match {

void count_companions(const Window& window, Node from, const Shedding& shedding, FlowIndex& flows, Entry& entry) {
  const Track& track = *window.route.track;
  boost::unordered_flat_map<uint32_t, uint64_t> by_flow;
  uint64_t in_path = 0;
  for (const Block& block : track.blocks(window.from, window.own_slots)) {
    if (block.node != from || !block.repeats_a_core) continue;
    // A block is in order of flow and time, so those with one core are neighbours.
    std::optional<std::pair<FlowId, uint32_t>> last;
    uint64_t earlier = 0;
    for_each_group(block.groups, [&](const Group& group) {
      const Sighting& sent = group.within(window.from, {block.slot, block.slot + 1}).front();
      const std::pair kind(group.flow, packet::core_of(track.groups().digest_of(group, sent)));
      earlier = std::exchange(last, kind) == kind ? earlier + 1 : 0;
      if (earlier == 0 || !shedding.keeps(group, sent)) return;
      // Selection takes a datagram's IP ID too, but shedding does only if its core is listed.
      const FlowKey& flow = track.flow(group.flow);
      if (flow.proto == udp && is_ipv4(flow.src) && (shedding.base_bits == 0 || shedding.goes_by_id(group, sent)))
        return;
      by_flow[flows.number({group.flow, static_cast<uint32_t>(sent.dscp)})] += 2 * earlier;
      in_path += shedding.is_even(group, sent) ? 2 * earlier : 0;
    });
  }
  if (by_flow.empty()) return;
  const auto write = [&](Tally& row, uint64_t companions) {
    if (entry.circumstances[row.circumstances].one_in > 1 && row.counts.sent() > 0)
      row.counts.companions = std::min<uint64_t>(companions, UINT32_MAX);
  };
  write(entry.path, in_path);
  for (Tally& row : entry.flows) {
    if (const auto found = by_flow.find(row.flow); found != by_flow.end()) write(row, found->second);
  }
}

}  // namespace sojourn::match
