// Reads the traces of quiet services (packet/quiet_services.h). A missing packet is not lost if the far stage saw its
// like come with an IP ID or timestamps that the near stage saw no such packet leave with.
#pragma once

#include "match/fate/packet.h"

namespace sojourn::match {

/// `suspects` are missing datagrams of IPv4 and SYNs with no IP ID.
void excuse_edited_in_place(const Window& window, std::span<Packet* const> suspects);

}  // namespace sojourn::match
