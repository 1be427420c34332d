// What a settled verdict on `wan` found, kept so that the same second's legs and transits can say where it happened.
#pragma once

#include <bitset>
#include <set>

#include "match/fate/follow.h"
#include "match/rows/unsampled.h"

namespace sojourn::match {

/// On a packet that was not plain. It outlives the join.
struct Ruling {
  uint64_t group_key = 0;
  Place sent{};
  std::optional<Place> arrival;
  Packet packet;  ///< Its pointers are null.

  [[nodiscard]] bool is_in_doubt() const {
    return packet.fate != Fate::delivered || !arrival || packet.count > 1 || packet.is_repeat || packet.stands_in;
  }
};

struct WanOutcome {
  Slot horizon = earliest_slot;  ///< The plain packets arrived before this.
  std::vector<Ruling> rulings;   ///< In order of key.
  std::vector<Blindness> blind;  ///< Of the source's probes.
  std::vector<std::pair<Node, Unsampled>> unsampled;
  std::bitset<4096> may_doubt;  ///< By the remainders of keys. It only saves searching the rulings.
  std::set<Second> legs_need;   ///< The others whose outcomes this second's legs have asked for.
  bool is_tentative = false;    ///< It holds only for the judgement in hand.

  void keep(std::span<const Packet> packets) {
    for (Packet packet : packets) {
      const Sighting* arrival = std::exchange(packet.arrival, nullptr);
      rulings.push_back({std::exchange(packet.group, nullptr)->key, *std::exchange(packet.sent, nullptr),
                         arrival != nullptr ? std::optional<Place>(*arrival) : std::nullopt, packet});
      if (rulings.back().is_in_doubt()) may_doubt.set(rulings.back().group_key % may_doubt.size());
    }
    std::ranges::stable_sort(rulings, {}, &Ruling::group_key);
  }
  [[nodiscard]] std::span<const Ruling> on(const Group& group) const {
    return std::ranges::equal_range(rulings, group.key, {}, &Ruling::group_key);
  }
  /// Whether it found anything but one timed arrival.
  [[nodiscard]] bool doubts(const Group& group) const {
    return may_doubt[group.key % may_doubt.size()] && std::ranges::any_of(on(group), &Ruling::is_in_doubt);
  }
};

}  // namespace sojourn::match
