// The sightings that share a flow and the leading digest bits. Most groups are one packet, seen once at each stage.
#pragma once

#include <array>
#include <boost/container/small_vector.hpp>
#include <span>

#include "match/input/sighting.h"

namespace sojourn::match {

using FlowId = uint32_t;

/// Starts fetching a cache line. GCC deletes a function that holds nothing but __builtin_prefetch, as free of effects.
inline void prefetch_line(const void* address) { asm volatile("prefetcht0 (%0)" : : "r"(address)); }

/// Several sightings at one stage, in order of slot and node.
using Crowd = boost::container::small_vector<Sighting, 2>;

/// A group may hold sightings that a verdict must not read, so every reader keeps to the slots of its own window.
struct Group {
  union Cell {
    Sighting sole;
    Crowd* crowd;
  };

  uint64_t key;
  FlowId flow;
  uint8_t leading_zeros;  ///< Of the digest, which decide whether shedding keeps it.
  StageSet sole;          ///< The stages whose cell holds one sighting.
  StageSet crowded;       ///< Those whose cell points to a crowd.
  std::array<Cell, stage_count> cells;

  [[nodiscard]] std::span<const Sighting> within(Stage stage, SlotRange slots) const {
    const Cell& cell = cells[stage];
    if ((sole >> stage & 1) != 0) return {&cell.sole, slots.contains(cell.sole.slot) ? 1U : 0U};
    if ((crowded >> stage & 1) == 0) return {};
    const std::span all(cell.crowd->data(), cell.crowd->size());
    const auto slot_of = [](const Sighting& sighting) -> Slot { return sighting.slot; };
    return {std::ranges::lower_bound(all, slots.begin, {}, slot_of),
            std::ranges::lower_bound(all, slots.end, {}, slot_of)};
  }
};

}  // namespace sojourn::match
