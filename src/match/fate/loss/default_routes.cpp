#include "match/fate/loss/default_routes.h"

#include "config/default_route.h"

namespace sojourn::match {

void excuse_default_routed(const Window& window, const std::function<PacketBalance&()>& forth,
                           std::span<Packet> packets) {
  const Route& route = window.route;
  if (route.arrivals() == 0) return;
  const config::Site& site = *route.network->site(route.taps[first_of(route.arrivals())].probe->site);
  if (std::ranges::none_of(site.prefixes, config::is_default_route)) return;
  const Trails conversations(forth(), by_conversation);
  for (Packet& packet : packets) {
    // One that came in part was bound there.
    if (packet.fate != Fate::missing || !packet.group->within(window.to, window.slots).empty() ||
        !config::owns_only_by_default(site, route.track->flow(packet.group->flow).dst))
      continue;
    const Trail& trail = conversations.of(forth().account_of(packet.group->flow));
    if (!trail.matched_before(packet.sent->at()) || !trail.matched_after(packet.sent->at()))
      packet.mark_unknown(Reason::default_route, route.stages[window.to]);
  }
}

}  // namespace sojourn::match
