#include "match/rows/unowed.h"

#include "batch/multicast.h"
#include "match/fate/loss/left_group.h"

namespace sojourn::match {

Unowed::Unowed(Window& window)
    : window_(window), ways_(window.route, window), claims_(window), had_left_(test_of_leaves(window)) {}

bool Unowed::has(const Block& block, const batch::Witness& witness, NodeSet came) {
  const Route& route = window_.route;
  const auto [named, is_new] = groups_.try_emplace(&block);
  if (is_new) {
    for (const Held& held : route.taps[block.node].holdings->batches({block.slot, block.slot + 1}))
      named->second = batch::groups_named_in(*held.header);
  }
  const auto group = named->second.find(batch::tags_of(witness));
  if (group == named->second.end()) return false;
  const FlowId flow = route.track->id_of(group->second);
  const Time sent = time_of(block.slot) + witness.offset_us;
  if (window_.from == source_handoffs && !is_single(route.departures())) {
    const Passed passed{came & route.arrivals(), listers_of(window_, witness.id), sent};
    const NodeSet way = ways_.way(flow, ways_.entries(flow, passed), passed);
    // If no copy is the receiver's, it lacks the packet all the same, which `end_to_end` must show.
    if (!way.contains(block.node) && (way != 0 || window_.segment == Segment::wan)) {
      mixed_ |= only(block.node);
      return true;
    }
  }
  const NodeSet exits = window_.from == source_handoffs ? only(block.node) : 0;
  return came == 0 && (had_left_(flow, sent) || !claims_.is_wanted(flow, sent, exits));
}

NodeSet listers_of(const Window& window, uint32_t id) {
  NodeSet nodes = 0;
  for (const Block& block :
       window.route.track->blocks(window.from, {window.own_slots.begin - 1, window.own_slots.end + 1})) {
    if (std::ranges::binary_search(block.evidence.witnesses, id, {}, &batch::Witness::id)) nodes |= only(block.node);
  }
  return nodes;
}

}  // namespace sojourn::match
