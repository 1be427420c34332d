// The join: one direction of a lane, with the sightings of the same bytes gathered into groups.
//
// A slice is decoded and joined once, when a verdict first reads its slot. A group may therefore hold sightings that a
// verdict must not read, and every reader keeps to the slots of its own window.
#pragma once

#include <array>
#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <span>

#include "match/input/sighting.h"

namespace sojourn::match {

using GroupId = uint32_t;
using FlowId = uint32_t;

/// The sightings that share a flow and the leading digest bits. Most groups are one packet, seen once at each stage.
struct Group {
  uint64_t key = 0;
  FlowId flow = 0;
  uint8_t leading_zeros = 0;  ///< Of the digest, which decide whether shedding keeps it.
  /// In order of slot, node and offset.
  std::array<boost::container::small_vector<Sighting, 1>, stage_count> stages;

  [[nodiscard]] std::span<const Sighting> within(Stage stage, SlotRange slots) const;
};

/// What one probe's batch holds for the track.
struct Block {
  Slot slot = 0;
  Node node = 0;
  Stage stage = 0;
  SharedBytes encoded;
  bool joined = false;
  bool damaged = false;
  uint8_t shed_bits = 0;
  uint8_t watch_shed_bits = 0;
  uint16_t largest_segment = 0;
  std::vector<GroupId> groups;  ///< Each once.
};

class Track {
 public:
  void add(Block block);
  void forget(SlotRange slots);
  [[nodiscard]] bool empty() const { return blocks_.empty(); }

  /// Makes these blocks readable. References to groups and sightings last until the next call that joins any.
  void join(NodeSet nodes, SlotRange slots);

  /// In order of slot and node.
  template <typename Visit>
  void for_each_block(NodeSet nodes, SlotRange slots, Visit&& visit) const {
    for (auto held = blocks_.lower_bound({slots.begin, 0}); held != blocks_.end(); ++held) {
      if (held->second.slot >= slots.end) return;
      if ((nodes & only(held->second.node)) != 0) visit(held->second);
    }
  }

  [[nodiscard]] const Group& group(GroupId id) const { return groups_[id]; }
  /// Its DSCP is 0: each sighting has its own.
  [[nodiscard]] const FlowKey& flow(FlowId id) const { return flows_[id].key; }

 private:
  struct Flow {
    FlowKey key;
    uint32_t groups = 0;
  };

  void join(Block& block);
  GroupId group_of(const FlowKey& flow, uint64_t flow_hash, uint64_t digest);
  void release(const Block& block);

  std::map<std::pair<Slot, Node>, Block> blocks_;
  std::vector<Group> groups_;
  std::vector<GroupId> free_groups_;
  boost::unordered_flat_map<uint64_t, GroupId> group_ids_;
  std::vector<Flow> flows_;
  std::vector<FlowId> free_flows_;
  boost::unordered_flat_map<FlowKey, FlowId> flow_ids_;
};

}  // namespace sojourn::match
