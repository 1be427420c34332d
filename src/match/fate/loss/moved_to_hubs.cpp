#include "match/fate/loss/moved_to_hubs.h"

#include "batch/destination_traces.h"
#include "match/circuits.h"
#include "match/fate/loss/hub_sightings.h"
#include "match/fate/loss/whereabouts.h"
#include "match/ways/chains.h"

namespace sojourn::match {
namespace {

/// A second or more in which nothing crosses either way.
struct TwoWayOutage {
  Time last_match = 0;
  Time end = 0;
  SlotRange dark;  ///< What was under way at its start has arrived by then.
};

std::vector<TwoWayOutage> two_way_outages(const Window& window, const PacketBalance& balance) {
  const std::vector<Time>& matches = balance.all_matches();
  std::vector<TwoWayOutage> outages;
  for (size_t index = 0; index < matches.size(); ++index) {
    const Time last = matches[index];
    const Time end = index + 1 < matches.size() ? matches[index + 1] : window.end();
    // Traffic that has merely stopped may have lost its last packet too.
    if (end - last < one_second || between(balance.unarrived(), last + usual_longest_delay, end).empty()) continue;
    const SlotRange dark{slot_holding(last + usual_longest_delay) + 1, slot_holding(last + one_second)};
    const auto records_back_at = [&](Stage stage) {
      return static_cast<int64_t>(records_in(window.route.reverse->blocks(opposite(stage), dark)));
    };
    if (trickle * records_back_at(window.from) <= records_back_at(window.to)) outages.push_back({last, end, dark});
  }
  return outages;
}

/// The missing packets that left after the last to reach their subnet, and before the other subnets' showed the outage.
std::vector<Packet*> first_of_the_outage(const Window& window, PacketBalance& balance, const TwoWayOutage& outage,
                                         std::span<Packet> packets) {
  const Trails subnets(balance, by_destination_subnet);
  // A subnet that fell silent sooner had time to answer.
  const Time since = outage.last_match - one_second;
  boost::unordered_flat_set<uint64_t> long_silent;
  for (const Unmatched& one : between(balance.unarrived(), window.begin(), since)) {
    if (!subnets.of(*one.account).matched_after(one.at)) long_silent.insert(by_destination_subnet(*one.account));
  }
  std::vector<Packet*> first;
  for (Packet& packet : packets) {
    const Time sent = packet.sent->at();
    if (packet.fate != Fate::missing || sent < since || sent >= outage.end ||
        is_multicast(window.route, packet.group->flow))
      continue;
    const Account& account = balance.account_of(packet.group->flow);
    if (subnets.of(account).matched_after(sent) || long_silent.contains(by_destination_subnet(account))) continue;
    int64_t others = 0;
    const auto shows_the_outage = [&](const Unmatched& one) {
      return by_destination_subnet(*one.account) != by_destination_subnet(account) && ++others >= least_run;
    };
    if (std::ranges::none_of(between(balance.unarrived(), std::min(outage.last_match, sent), sent), shows_the_outage))
      first.push_back(&packet);
  }
  return first;
}

/// What a hub's edges say of the packets that ended at the hub.
class HubEdges {
 public:
  HubEdges(Window& window, NodeSet edges) : window_(window), edges_(edges) {
    if (edges == 0 || !window.require(edges, window.slots)) return;
    traces_.emplace(window.route, edges, window.slots);
    Route hub = window.route;
    hub.stages = {edges};
    blind_ = Spells(Window(hub, 0, 0, window.second, window.slots.end).blindness(0, window.slots));
    // An edge may lie on the way through, as before a firewall.
    for (const Block& block : window.route.track->blocks(window.to, window.slots)) {
      const auto has_passed = [&](const Group* group) {
        const auto sent = group->within(window.from, window.slots);
        return !sent.empty() && saw(*group, sent[0]);
      };
      if (std::ranges::none_of(block.groups, has_passed)) continue;
      traces_.reset();
      return;
    }
  }

  [[nodiscard]] bool saw(const Group& group, const Sighting& sent) const {
    const Route& route = window_.route;
    const uint64_t digest =
        batch::marked_for_source(route.track->groups().digest_of(group, sent), route.taps[sent.node].probe->site);
    const config::SiteId destination = route.taps[first_of(route.stages[window_.to])].probe->site;
    const uint16_t unchanged = packet::port_tag(batch::destination_number(*route.network, destination));
    bool is_listed = false;
    for_each_node(traces_ ? edges_ : 0, [&](Node node) {
      for (const Held& held : route.taps[node].holdings->batches(window_.slots))
        is_listed |= held.traces && std::ranges::count(held.traces->tags_with(digest), unchanged) > 0;
    });
    return is_listed;
  }
  [[nodiscard]] bool would_have_seen(const Group& group, const Sighting& sent, Time came) const {
    return traces_ && traces_->would_list_from_a_hub(group, sent) &&
           blind_.find(came - window_.slack, came + copy_spacing + window_.slack, edges_) == nullptr;
  }

 private:
  const Window& window_;
  NodeSet edges_;
  std::optional<StageTraces> traces_;  // Unset if they can say nothing.
  Spells blind_;
};

void ask_the_hubs(Window& window, const TwoWayOutage& outage, std::span<Packet* const> first) {
  const Route& route = window.route;
  const HubSightings hubs(window);
  std::map<NodeSet, HubEdges> by_hub;
  for (Packet* packet : first) {
    const Sighting* came = hubs.end_of_the_way(*packet->group);
    if (came == nullptr) continue;
    const NodeSet hub = route.taps[came->node].site;
    const HubEdges& edges = by_hub.try_emplace(hub, window, edges_beside(route, came->node)).first->second;
    // If the path's packets still come to the hub, the outage may be inside it, and have taken this one.
    const auto still_come = [&] {
      return std::ranges::any_of(route.through->blocks(passing_stage, outage.dark),
                                 [&](const Block& block) { return hub.contains(block.node) && !block.groups.empty(); });
    };
    if (edges.saw(*packet->group, *packet->sent)) {
      packet->mark_unknown(Reason::address_moved, route.stages[window.to]);
    } else if (!edges.would_have_seen(*packet->group, *packet->sent, came->at()) && !still_come()) {
      packet->mark_unknown(Reason::inconclusive, route.stages[window.to]);
    }
  }
}

}  // namespace

void excuse_moved_to_hubs(Window& window, const std::function<PacketBalance&()>& forth, std::span<Packet> packets) {
  if (window.route.on_the_way == 0 || at_source(window.from) == at_source(window.to)) return;
  for (const TwoWayOutage& outage : two_way_outages(window, forth())) {
    const std::vector<Packet*> first = first_of_the_outage(window, forth(), outage, packets);
    if (!first.empty()) ask_the_hubs(window, outage, first);
  }
}

}  // namespace sojourn::match
