// The sightings that share a flow and the leading digest bits. Most groups are one packet, seen once at each stage.
#pragma once

#include <array>
#include <boost/container/small_vector.hpp>
#include <span>

#include "base/prefetch.h"
#include "match/input/sighting.h"

namespace sojourn::match {

using FlowId = uint32_t;

/// A flow with its DSCP, as rows have it.
class MarkedFlow {
 public:
  MarkedFlow() = default;
  MarkedFlow(FlowId id, uint32_t dscp) : bits_(id * dscps + dscp) {}

  [[nodiscard]] FlowId id() const { return bits_ / dscps; }
  [[nodiscard]] uint8_t dscp() const { return bits_ % dscps; }
  [[nodiscard]] uint32_t bits() const { return bits_; }
  bool operator==(const MarkedFlow&) const = default;

 private:
  static constexpr uint32_t dscps = 64;

  uint32_t bits_;
};

/// Several sightings at one stage, in order of slot and node.
using Crowd = boost::container::small_vector<Sighting, 2>;

/// One word.
struct GroupHead {
  FlowId flow;
  uint8_t leading_zeros;  ///< Of the digest, which decide whether shedding keeps it.
  StageSet sole;          ///< The stages whose cell holds one sighting.
  StageSet crowded;       ///< Those whose cell points to a crowd.
  bool ordinary;          ///< Only for one packet, seen once at every stage, and in no flood.
};

/// A group may hold sightings that a verdict must not read, so every reader keeps to the slots of its own window.
struct Group : GroupHead {
  union Cell {
    Sighting sole;
    Words words;
    Crowd* crowd;
    const Group* moved_to;  ///< While a Translation has its sightings elsewhere.
  };

  uint64_t key;
  std::array<Cell, stage_count> cells;

  [[nodiscard]] std::span<const Sighting> within(Stage stage, SlotRange slots) const {
    const Cell& cell = cells[stage];
    if ((sole >> stage & 1) != 0) return {&cell.sole, slots.contains(cell.sole.slot) ? 1U : 0U};
    if ((crowded >> stage & 1) == 0) return {};
    return within(*cell.crowd, slots);
  }

  /// Null unless the stage has one sighting, in whichever slot.
  [[nodiscard]] const Sighting* sole_at(Stage stage) const {
    return (sole >> stage & 1) != 0 ? &cells[stage].sole : nullptr;
  }

  /// Starts fetching a group that will soon be read.
  void prefetch() const {
    prefetch_line(this);
    prefetch_line(&cells.back());
  }
  void prefetch_crowds() const {
    for (unsigned stages = crowded; stages != 0; stages &= stages - 1) {
      const Crowd* crowd = cells[std::countr_zero(stages)].crowd;
      prefetch_line(crowd);
      prefetch_line(crowd + 1);
    }
  }

 private:
  [[gnu::noinline]] static std::span<const Sighting> within(const Crowd& crowd, SlotRange slots) {
    const std::span all(crowd.data(), crowd.size());
    if (slots.contains(all.front().slot) && slots.contains(all.back().slot)) return all;
    const auto slot_of = [](const Sighting& sighting) -> Slot { return sighting.slot; };
    return {std::ranges::lower_bound(all, slots.begin, {}, slot_of),
            std::ranges::lower_bound(all, slots.end, {}, slot_of)};
  }
};

/// Unlike std::vector, it can grow without being filled with zeros.
using GroupList = boost::container::vector<const Group*>;

template <typename Visit>
[[gnu::always_inline]] inline void for_each_group(const GroupList& list, Visit&& visit) {
  const std::span groups(list.data(), list.size());
  constexpr size_t ahead = 32;
  for (const Group* group : groups.first(std::min(groups.size(), ahead))) group->prefetch();
  const auto* next = groups.data();
  const auto* const end = next + groups.size();
  for (const auto* const last_fetch = end - std::min(groups.size(), ahead); next != last_fetch; ++next) {
    next[ahead]->prefetch();
    visit(**next);
  }
  for (; next != end; ++next) visit(**next);
}

}  // namespace sojourn::match
