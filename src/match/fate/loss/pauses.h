// A connection that loses packets may stop and wait for its timeout, and a tap that has little else falls silent. The
// tap cannot tell that from blindness on all its lanes at once. But a lane can: had it been blind, the near stage
// would have had the answers that it missed.
#pragma once

#include "match/fate/loss/clock_agreement.h"
#include "match/fate/loss/packet_balance.h"

namespace sojourn::match {

/// Drops from `blind`, which is the far stage's, the brief silences in which the lane's steady answers stopped too. On
/// the axis, an answer may arrive up to `lead` before it left.
void discount_pauses(Window& window, Time lead, std::vector<Blindness>& blind);

/// Takes from `blind` the silences in which the lane itself rested: it was busy up to them, and had next to nothing
/// due in them. Returns them shortened, so that they touch the waits of only those packets that were due in them.
[[nodiscard]] std::vector<Blindness> take_rests(Window& window, const ClockAgreement& agreement,
                                                std::vector<Blindness>& blind);

/// The reverse: a tap takes a mirror that flaps regularly for bursty traffic, and vouches for its pauses. This makes
/// `inconclusive` the packets that were due in one, if the lane went on sending all through it.
void excuse_due_in_the_dark(const Window& window, const std::function<PacketBalance&()>& forth,
                            const std::function<PacketBalance&()>& back, std::span<Packet> packets);

/// The pauses that a tap lists, each in one piece.
[[nodiscard]] std::vector<Blindness> listed_pauses(const Window& window, Node node);

}  // namespace sojourn::match
