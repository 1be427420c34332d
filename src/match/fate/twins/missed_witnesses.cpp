#include "match/fate/twins/missed_witnesses.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "match/input/hop_audit.h"

namespace sojourn::match {
namespace {

constexpr size_t convincing_witnesses = 8;

struct WitnessedPassage {
  Time left = 0;
  NodeSet near = 0;
  NodeSet far = 0;
  bool has_twins = false;
};
/// By id and flow tag.
using WitnessedPassages = boost::unordered_flat_map<std::pair<uint32_t, uint16_t>, WitnessedPassage>;

/// A flow's witnesses that arrived by several carriers: those that were seen to leave by all of them, and the others.
struct FlowCopies {
  size_t whole = 0;
  std::vector<Blindness> halved;
};
using CopiesByFlow = boost::unordered_flat_map<uint16_t, FlowCopies>;

WitnessedPassages passages_of(const Stretch& stretch) {
  WitnessedPassages passages;
  for (const Stage stage : {stretch.from, stretch.to}) {
    for (const Block& block : stretch.track.blocks(stage, stretch.slots)) {
      for (const batch::Witness& witness : block.evidence.witnesses) {
        WitnessedPassage& passage = passages[{witness.id, witness.flow}];
        NodeSet& nodes = stage == stretch.from ? passage.near : passage.far;
        passage.has_twins |= (nodes & only(block.node)) != 0;
        nodes |= only(block.node);
        if (stage == stretch.from) passage.left = time_of(block.slot) + witness.offset_us;
      }
    }
  }
  return passages;
}

/// At least as many as reached two far probes. On most lanes none does.
size_t arrivals_by_several(const Stretch& stretch) {
  const std::span<const Block> blocks = stretch.track.blocks(stretch.to, stretch.slots);
  size_t witnesses = 0;
  for (const Block& block : blocks) witnesses += block.evidence.witnesses.size();
  boost::unordered_flat_map<uint64_t, Node> first_nodes;
  first_nodes.reserve(witnesses);
  size_t count = 0;
  for (const Block& block : blocks) {
    for (const batch::Witness& one : block.evidence.witnesses)
      count +=
          first_nodes.try_emplace(uint64_t{one.id} << 16 | one.flow, block.node).first->second != block.node ? 1 : 0;
  }
  return count;
}

/// Those of `nodes` that share a carrier with one of `others`.
NodeSet on_carriers_of(const Route& route, NodeSet nodes, NodeSet others) {
  NodeSet found = 0;
  for_each_node(nodes, [&](Node node) {
    const std::string& carrier = route.taps[node].probe->carrier;
    for_each_node(others, [&](Node other) {
      if (!carrier.empty() && route.taps[other].probe->carrier == carrier) found |= only(node);
    });
  });
  return found;
}

/// Whether the near `taps` would list this witness, had it passed them then.
bool would_list(const Stretch& stretch, NodeSet taps, uint32_t id, Time at) {
  const Time room = stretch.slack + copy_spacing + batch::witness_step_us;
  const SlotRange slots{slot_holding(at - room), slot_holding(at + room) + 1};
  return slots.begin >= stretch.slots.begin && slots.end <= stretch.slots.end &&
         std::ranges::all_of(stretch.track.blocks(stretch.from, slots), [&](const Block& block) {
           const auto& zero_bits = block.evidence.witness_zero_bits;
           return (taps & only(block.node)) == 0 || (zero_bits && std::countl_zero(id) >= *zero_bits);
         });
}

/// Whether most flows pass both near taps, and the halved packets are strewn among them as a leak's would be.
bool are_exceptions(const CopiesByFlow& flows) {
  size_t whole_flows = 0;
  size_t whole = 0;
  size_t with_kin = 0;
  size_t halved = 0;
  size_t halved_in_whole_flows = 0;
  for (const auto& [tag, flow] : flows) {
    halved += flow.halved.size();
    if (flow.whole == 0) continue;
    ++whole_flows;
    whole += flow.whole;
    with_kin += flow.whole > 1 ? flow.whole : 0;
    halved_in_whole_flows += flow.halved.size();
  }
  return whole_flows >= convincing_witnesses + 2 * (flows.size() - whole_flows) && whole >= 2 * halved &&
         !spares_known_flows(halved, halved_in_whole_flows, static_cast<double>(with_kin) / static_cast<double>(whole));
}

}  // namespace

std::vector<Blindness> missed_witnesses(const Window& window, const Stretch& stretch) {
  if (arrivals_by_several(stretch) < convincing_witnesses) return {};
  const Route& route = window.route;
  const NodeSet stage = route.stages[window.stage_of(stretch.track, stretch.from)];
  CopiesByFlow flows;
  for (const auto& [key, passage] : passages_of(stretch)) {
    if (passage.has_twins || size_of(passage.far) < 2) continue;
    const NodeSet owed = on_carriers_of(route, stage, passage.far);
    const NodeSet seen = on_carriers_of(route, stage, passage.near);
    if ((owed & seen) == 0 || owed == on_carriers_of(route, stage, only(first_of(owed)))) continue;
    const NodeSet lacking = owed & ~seen;
    if (lacking == 0) {
      ++flows[key.second].whole;
    } else if (would_list(stretch, lacking, key.first, passage.left)) {
      flows[key.second].halved.push_back(
          {passage.left, passage.left + batch::witness_step_us, Reason::inconclusive, lacking});
    }
  }
  std::vector<Blindness> misses;
  if (!are_exceptions(flows) || !window.run_alike(stage, window.slots)) return misses;
  for (const auto& [tag, flow] : flows) {
    if (flow.halved.size() <= flow.whole + 1) std::ranges::copy(flow.halved, std::back_inserter(misses));
  }
  return misses;
}

}  // namespace sojourn::match
