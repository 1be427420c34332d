// A leak shows in the packets that a tap misses on their way out. A lane with no way back has none, so at a site with
// a single stage only the tap's other lanes can show it. Such a lane's loss waits for the tap's review. A review that
// closes without some site's input says so, and the loss is then unknown (journal/vouching.md).
#pragma once

#include "match/fate/packet.h"

namespace sojourn::match {

/// Whether nothing but other lanes can show that the far stage misses packets.
[[nodiscard]] bool rests_on_other_lanes(const Window& window);

/// For a review that lacks this site's input, or with 0 that of any site. It passes for a notice of a host that nobody
/// has, so a release that does not know it ignores it.
[[nodiscard]] constexpr TapDoubt unchecked_by(config::SiteId site) {
  return {batch::Notice::Kind::host_elsewhere, site, batch::most_one_in_log2 - 1};
}
[[nodiscard]] constexpr bool is_of_unchecked_lanes(const TapDoubt& doubt) { return doubt == unchecked_by(doubt.trait); }

/// Whether a far probe's review, which has these `doubts`, lacks the site to which it sent most.
[[nodiscard]] bool is_unchecked(const Window& window, Node node, std::span<const TapDoubt> doubts);

}  // namespace sojourn::match
