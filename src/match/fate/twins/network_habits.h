// What other packets show of the network's worst habits: copying packets, and holding them past the loss wait.
#pragma once

#include "match/fate/twins/habits.h"

namespace sojourn::match {

/// How far behind its packet a copy may be expected between two stages. 0 if the network is not seen to make any.
/// `trailing` has each stage's habits, if some of its taps' copies trail.
[[nodiscard]] Time longest_echo(Window& window, Stage from, Stage to, DelayRange possible, bool blind,
                                std::array<const Habits*, 2> trailing);

/// The delays to be expected of packets that take longer than is `possible`, if any lone one is seen to.
[[nodiscard]] std::optional<DelayRange> overdue_delays(const Window& window, Stage from, Stage to, DelayRange possible);

}  // namespace sojourn::match
