// One packet's sightings, before they are put in order.
#pragma once

#include "match/legs/journey.h"

namespace sojourn::match {

/// The sightings of the same bytes that are too close in time to be told apart: nearly always one packet's.
struct Burst {
  const Group* group = nullptr;  ///< Its flow is the route's track's, even if neither end saw it.
  Journey sent;                  ///< Each sighting by itself, in order of time.
  Journey on_the_way;
  Journey arrived;
  NodeSet served = 0;  ///< For a group's missing copy: the hand-offs by which the packet's other copies arrived.
  bool has_loose_arrival = false;  ///< Its last sighting shows that it arrived, but not when or where.
  bool has_twins = false;          ///< The window has other bursts of these bytes.
  /// One of those has no sender, so a slow packet's sightings may be in another burst than it.
  bool may_be_scattered = false;
  bool may_be_one_slow_packet = false;  ///< Only the time between the bursts speaks for twins.

  [[nodiscard]] Reason why_not_one_packet() const {
    return may_be_one_slow_packet ? Reason::inconclusive : Reason::identical_packets;
  }
};

inline uint32_t frames_in(const Journey& visits) {
  uint32_t frames = 0;
  for (const Visit& visit : visits) frames += 1 + visit.extra_copies;
  return frames;
}

/// Whether one side of a probe has two of these sightings.
inline bool has_two_alike(const Journey& visits) {
  return std::ranges::any_of(visits, [&](const Visit& one) {
    return std::any_of(visits.data(), &one, [&](const Visit& earlier) {
      return earlier.node() == one.node() && earlier.hop_limit == one.hop_limit;
    });
  });
}

/// Whether either end, or one side of a probe on the way, has more than one frame.
inline bool is_seen_twice(const Burst& burst) {
  const auto repeats = [](const Journey& visits) {
    return std::ranges::any_of(visits, &Visit::extra_copies) || has_two_alike(visits);
  };
  return burst.sent.size() > 1 || burst.arrived.size() > 1 || repeats(burst.sent) || repeats(burst.on_the_way) ||
         repeats(burst.arrived);
}

/// Whether they can all be of one multicast packet, on its ways to any receivers.
inline bool is_one_tree(const Burst& burst) {
  return !has_two_alike(burst.sent) && !has_two_alike(burst.on_the_way) && !has_two_alike(burst.arrived);
}

}  // namespace sojourn::match
