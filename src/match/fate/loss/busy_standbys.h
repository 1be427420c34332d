// A circuit that shows none of a lane's packets may yet carry them, in a tunnel or under other addresses.
#pragma once

#include "match/fate/packet.h"

namespace sojourn::match {

/// Of the far hand-offs that the window's route leaves out as idle, those whose circuits may have taken its lost
/// packets. Both ends must show that, so either can clear a circuit while the other is late.
[[nodiscard]] NodeSet busy_standbys(Window& window, NodeSet left_out, std::span<const Packet> packets);

}  // namespace sojourn::match
