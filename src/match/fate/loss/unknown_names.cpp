#include "match/fate/loss/unknown_names.h"

#include <boost/unordered/unordered_flat_set.hpp>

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

/// The flows that have records in any of the blocks, and their aliases.
void add_flows(const Track& track, std::span<const Block> blocks, boost::unordered_flat_set<FlowId>& flows) {
  for (const Block& block : blocks) {
    for_each_group(block.groups, [&](const Group& group) {
      flows.insert(group.flow);
      for (const Alias& alias : track.aliases_of(group.flow)) flows.insert(alias.flow);
    });
  }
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

}  // namespace

uint8_t shed_bits_of_unknown_names(const Window& window, SlotRange due) {
  const Track& track = *window.route.track;
  // A near stage that thins all flows lets some pass with no record and no listing. Then any name may be unknown.
  if (Shedding(track, {window.from}, window.slots).thins_unlisted_flows() && !track.has_aliases()) return 0;
  auto unknown = listed_bits(track.blocks(window.to, due));
  if (unknown.empty()) return 0;
  boost::unordered_flat_set<uint8_t> widths;
  for (const auto& [tag, bits] : unknown) widths.insert(tag.second);
  // A name with a record at the far stage has had its chance to be paired.
  boost::unordered_flat_set<FlowId> known;
  add_flows(track, track.blocks(window.from, window.slots), known);
  add_flows(track, track.blocks(window.to, due), known);
  for (const FlowId flow : known) {
    const uint64_t hash = batch::rate_hash(track.flow(flow));
    for (const uint8_t width : widths) unknown.erase({hash >> (64 - width), width});
  }
  if (!unknown.empty()) remove_shared(unknown, listed_bits(track.blocks(window.from, window.slots)));
  uint8_t most = 0;
  for (const auto& [tag, bits] : unknown) most = std::max(most, bits);
  return most;
}

}  // namespace sojourn::match
