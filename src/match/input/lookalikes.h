// Decides which records of two stages are one packet under different headers (docs/nat.md).
//
// A NAT leaves a digest's portable bits alone, and a firewall that renumbers TCP leaves its core (packet/digest.h). But
// different flows may carry the same data, so a pair also needs its two flows to look like names of one.
#pragma once

#include <vector>

#include "match/input/window.h"
#include "packet/renumbering.h"

namespace sojourn::match {

/// A group, as two stages saw it in some slots.
struct Look {
  enum Sides : uint8_t { left = 1, came = 2, crossed = 3 };

  /// `flow_base` keeps the flows of two tables apart.
  Look(const GroupTable& table, const Group& group, const Sighting& seen, Sides sides, size_t flow_base = 0)
      : portable(packet::portable_part_of(table.digest_of(group, seen))),
        group(&group),
        seen(&seen),
        key(&table.flows()[group.flow]),
        flow(group.flow + flow_base),
        sides(sides),
        may_be_renumbered(packet::may_be_renumbered(*key)) {}

  /// The bits that its other look must have too.
  [[nodiscard]] uint64_t kinship() const {
    return may_be_renumbered ? portable >> (packet::portable_bits - packet::core_bits) : portable;
  }

  uint64_t portable;
  const Group* group;
  const Sighting* seen;  ///< The first that left, or else the last that came.
  const FlowKey* key;
  uint32_t flow;
  Sides sides;
  bool may_be_renumbered;
};

struct LookPair {
  const Look* left = nullptr;
  const Look* came = nullptr;
};

struct LookRules {
  Time slack = 0;                    ///< On the axis, a packet may come so long before it left.
  std::span<const Blindness> blind;  ///< When the earlier stage may have missed packets.
  bool shows_translation = false;    ///< Other slots have shown that the lane translates.
  uint8_t even_bits = 0;             ///< Both stages keep every digest that starts with so many zeros.
  size_t records = 0;                ///< Those of both stages, if some have no look.
};

/// No look is in two pairs, and the pairs do not depend on the order of `looks`.
[[nodiscard]] std::vector<LookPair> pair_lookalikes(std::span<const Look> looks, const LookRules& rules);

}  // namespace sojourn::match
