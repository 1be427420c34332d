#include "match/ways/turned_round.h"

#include <map>

#include "match/ways/chains.h"

namespace sojourn::match {
namespace {

/// The hand-offs whose records in the window have more than one hop limit.
NodeSet with_mixed_hop_limits(std::span<const Block> blocks) {
  ByNode<uint8_t> known;
  NodeSet mixed = 0;
  for (const Block& block : blocks) {
    const auto [least, most] = block.remarks.hop_limits();
    if (most == 0) continue;
    const uint8_t before = std::exchange(known[block.node], most);
    if (least != most || (before != 0 && before != most)) mixed |= only(block.node);
  }
  return mixed;
}

struct HopsAtATap {
  const Sighting* seen = nullptr;
  uint8_t hop_limit = 0;
};

/// Adds each short run of one flow's sightings that dips below those on both sides of it.
void add_dips(std::vector<HopsAtATap>& packets, std::set<const Sighting*>& found) {
  std::ranges::stable_sort(packets, {}, [](const HopsAtATap& one) { return one.seen->at(); });
  for (auto before = packets.begin(); before != packets.end(); ++before) {
    const auto limit = before + std::min(more_than_a_leak + 2, packets.end() - before);
    const auto after =
        std::find_if(before + 1, limit, [&](const HopsAtATap& one) { return one.hop_limit >= before->hop_limit; });
    for (auto dip = before + 1; after != limit && dip != after; ++dip) found.insert(dip->seen);
  }
}

}  // namespace

std::set<const Sighting*> find_turned_round(const Window& window) {
  const auto blocks = window.route.track->blocks(destination_handoffs, window.slots);
  const NodeSet mixed = with_mixed_hop_limits(blocks);
  std::map<std::pair<FlowId, Node>, std::vector<HopsAtATap>> flows;
  for (const Block& block : blocks) {
    if (!mixed.contains(block.node)) continue;
    for (const Group* group : block.groups) {
      if (!is_multicast(window.route, group->flow)) continue;
      const auto arrived = group->within(destination_handoffs, window.slots);
      const Sighting& seen =
          *std::ranges::find(arrived, block.node, [](const Sighting& one) { return Node(one.node); });
      const Remark* remark = block.holds(seen) ? block.remarks.on(*group, seen) : nullptr;
      if (remark != nullptr && remark->hop_limit != 0)
        flows[{group->flow, block.node}].push_back({&seen, remark->hop_limit});
    }
  }
  std::set<const Sighting*> found;
  for (auto& [place, packets] : flows) {
    if (may_pass_on(window.route, place.first)) add_dips(packets, found);
  }
  return found;
}

}  // namespace sojourn::match
