#include "match/notices/unchecked.h"

#include "config/stages.h"
#include "match/fate/loss/suspects.h"
#include "match/notices/lacked_flows.h"

namespace sojourn::match {
namespace {

config::SiteId site_of_stage(const Window& window, Stage stage) {
  return window.route.taps[first_of(window.route.stages[stage])].probe->site;
}

/// Whether `holds` for the site to which the probe sent most in some batch. One of an earlier level does not say where
/// its packets went, which gives 0.
bool has_a_busiest_peer(const Window& window, Node node, const std::predicate<config::SiteId> auto& holds) {
  return std::ranges::any_of(window.route.taps[node].holdings->batches(window.slots), [&](const Held& held) {
    return std::ranges::count(held.header->hop_samples, batch::Direction::outbound, &batch::HopSample::direction) > 0 &&
           holds(held.header->later_additions.value.busiest_peer);
  });
}

bool lacks_its_busiest_peer(const Window& window, Node node, std::span<const TapDoubt> doubts) {
  return has_a_busiest_peer(window, node, [&](config::SiteId peer) {
    return std::ranges::any_of(doubts, [&](const TapDoubt& doubt) {
      return is_of_unchecked_lanes(doubt) && (peer == 0 || doubt.trait == 0 || doubt.trait == peer);
    });
  });
}

/// Whether nothing of the way back arrives that could show a leak, while the far taps send more to another site. A
/// packet that is missed before a public NAT arrives on no lane.
bool has_a_better_check_elsewhere(const Window& window) {
  const Track& back = *window.route.reverse;
  const auto would_show = [&](const Group* group) {
    return !back.has_aliases() || back.aliases_of(group->flow).empty();
  };
  for (const Block& block : back.blocks(opposite(window.from), window.slots)) {
    if (std::ranges::any_of(block.groups, would_show) || (!back.has_aliases() && !block.evidence.witnesses.empty()))
      return false;
  }
  bool found = false;
  for_each_node(window.route.stages[window.to], [&, near = site_of_stage(window, window.from)](Node node) {
    found |= has_a_busiest_peer(window, node, [&](config::SiteId peer) { return peer != near; });
  });
  return found;
}

/// The subnets, protocols and families that lose more than strays, and of which the far stage sees nothing either way.
/// A mirror may lack them altogether, so its probe cannot say to which site they send.
std::vector<batch::Trait> wholly_missing_traits(const Window& window, const PacketBalance& forth) {
  std::map<batch::Trait, size_t> sums;
  for (const Unmatched& one : forth.missing()) {
    if (!one.account->has_addresses || !one.account->trail.matched.empty()) continue;
    for (const batch::Trait trait : batch::wide_traits_of(one.account->flow)) ++sums[trait];
  }
  std::erase_if(sums, [](const auto& sum) { return sum.second <= more_than_strays; });
  std::vector<batch::Trait> traits;
  if (sums.empty()) return traits;
  const SeenTraits seen(window, window.to);
  for (const auto& [trait, sum] : sums) {
    if (!seen.around(trait, INT64_MAX, INT64_MIN)) traits.push_back(trait);
  }
  return traits;
}

}  // namespace

bool is_in_an_outage(const Window& window, const PacketBalance& forth) {
  return forth.last_match() < time_of(window.own_slots.begin) && forth.missing().size() >= long_run;
}

void add_checks_by_other_lanes(Window& window, const std::function<PacketBalance&()>& forth, TapDoubts& doubts) {
  const Route& route = window.route;
  if (!config::has_one_stage(*route.network, site_of_stage(window, window.to))) return;
  bool needs_busiest_peer = route.reverse->blocks(opposite(window.to), window.slots).empty();
  std::vector<batch::Trait> traits;
  if (route.network->sites.size() > 2 && !is_in_an_outage(window, forth())) {
    needs_busiest_peer = needs_busiest_peer || has_a_better_check_elsewhere(window);
    if (forth().matched() > 0) traits = wholly_missing_traits(window, forth());
  }
  if (!needs_busiest_peer && traits.empty()) return;
  for_each_node(route.stages[window.to], [&](Node node) {
    const std::vector<TapDoubt> found = window.require_review(node);
    for (const TapDoubt& doubt : found) doubts[doubt] |= only(node);
    if (needs_busiest_peer && lacks_its_busiest_peer(window, node, found))
      doubts[{batch::Notice::Kind::seems_to_miss}] |= only(node);
    if (std::ranges::none_of(found, is_of_unchecked_lanes)) return;
    for (const batch::Trait trait : traits) doubts[{batch::Notice::Kind::lacks_flows, trait}] |= only(node);
  });
}

}  // namespace sojourn::match
