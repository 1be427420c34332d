// One probe's slice of one slot, and a stage's list of them.
#pragma once

#include <memory>
#include <vector>

#include "base/bytes.h"
#include "match/input/remarks.h"

namespace sojourn::match {

class Track;

/// Where an earlier stage was found to list all of a block's witnesses that start with so many zeros.
struct WitnessSenders {
  uint8_t stage = 0;
  uint8_t zero_bits = 0;
  int16_t first = 0;  ///< These two are slots after the block's own.
  int16_t last = 0;
};

/// What one probe's batch holds for the track. Only its slot, node and bytes are set until it is joined.
/// A collector holds some hundred thousand, so every byte here counts.
struct Block {
  Slot slot = 0;
  Node node = 0;
  bool joined = false;
  bool damaged = false;
  bool has_copies = false;
  uint8_t most_copies = 0;      ///< That any one record has.
  bool repeats_a_core = false;  ///< In two records of different packets.
  uint8_t shed_bits = 0;
  uint8_t watch_shed_bits = 0;
  uint8_t most_thinned = 0;  ///< The most shed bits in `thinned`.
  bool has_large_datagram = false;
  uint16_t largest_segment = 0;
  Stage stage = 0;
  const Track* track = nullptr;
  GroupList groups;  ///< Each once.
  SharedBytes encoded;
  batch::Evidence evidence;
  std::unique_ptr<const std::array<batch::ThinnedFlows, 2>> thinned;  ///< Null if no flow is, as is usual.
  std::unique_ptr<const std::vector<uint32_t>> shared_cores;          ///< The same.
  Remarks remarks;
  mutable GroupList rare_groups;                        ///< Kept by groups_with().
  mutable std::vector<batch::PlaceCount> place_counts;  ///< Kept by places().
  mutable bool has_places_of_samples = false;  ///< `place_counts` are then of its records (fate/loss/volumes.h).
  mutable std::optional<WitnessSenders> witness_senders;

  [[nodiscard]] bool holds(const Sighting& sighting) const { return sighting.slot == slot && sighting.node == node; }
  [[nodiscard]] std::span<const batch::PlaceCount> places() const {
    if (std::exchange(has_places_of_samples, false) || (place_counts.empty() && !evidence.places.empty()))
      place_counts = evidence.places.counts();
    return place_counts;
  }
  /// At least the groups whose digests start with so many zeros. From 3 on, that is a far shorter list.
  [[nodiscard]] const GroupList& groups_with(int zero_bits) const {
    constexpr int rare_bits = 3;
    if (zero_bits < rare_bits) return groups;
    if (rare_groups.empty()) {
      for_each_group(groups, [&](const Group& group) {
        if (group.leading_zeros >= rare_bits) rare_groups.push_back(&group);
      });
    }
    return rare_groups;
  }
};

/// Null if there is none. `blocks` are of the sighting's stage.
inline const Remark* remark_on(std::span<const Block> blocks, const Group& group, const Sighting& sighting) {
  const auto block = std::ranges::find_if(blocks, [&](const Block& one) { return one.holds(sighting); });
  return block == blocks.end() ? nullptr : block->remarks.on(group, sighting);
}

inline size_t records_in(std::span<const Block> blocks) {
  size_t records = 0;
  for (const Block& block : blocks) records += block.groups.size();
  return records;
}

/// In order of slot and node.
class BlockList {
 public:
  /// False if its slot and node already have one.
  bool add(Block block);
  void erase(SlotRange slots);

  [[nodiscard]] bool empty() const { return blocks_.empty(); }
  [[nodiscard]] std::span<Block> all() { return blocks_; }
  [[nodiscard]] std::span<Block> within(SlotRange slots) {
    const size_t begin = first_from(slots.begin);
    return std::span(blocks_).subspan(begin, std::max(begin, first_from(slots.end)) - begin);
  }
  [[nodiscard]] std::span<const Block> within(SlotRange slots) const {
    const size_t begin = first_from(slots.begin);
    return std::span(blocks_).subspan(begin, std::max(begin, first_from(slots.end)) - begin);
  }

 private:
  [[nodiscard]] size_t first_from(Slot slot) const;

  std::vector<Block> blocks_;
  std::vector<Slot> slots_;  // Theirs, close together for a search.
  SlotRange span_;           // From the first block's to the last's.
};

}  // namespace sojourn::match
