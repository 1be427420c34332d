// The delay of a stream of identical packets that has no neighbours to tell it.
//
// In an endless heartbeat any arrival may belong to any sender of the last loss wait, so counting proves nothing. But
// if the arrivals keep the senders' rhythm, the delay is steady, and is known but for a whole number of beats.
#pragma once

#include "match/fate/neighbours.h"
#include "match/fate/twins/pairing.h"

namespace sojourn::match {

/// Every steady delay that explains all arrivals, with the number of them that it was tried on. Both lists are in order
/// of time. Empty if the window ends too soon.
[[nodiscard]] std::vector<Spread> steady_delays(std::span<const Passage> senders, std::span<const Passage> arrivals,
                                                const PairingRules& rules);

/// For a stream that takes another route than its neighbours, whose delays are `usual`. If the arrivals keep its uneven
/// rhythm far better a whole number of beats from there, returns the delays within half a beat of that.
[[nodiscard]] std::optional<DelayRange> better_fit_than(DelayRange usual, std::span<const Passage> senders,
                                                        std::span<const Passage> arrivals, const PairingRules& rules);

}  // namespace sojourn::match
