#include "match/rows/vanished.h"

#include <algorithm>
#include <bit>

namespace sojourn::match {
namespace {

/// 0 unless the probe kept none of them, and counted them exactly.
uint32_t unsampled_packets(const Window& window, Node node) {
  uint32_t packets = 0;
  for (const Block& block : window.route.track->blocks(window.from, window.own_slots)) {
    if (block.node != node) continue;
    if (!block.groups.empty() || !block.evidence.traffic || !block.evidence.witness_zero_bits) return 0;
    packets += std::min<uint64_t>(block.evidence.traffic->packets, UINT16_MAX);
  }
  return packets;
}

/// The far probes on the entry's carrier, or else all. Another carrier's busy tap must not hide this one's outage.
NodeSet expected_exits(const Window& window, Node entry) {
  const Route& route = window.route;
  NodeSet exits = 0;
  for_each_node(route.stages[window.to], [&](Node node) {
    const std::string& carrier = route.taps[node].probe->carrier;
    exits |= carrier.empty() || carrier == route.taps[entry].probe->carrier ? only(node) : 0;
  });
  return exits == 0 || route.taps[entry].probe->carrier.empty() ? route.stages[window.to] : exits;
}

/// A tap that sees nothing at all, as when its circuit is down, still shows that nothing came.
bool counted_all(const Window& window, NodeSet exits, SlotRange slot) {
  bool counted = std::ranges::none_of(window.blindness(window.to, slot), [&](const Blindness& span) {
    return (span.nodes & exits) != 0 && span.reason != Reason::tap_silent && span.reason != Reason::link_down;
  });
  for_each_node(exits, [&](Node node) {
    const std::span<const Held> held = window.route.taps[node].holdings->batches(slot);
    counted &= !held.empty() && held.front().header->counts_every_direction;
  });
  return counted;
}

/// A busy slice lists only the packets whose ids begin with so many zeros. Those of all lists are then a finer sample.
struct Listing {
  int far_zero_bits = 0;
  bool is_partial = false;  ///< Some arrival could not be checked.
  size_t others_known = 0;  ///< Arrivals that passed a near probe unchanged, and not `entry` in the second.
};

/// Whether `arrivals` may hold a listed packet that passed `entry` in the second. It does not if every packet in it
/// that the near stage would have listed is known to be another, so rewriting cannot make one vanish.
bool may_hold_one(const Window& window, Node entry, const Block& arrivals, bool is_expected, Listing& listing) {
  const SlotRange so_far{window.slots.begin, std::max(window.own_slots.end, arrivals.slot + 1)};
  bool all_known = arrivals.evidence.witness_zero_bits && arrivals.shed_bits == 0;
  for (const batch::Witness& witness : arrivals.evidence.witnesses) {
    bool is_known = false;
    bool is_beyond_a_list = false;
    for (const Block& sent : window.route.track->blocks(window.from, so_far)) {
      is_beyond_a_list |= std::countl_zero(witness.id) < sent.evidence.witness_zero_bits.value_or(0);
      if (!std::ranges::binary_search(sent.evidence.witnesses, witness.id, {}, &batch::Witness::id)) continue;
      if (sent.node == entry && window.own_slots.contains(sent.slot)) return true;
      is_known = true;
    }
    all_known &= is_known || is_beyond_a_list;
    listing.is_partial |= is_expected && !is_known;
    listing.others_known += is_expected && is_known ? 1 : 0;
  }
  if (!is_expected) return false;
  if (arrivals.groups.empty() && arrivals.evidence.traffic == batch::Traffic()) return false;
  listing.far_zero_bits = std::max<int>(listing.far_zero_bits, arrivals.evidence.witness_zero_bits.value_or(0));
  return !all_known || std::ranges::any_of(arrivals.groups,
                                           [&](const Group* one) { return one->within(window.from, so_far).empty(); });
}

/// With partial lists, enough of the second's packets must be missing from them for chance to be no likely cause. And
/// as many others must have come, or every packet may have been rewritten into one that no list holds.
bool is_telling(const Window& window, Node entry, const Listing& listing) {
  constexpr size_t least_listed = 3;
  if (!listing.is_partial && listing.far_zero_bits == 0) return true;
  size_t missing = 0;
  for (const Block& sent : window.route.track->blocks(window.from, window.own_slots)) {
    if (sent.node != entry) continue;
    missing += std::ranges::count_if(sent.evidence.witnesses, [&](const batch::Witness& witness) {
      return std::countl_zero(witness.id) >= listing.far_zero_bits;
    });
  }
  return std::min(missing, listing.others_known) >= least_listed;
}

bool none_arrived(Window& window, Node entry) {
  const Route& route = window.route;
  const NodeSet exits = expected_exits(window, entry);
  Listing listing;
  const Slot end = full_window(window.second, window.loss_wait, window.slack).end;
  for (Slot next = slot_holding(time_of(window.own_slots.begin) - window.slack); next < end; ++next) {
    const SlotRange slot{next, next + 1};
    if (!window.require(route.stages[window.from] | route.stages[window.to], slot) || !counted_all(window, exits, slot))
      return false;
    for (const Block& arrivals : route.track->blocks(window.to, slot)) {
      if (may_hold_one(window, entry, arrivals, (exits & only(arrivals.node)) != 0, listing)) return false;
    }
  }
  return is_telling(window, entry, listing);
}

}  // namespace

std::array<uint32_t, node_count> vanished_packets(Window& window) {
  std::array<uint32_t, node_count> vanished{};
  // Inside a site, a tunnel hides packets from a hand-off, and only samples are followed beyond it.
  if (window.segment != Segment::wan && window.segment != Segment::end_to_end) return vanished;
  for_each_node(window.route.stages[window.from], [&](Node node) {
    const uint32_t packets = unsampled_packets(window, node);
    if (packets > 0 && none_arrived(window, node)) vanished[node] = packets;
  });
  return vanished;
}

}  // namespace sojourn::match
