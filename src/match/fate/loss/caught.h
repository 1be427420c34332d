// Catches a tap that misses packets and does not know it.
//
// A later tap sees them, so they are strangers in flows that the tap otherwise sees. Tunnels and rewriting leave
// strangers too, but as many missing packets, and a router's own packets and very late ones are few.
#pragma once

#include "match/fate/loss/ledger.h"

namespace sojourn::match {

/// A tap that is caught vouches for nothing for this long on either side.
inline constexpr Time distrust = 1'000'000;

/// When the packets that the first stage of `stretch` was caught missing passed it, in order. A few misses count only
/// if they could be like in number to `share_missing` of the packets. The reason is `offload` where the stage may have
/// seen the packet merged into another.
[[nodiscard]] std::vector<Blindness> misses_in(const Window& window, const Stretch& stretch, const Ledger& ledger,
                                               double share_missing);

/// When the far stage missed packets that a later stage saw, on this lane or, by its site's headers, on any other.
[[nodiscard]] std::vector<Blindness> misses_within_site(Window& window);

}  // namespace sojourn::match
