// A leak shows in the packets that a tap misses on their way out. Where a lane's own way back could not show it, and
// the site has a single stage, only the tap's other lanes can. Such a loss waits for the tap's review. A review that
// closes without some site's input says so, and the loss is then unknown (journal/vouching.md).
#pragma once

#include <functional>

#include "match/fate/loss/packet_balance.h"

namespace sojourn::match {

/// For a review that lacks this site's input, or with 0 that of any site. It passes for a notice of a host that nobody
/// has, so a release that does not know it ignores it.
[[nodiscard]] constexpr TapDoubt unchecked_by(config::SiteId site) {
  return {batch::Notice::Kind::host_elsewhere, site, batch::most_one_in_log2 - 1};
}
[[nodiscard]] constexpr bool is_of_unchecked_lanes(const TapDoubt& doubt) { return doubt == unchecked_by(doubt.trait); }

/// The probes that each is about.
using TapDoubts = std::map<TapDoubt, NodeSet>;

/// Nothing has crossed since before the second, though much was sent.
[[nodiscard]] bool is_in_an_outage(const Window& window, const PacketBalance& forth);

/// If the missing packets rest on the far tap's other lanes, waits for its review. Adds what that found, and what the
/// sites that it lacks might have shown.
void add_checks_by_other_lanes(Window& window, const std::function<PacketBalance&()>& forth, TapDoubts& doubts);

}  // namespace sojourn::match
