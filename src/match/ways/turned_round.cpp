#include "match/ways/turned_round.h"

#include <map>

#include "batch/multicast.h"
#include "match/ways/chains.h"
#include "match/ways/signs.h"

namespace sojourn::match {
namespace {

/// Whether the tap may remember some group's packets with this hop limit. It does not look at whose they are.
bool may_remember(const Window& window, Node tap, int hop_limit) {
  return std::ranges::any_of(window.route.taps[tap].holdings->batches(window.slots), [&](const Held& held) {
    return std::ranges::any_of(held.header->memberships, [&](const batch::Membership& entry) {
      return std::cmp_equal(entry.group & batch::hop_limit_bits, hop_limit);
    });
  });
}

/// The hand-offs whose records in the window have more than one hop limit, or one less than they remember.
NodeSet with_mixed_hop_limits(const Window& window, std::span<const Block> blocks) {
  ByNode<uint8_t> known;
  NodeSet mixed = 0;
  for (const Block& block : blocks) {
    const auto [least, most] = block.remarks.hop_limits();
    if (most == 0) continue;
    const uint8_t before = std::exchange(known[block.node], most);
    if (least != most || (before != 0 ? before != most : may_remember(window, block.node, most + 1)))
      mixed |= only(block.node);
  }
  return mixed;
}

struct HopsAtATap {
  const Sighting* seen = nullptr;
  uint8_t hop_limit = 0;
};

/// Adds each short run of one flow's sightings that dips below those on both sides of it.
/// The tap also remembers the highest hop limit of the group's packets, sampled or not. That may be another sender's,
/// so it stands in for a neighbour that the window lacks only where it is one router's hop higher.
void add_dips(std::vector<HopsAtATap>& packets, uint8_t remembered, std::set<const Sighting*>& found) {
  std::ranges::stable_sort(packets, {}, [](const HopsAtATap& one) { return one.seen->at(); });
  if (packets.front().hop_limit + 1 == remembered) packets.insert(packets.begin(), {.hop_limit = remembered});
  if (packets.back().hop_limit + 1 == remembered) packets.push_back({.hop_limit = remembered});
  for (auto before = packets.begin(); before != packets.end(); ++before) {
    const auto limit = before + std::min(more_than_a_leak + 2, packets.end() - before);
    const auto after =
        std::find_if(before + 1, limit, [&](const HopsAtATap& one) { return one.hop_limit >= before->hop_limit; });
    for (auto dip = before + 1; after != limit && dip != after; ++dip) found.insert(dip->seen);
  }
}

}  // namespace

bool is_a_second_frame(const Window& window, const Group& group, const Sighting& seen) {
  const auto limit_of = [&](const Sighting& one) {
    const Remark* remark =
        remark_on(window.route.track->blocks(destination_handoffs, {one.slot, one.slot + 1}), group, one);
    return remark != nullptr ? remark->hop_limit : 0;
  };
  return std::ranges::any_of(group.within(destination_handoffs, window.slots), [&](const Sighting& first) {
    return &first != &seen && first.node == seen.node && first.at() <= seen.at() &&
           seen.at() - first.at() <= in_micros(batch::fold_window) && limit_of(first) > limit_of(seen);
  });
}

std::set<const Sighting*> find_turned_round(const Window& window) {
  const auto blocks = window.route.track->blocks(destination_handoffs, window.slots);
  const NodeSet mixed = with_mixed_hop_limits(window, blocks);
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
    const auto [flow, tap] = place;
    if (!may_pass_on(window.route, flow)) continue;
    const config::SiteId source = window.route.taps[first_of(window.route.departures())].probe->site;
    const Signs signs = signs_of_channel(window, window.route.track->flow(flow).dst, source, tap);
    add_dips(packets, signs.hop_limits.most, found);
  }
  return found;
}

}  // namespace sojourn::match
