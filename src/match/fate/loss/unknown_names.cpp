#include "match/fate/loss/unknown_names.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "match/fate/loss/volumes.h"
#include "match/input/shedding.h"

namespace sojourn::match {
namespace {

/// The leading bits of batch::rate_hash(), and how many they are.
using Tag = std::pair<uint32_t, uint8_t>;

Tag shortened(Tag tag) { return {tag.first >> 1, tag.second - 1}; }

boost::unordered_flat_map<Tag, uint8_t> listed_bits(std::span<const Block> blocks) {
  boost::unordered_flat_map<Tag, uint8_t> bits;
  for (const Block& block : blocks) {
    if (!block.thinned) continue;
    for (const batch::ThinnedFlows& list : *block.thinned) {
      for (const auto [tag, shed_bits] : list.flows) {
        uint8_t& most = bits[{tag, list.tag_bits}];
        most = std::max(most, shed_bits);
      }
    }
  }
  return bits;
}

/// The flows that have records in any of the blocks, and their aliases. Only digests with so many `zeros` count.
void add_flows(const Track& track, std::span<const Block> blocks, uint8_t zeros,
               boost::unordered_flat_set<FlowId>& flows) {
  for (const Block& block : blocks) {
    for_each_group(block.groups, [&](const Group& group) {
      if (group.leading_zeros < zeros) return;
      flows.insert(group.flow);
      for (const Alias& alias : track.aliases_of(group.flow)) flows.insert(alias.flow);
    });
  }
}

/// The names at the far stage that have had their chance to be paired: the near stage would have kept a record too.
void add_tried_names(const Window& window, SlotRange due, boost::unordered_flat_set<FlowId>& flows) {
  const Track& track = *window.route.track;
  add_flows(track, track.blocks(window.to, due), Shedding(track, {window.from}, window.slots).base_bits, flows);
}

/// Removes the tags that agree with any of `others` in the bits that both have.
void remove_shared(boost::unordered_flat_map<Tag, uint8_t>& tags,
                   const boost::unordered_flat_map<Tag, uint8_t>& others) {
  boost::unordered_flat_set<Tag> beginnings;
  for (const auto& [other, bits] : others) {
    for (Tag tag = other; tag.second > 0 && beginnings.insert(tag).second;) tag = shortened(tag);
  }
  erase_if(tags, [&](const auto& one) {
    Tag tag = one.first;
    while (tag.second > 0 && !others.contains(tag)) tag = shortened(tag);
    return tag.second > 0 || beginnings.contains(one.first);
  });
}

/// Whether the far stage counted packets in a place, such as a subnet, that neither the near stage nor any name that
/// was tried has. That is all that shows of a NAT whose packets were thinned away.
bool has_new_places(const Window& window, SlotRange due) {
  const Track& track = *window.route.track;
  boost::unordered_flat_set<packet::Place> places;
  for (const Block& block : track.blocks(window.to, due)) {
    for (const batch::PlaceCount& some : block.places()) places.insert(some.place);
  }
  bool is_counted = false;
  for (const Block& block : track.blocks(window.from, window.slots)) {
    is_counted |= !block.places().empty();
    for (const batch::PlaceCount& some : block.places()) places.erase(some.place);
  }
  if (!is_counted || places.empty()) return false;
  boost::unordered_flat_set<FlowId> flows;
  add_tried_names(window, due, flows);
  for (const FlowId flow : flows) for_each_place(track.flow(flow), [&](packet::Place place) { places.erase(place); });
  return !places.empty();
}

uint8_t most_of(const boost::unordered_flat_map<Tag, uint8_t>& listed) {
  uint8_t most = 0;
  for (const auto& [tag, bits] : listed) most = std::max(most, bits);
  return most;
}

}  // namespace

uint8_t shed_bits_of_unknown_names(const Window& window, SlotRange due) {
  const Track& track = *window.route.track;
  auto unknown = listed_bits(track.blocks(window.to, due));
  if (unknown.empty()) return 0;
  // Tags are short, so the NAT's name may be listed under a known flow's.
  if (!track.has_aliases() && has_new_places(window, due)) return most_of(unknown);
  // A near stage that thins all flows lets some pass with no record and no listing. Then any name may be unknown.
  if (Shedding(track, {window.from}, window.slots).thins_unlisted_flows() && !track.has_aliases()) return 0;
  boost::unordered_flat_set<uint8_t> widths;
  for (const auto& [tag, bits] : unknown) widths.insert(tag.second);
  boost::unordered_flat_set<FlowId> known;
  add_flows(track, track.blocks(window.from, window.slots), 0, known);
  add_tried_names(window, due, known);
  for (const FlowId flow : known) {
    const uint64_t hash = batch::rate_hash(track.flow(flow));
    for (const uint8_t width : widths) unknown.erase({hash >> (64 - width), width});
  }
  if (!unknown.empty()) remove_shared(unknown, listed_bits(track.blocks(window.from, window.slots)));
  return most_of(unknown);
}

bool nothing_came_when_due(const Window& window, const PacketBalance& balance, const Packet& packet) {
  const Time sent = packet.sent->at();
  const Time longest = std::min(std::max(2 * balance.delays().most, usual_longest_delay), window.loss_wait);
  const SlotRange due{std::max(slot_holding(sent - window.slack) - 1, window.slots.begin),
                      slot_holding(sent + longest + window.slack) + 1};
  if (packet.stands_in || due.end > window.slots.end) return false;
  bool counts_all = true;
  for_each_node(window.route.stages[window.to], [&](Node node) {
    for (const Held& held : window.route.taps[node].holdings->batches(due))
      counts_all &= held.header->counts_every_direction;
  });
  return counts_all && std::ranges::all_of(window.route.track->blocks(window.to, due), [](const Block& block) {
           return block.groups.empty() && !block.evidence.traffic;
         });
}

}  // namespace sojourn::match
