#include "match/notices/unchecked.h"

#include "config/stages.h"

namespace sojourn::match {
namespace {

bool sends_to_an_unchecked_site(const batch::Header& header, std::span<const TapDoubt> doubts) {
  if (std::ranges::count(header.hop_samples, batch::Direction::outbound, &batch::HopSample::direction) == 0)
    return false;
  // A batch of an earlier level does not say where its packets went.
  const config::SiteId peer = header.later_additions.value.busiest_peer;
  return std::ranges::any_of(doubts, [&](const TapDoubt& doubt) {
    return is_of_unchecked_lanes(doubt) && (peer == 0 || doubt.trait == 0 || doubt.trait == peer);
  });
}

}  // namespace

bool rests_on_other_lanes(const Window& window) {
  const Route& route = window.route;
  return route.reverse->blocks(opposite(window.to), window.slots).empty() &&
         config::has_one_stage(*route.network, route.taps[first_of(route.stages[window.to])].probe->site);
}

bool is_unchecked(const Window& window, Node node, std::span<const TapDoubt> doubts) {
  return std::ranges::any_of(window.route.taps[node].holdings->batches(window.slots),
                             [&](const Held& held) { return sends_to_an_unchecked_site(*held.header, doubts); });
}

}  // namespace sojourn::match
