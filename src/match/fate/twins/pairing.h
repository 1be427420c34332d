// What the times of identical packets at two stages prove: one assignment problem.
//
// Pairing each arrival with the nearest sender would time the wrong copy, and dropping repeats would hide the very
// packets that were lost. So an arrival may belong to any sender within a range of delays, and only what holds for
// every largest pairing is claimed. An arrival that may be a copy, or a wildcard's, is optional: it can stand in the
// way of a loss, but proves no delivery. A row delivered at least as many packets as the largest pairing of the other
// arrivals shrinks by without the row's senders, and at most as many as those senders could get alone.
#pragma once

#include "match/fate/twins/passage.h"

namespace sojourn::match {

struct PairingRules {
  DelayRange delays;
  /// No delivered packet took another time. If `delays` ends sooner, it is only what other packets took.
  DelayRange possible;
  /// Every sender between these two instants is among those given, unless an arrival is marked otherwise.
  Time senders_known_from = INT64_MIN;
  Time senders_known_until = INT64_MAX;
  /// The network has been seen to repeat packets up to this much later.
  Time echo = 0;
  /// Too few other packets show what the network does.
  bool lacks_neighbours = false;
  /// The far stage dropped frames, so what looks like a packet and its tap's copy may be what is left of two packets.
  bool drops_arrivals = false;
  /// Senders in these slots are judged, in one row for each probe.
  SlotRange judged;
  /// A longer delay may be past the loss wait, which only the clock solver can tell.
  Time timely = INT64_MAX;
};

struct Pairing {
  static constexpr uint32_t none = UINT32_MAX;

  struct Sender {
    Fate fate = Fate::unknown;  ///< delivered, missing or unknown.
    uint32_t arrival = none;    ///< Set if only this one can be its first copy.
    bool stands_in = false;     ///< The fate is true of the row's count, but perhaps not of this sender.
    NodeSet to = 0;
    uint32_t duplicates = 0;  ///< At the far stage.
    Time last_arrival = 0;    ///< If delivered.
  };

  enum class Arrival : uint8_t {
    packet,
    copy,     ///< It repeats an earlier one, and no sender is left for it.
    unclear,  ///< It may be either.
  };

  std::vector<Sender> senders;
  std::vector<Arrival> arrivals;
  /// Empty, or for each arrival the earlier one that its check shows it to be a copy of, if any.
  std::vector<uint32_t> originals;
};

/// Whether a copy of any of these can be counted under the last of them.
[[nodiscard]] bool share_a_row(std::span<const Passage> passages);

/// Whether the row's counts are the same whichever twin arrived.
[[nodiscard]] inline bool is_one_rows_only_arrival(std::span<const Passage> senders,
                                                   std::span<const Passage> arrivals) {
  return arrivals.size() == 1 && senders.size() == 2 && share_a_row(senders);
}

/// Both lists are in order of time. Takes linear time for each row.
void pair_up(std::span<const Passage> senders, std::span<const Passage> arrivals, const PairingRules& rules,
             Pairing& pairing);

}  // namespace sojourn::match
