// What other packets show of the network's worst habits: copying packets, and holding them past the loss wait.
#pragma once

#include "match/fate/packet.h"

namespace sojourn::match {

/// How far behind its packet a copy may be expected between two stages. 0 if the network is not seen to make any.
[[nodiscard]] Time longest_echo(Window& window, Stage from, Stage to, DelayRange possible, bool blind);

/// The delays to be expected of packets that take longer than is `possible`, if any lone one is seen to.
[[nodiscard]] std::optional<DelayRange> overdue_delays(const Window& window, Stage from, Stage to, DelayRange possible);

}  // namespace sojourn::match
