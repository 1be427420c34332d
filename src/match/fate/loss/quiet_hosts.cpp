#include "match/fate/loss/quiet_hosts.h"

#include "match/fate/loss/suspects.h"

namespace sojourn::match {

QuietHosts::QuietHosts(Window& window, Address FlowKey::*end) {
  const Track& track = *window.route.track;
  if (!window.require_deep(track, window.from) || !window.require_deep(track, window.to)) return;
  const SlotRange deep = window.deep_slots();
  for (const Block& block : track.blocks(window.from, deep)) {
    const bool is_overtaken =
        !track.blocks(window.to, {block.slot, block.slot + 1}).empty() &&
        (block.slot < window.own_slots.end || time_of(block.slot + 1) + usual_longest_delay < window.end());
    for (const Group* group : block.groups) {
      Host& host = hosts_[track.flow(group->flow).*end];
      if (!group->within(window.to, deep).empty()) {
        ++host.matched;
      } else if (is_overtaken) {
        ++host.missing;
      }
    }
  }
}

size_t QuietHosts::missing(const Address& host) const {
  const auto found = hosts_.find(host);
  return found != hosts_.end() && found->second.matched == 0 ? found->second.missing : 0;
}

bool QuietHosts::are_singled_out() const {
  size_t missing = 0;
  size_t with_one_match = 0;
  Host others;
  for (const auto& [address, host] : hosts_) {
    missing += host.matched == 0 ? host.missing : 0;
    with_one_match += host.matched == 1 ? 1 : 0;
    // A first match only makes a host known.
    if (host.matched > 0) others = {others.matched + host.matched - 1, others.missing + host.missing};
  }
  const double odds = static_cast<double>(others.missing + 1) / static_cast<double>(others.matched + 2);
  return missing > 1 && is_beyond_chance(missing, odds * static_cast<double>(with_one_match + 1), 0.1);
}

}  // namespace sojourn::match
