// A far tap that lacks all of the way back is not whole. It may be a mirror that passes only a share of the arrivals,
// and no stranger in a flow that it sees can ever show that.
#pragma once

#include "match/fate/loss/packet_balance.h"

namespace sojourn::match {

/// Whether the far stage has no record of `stretch`, the way back, though packets come by it, and meanwhile lacks most
/// of the way forth.
[[nodiscard]] bool lacks_most_packets(const Window& window, const Stretch& stretch,
                                      const std::function<PacketBalance&()>& forth,
                                      const std::function<PacketBalance&()>& back);

}  // namespace sojourn::match
