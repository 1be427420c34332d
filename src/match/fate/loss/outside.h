// A NAT or tunnel whose outer address belongs to no site leaves no strangers, since probes keep no such packet. But
// the far probes say which of the sites' hosts and ports exchanged traffic with the outside.
#pragma once

#include <functional>

#include "match/fate/loss/ledger.h"

namespace sojourn::match {

/// Makes unknown the missing packets that may have passed the far stage with an address of no site.
void excuse_gone_outside(Window& window, const std::function<Ledger&()>& ledger, const std::function<Ledger&()>& back,
                         std::span<Packet> packets);

/// Whether these strangers may answer packets that reached `stage` from outside, and so have passed it in disguise.
/// They are in order.
[[nodiscard]] bool may_answer_the_outside(const Window& window, Stage stage, std::span<const Loose* const> strangers);

}  // namespace sojourn::match
