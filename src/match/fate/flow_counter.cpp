#include "match/fate/flow_counter.h"

#include "base/scratch.h"

namespace sojourn::match {
namespace {

/// Gives a new key to each DSCP but the first of a flow. Returns the new keys' flows.
std::vector<MarkedFlow> separate_dscps(std::span<PlainTrip> trips, const PlainEntry& entry) {
  std::vector<uint8_t> first_dscp(entry.keys);
  for (const PlainFlow& flow : entry.flows) first_dscp[flow.key] = flow.flow.dscp();
  std::vector<MarkedFlow> added;
  boost::unordered_flat_map<uint32_t, uint32_t> new_keys;
  for (PlainTrip& trip : trips) {
    const MarkedFlow flow = trip.key();
    if (flow.dscp() == first_dscp[flow.id()]) continue;
    const auto [known, is_new] = new_keys.try_emplace(flow.bits(), entry.keys + added.size());
    if (is_new) added.push_back(flow);
    trip.set_key(known->second);
  }
  return added;
}

/// For a far stage with more probes than a census tells apart.
void name_far_nodes(std::span<const PlainTrip> trips, PlainEntry& entry) {
  std::vector<NodeSet> by_key(entry.keys);
  for (const PlainTrip& trip : trips) by_key[trip.key().id()] |= only(trip.arrival().node);
  entry.to = 0;
  for (PlainFlow& flow : entry.flows) entry.to |= flow.to = by_key[flow.key];
}

}  // namespace

FlowCounter::Pen FlowCounter::begin(size_t keys, size_t trips) {
  Pen pen;
  pen.censuses_ = room_for(censuses_, keys).data();
  pen.duplicates_ = room_for(duplicates_, keys).data();
  pen.next_key_ = room_for(keys_, trips + 1).data();
  return pen;
}

void FlowCounter::finish(const Pen& pen, std::span<PlainTrip> trips, NodeSet far, PlainEntry& entry) {
  if (!list_flows(pen, far, entry)) list_each_dscp(trips, far, entry);
  bool is_ambiguous = false;
  for_each_node(entry.to, [&](Node node) { is_ambiguous |= node >= first_of(entry.to) + ones_shift; });
  if (is_ambiguous) name_far_nodes(trips, entry);
}

void FlowCounter::list_each_dscp(std::span<PlainTrip> trips, NodeSet far, PlainEntry& entry) {
  const std::vector<MarkedFlow> added = separate_dscps(trips, entry);
  const size_t ids = std::exchange(entry.keys, entry.keys + added.size());
  Pen again = begin(entry.keys, trips.size());
  for (const PlainTrip& trip : trips) again.count(trip, marks_of(trip));
  list_flows(again, far, entry);
  for (PlainFlow& flow : entry.flows) flow.flow = flow.key < ids ? flow.flow : added[flow.key - ids];
}

/// False if some key has several DSCPs.
bool FlowCounter::list_flows(const Pen& pen, NodeSet far, PlainEntry& entry) {
  const std::span keys(keys_.data(), pen.next_key_);
  Census* const censuses = censuses_.data();
  uint32_t* const duplicates = duplicates_.data();
  entry.flows.resize(keys.size(), boost::container::default_init);
  Census unsteady_bits = 0;
  Census all = 0;
  for (PlainFlow* flow = entry.flows.data(); const MarkedFlow key : keys) {
    const Census census = std::exchange(censuses[key.id()], 0);
    const NodeSet to = NodeSet::by_remainder(static_cast<uint16_t>(census)) & far;
    *flow++ = {key,
               key.id(),
               to,
               static_cast<uint32_t>(census >> count_shift),
               std::exchange(duplicates[key.id()], 0),
               (census >> unwatched_shift & 2) != 0,
               (census >> unwatched_shift & 1) != 0};
    all |= census;
    unsteady_bits |= census >> ones_shift & census >> zeros_shift;
  }
  entry.to = NodeSet::by_remainder(static_cast<uint16_t>(all)) & far;
  entry.has_extras = (all >> extra_shift & 1) != 0;
  return (unsteady_bits & 63) == 0;
}

}  // namespace sojourn::match
