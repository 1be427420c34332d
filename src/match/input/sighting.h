// One record of one probe, as the matcher holds it.
#pragma once

#include <bit>
#include <cstdint>

#include "batch/slice.h"

namespace sojourn::match {

/// Microseconds: an instant on the shared axis, or a duration.
using Time = int64_t;

constexpr Time in_micros(Nanos time) { return std::chrono::ceil<Micros>(time).count(); }
inline constexpr Time slot_time = in_micros(slot_length);
constexpr Time time_of(Slot slot) { return slot * slot_time; }
constexpr Slot slot_holding(Time time) { return time / slot_time - (time % slot_time < 0 ? 1 : 0); }

/// A probe's place in its lane: its position at the low site, or most_probes_per_site more at the high site.
using Node = uint8_t;
using NodeSet = uint32_t;
inline constexpr size_t node_count = 2 * config::most_probes_per_site;
constexpr NodeSet only(Node node) { return NodeSet{1} << node; }

template <typename Visit>
void for_each_node(NodeSet nodes, Visit&& visit) {
  for (; nodes != 0; nodes &= nodes - 1) visit(static_cast<Node>(std::countr_zero(nodes)));
}

/// Source edges, source hand-offs, destination hand-offs, destination edges.
using Stage = int;
inline constexpr Stage stage_count = 4;
/// The same probes, for traffic in the other direction.
constexpr Stage opposite(Stage stage) { return stage_count - 1 - stage; }

inline constexpr int tail_bits = 64 - batch::least_digest_bits;

struct Sighting {
  Slot slot = 0;
  uint32_t offset_us = 0;
  uint32_t tail = 0;        ///< The digest's bits beyond those that every record carries.
  uint32_t unrecorded = 0;  ///< Later sightings in its slot that a flood left without records.
  uint16_t check = 0;
  uint8_t digest_bits = 64;
  Node node = 0;
  uint8_t copies = 0;
  uint8_t dscp = 0;
  uint8_t one_in_log2 = 0;
  bool watch_only = false;
  bool has_check = false;

  [[nodiscard]] Time at() const { return time_of(slot) + offset_us; }
};

/// For two sightings of one group: whether their digests also agree in the further bits that both carry.
inline bool same_bytes(const Sighting& a, const Sighting& b) {
  return (a.tail ^ b.tail) >> (64 - std::min(a.digest_bits, b.digest_bits)) == 0;
}

}  // namespace sojourn::match
