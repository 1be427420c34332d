// Tells loss from rewriting.
//
// A NAT, a tunnel or a firewall that changes hashed bytes leaves a stranger for each packet that it hides. So strangers
// are set against the missing packets that they could be, closest kin first. Where they show such a middlebox, the
// packets with no alibi are unknown. Any other stranger accounts for one packet at most (journal/alibis.md).
#pragma once

#include "match/fate/loss/ledger.h"

namespace sojourn::match {

/// Makes unknown the missing packets that may have arrived as strangers.
void excuse_rewritten(const Window& window, Ledger& ledger, const Ledger& back, bool clocks_may_lie,
                      std::span<Packet> packets);

}  // namespace sojourn::match
