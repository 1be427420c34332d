#include "match/rows/moves.h"

#include <algorithm>

namespace sojourn::match {
namespace {

bool has_packets(const Block& block) {
  return !block.groups.empty() || block.evidence.traffic.value_or(batch::Traffic()).packets > 0;
}

/// The tags of the flows that these probes sampled or listed, in order.
std::vector<uint16_t> flows_at(const SiteExits& exits, NodeSet nodes, SlotRange slots) {
  std::vector<uint16_t> tags;
  for (const Block& block : exits.track.blocks(exits.stage, slots)) {
    if ((nodes & only(block.node)) == 0) continue;
    for (const Group* group : block.groups) tags.push_back(batch::flow_tag(exits.track.flow(group->flow)));
    for (const batch::Witness& witness : block.evidence.witnesses) tags.push_back(witness.flow);
  }
  std::ranges::sort(tags);
  return tags;
}

NodeSet carrying(const SiteExits& exits, SlotRange slots) {
  NodeSet nodes = 0;
  for (const Block& block : exits.track.blocks(exits.stage, slots)) nodes |= has_packets(block) ? only(block.node) : 0;
  return nodes & exits.nodes;
}

/// Whether a flow that passed `entry` in the `busy` slots went by another carrier or circuit in the `silent` ones.
bool changes_carrier(const Route& route, const SiteExits& exits, Node entry, SlotRange busy, SlotRange silent) {
  NodeSet others = 0;
  for_each_node(exits.nodes & ~only(entry), [&](Node node) {
    const config::Probe& own = *route.taps[entry].probe;
    const config::Probe& other = *route.taps[node].probe;
    others |= other.carrier != own.carrier || other.circuit != own.circuit ? only(node) : 0;
  });
  if (others == 0 || (carrying(exits, busy) & ~carrying(exits, silent) & only(entry)) == 0) return false;
  const std::vector<uint16_t> elsewhere = flows_at(exits, others, silent);
  return std::ranges::any_of(flows_at(exits, only(entry), busy),
                             [&](uint16_t flow) { return std::ranges::binary_search(elsewhere, flow); });
}

}  // namespace

void note_moves(const Window& window, const SiteExits& exits, UnsampledByNode& all) {
  bool is_one_deserted = false;
  const SlotRange before{window.slots.begin, window.own_slots.begin};
  for_each_node(exits.nodes, [&](Node node) {
    all[node].deserted = changes_carrier(window.route, exits, node, before, window.own_slots);
    all[node].relieves = changes_carrier(window.route, exits, node, window.own_slots, before);
    is_one_deserted |= all[node].deserted;
  });
  if (is_one_deserted) {
    for_each_node(carrying(exits, before) & carrying(exits, window.own_slots),
                  [&](Node node) { all[node].relieves = true; });
  }
}

}  // namespace sojourn::match
