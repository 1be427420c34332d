#include "match/legs/residents.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "match/fate/loss/packet_balance.h"
#include "match/legs/hop_limits.h"
#include "match/legs/renamed.h"

namespace sojourn::match {
namespace {

/// Of a /24 or a /64.
Address first_in_subnet(Address host) {
  std::fill(host.end() - (is_ipv4(host) ? 1 : 8), host.end(), 0);
  return host;
}

}  // namespace

Residents::Residents(const Route& route, Second second, SlotRange slots, const Spells& blind) : taps_(route.taps) {
  read(route.reversed(), false, second, slots, blind);
  read(route, true, second, slots, blind);
  for (auto& [subnet, trails] : subnets_) {
    for (Trail& trail : trails) std::ranges::sort(trail.one_sided, {}, &Sighting::at);
  }
}

void Residents::note_crossing(const Address& host, std::span<const Sighting> sightings) {
  NodeSet noted = 0;
  for (const Sighting& seen : sightings) {
    if (noted.contains(seen.node)) continue;  // A tap's copy may trail by long.
    noted |= only(seen.node);
    auto& [first, last] = crossings_.try_emplace({host, +seen.node}, seen.at(), seen.at()).first->second;
    first = std::min(first, seen.at());
    last = std::max(last, seen.at());
  }
}

void Residents::read(const Route& route, bool is_to_hosts, Second second, SlotRange slots, const Spells& blind) {
  Shedding shedding(*route.track, {route.departure_stage(), route.arrival_stage()}, slots);
  shedding.include(*route.through, passing_stage);
  const Window ends(route, route.departure_stage(), route.arrival_stage(), second, slots.end);
  const Spells source_blind(ends.blindness(ends.from, slots));
  const Spells home_blind(ends.blindness(is_to_hosts ? ends.to : ends.from, slots));
  // Each side of a hub's NAT has a packet under a name of its own, which looks like one side of a resident's.
  boost::unordered_flat_set<const Group*> translated;
  for (const auto& [came, went] : renamed_in_hubs(route, slots)) translated.insert({came, went});
  for (const Block& block : route.through->blocks(passing_stage, slots)) {
    for_each_group(block.groups, [&](const Group& group) {
      const auto all = group.within(passing_stage, slots);
      const Sighting& seen = all.front();
      if (!block.holds(seen) || !shedding.keeps(group, seen)) return;
      // Two taps with one hop limit may see each other's frames, or be a bridge that leads to the host's blind site.
      const bool may_be_bridged =
          home_blind.find(seen.at() - usual_longest_delay, seen.at() + usual_longest_delay) != nullptr;
      const auto side_of = [&](const Sighting& one) {
        return std::pair(may_be_bridged ? +one.node : 0, hop_limit_of(one));
      };
      const Group* at_ends = route.track->groups().find(group.key);
      const auto passed = [&](Stage stage) { return at_ends != nullptr && !at_ends->within(stage, slots).empty(); };
      const FlowKey& flow = route.through->flow(group.flow);
      const Address& host = is_to_hosts ? flow.dst : flow.src;
      const size_t way = is_to_hosts ? 0 : 1;
      const std::array trails{&hosts_[host][way], &subnets_[first_in_subnet(host)][way]};
      if (passed(is_to_hosts ? route.arrival_stage() : route.departure_stage()) || translated.contains(&group) ||
          std::ranges::any_of(all.subspan(1), [&](const Sighting& one) { return side_of(one) != side_of(seen); })) {
        for (Trail* trail : trails) {
          trail->first_crossing = std::min(trail->first_crossing, seen.at());
          trail->last_crossing = std::max(trail->last_crossing, seen.at());
        }
        // Taps that see each other's frames make one side look like two.
        const auto is_routed = [&](const Sighting& one) { return hop_limit_of(one) != hop_limit_of(seen); };
        if (!is_to_hosts || !(passed(route.arrival_stage()) || std::ranges::any_of(all, is_routed))) return;
        note_crossing(host, all);
        if (at_ends != nullptr) note_crossing(host, at_ends->within(route.departure_stage(), slots));
        return;
      }
      // An answer that never arrived may have come from a blind far site, and been lost inside the hub.
      if (!is_to_hosts && !passed(route.arrival_stage()) &&
          source_blind.find(seen.at() - usual_longest_delay, seen.at()) != nullptr)
        return;
      const Time from = seen.at() - copy_spacing;
      const Time to = seen.at() + copy_spacing;
      if (from >= time_of(slots.begin) && to < time_of(slots.end) &&
          blind.find(from, to, taps_[seen.node].site) == nullptr) {
        for (Trail* trail : trails) trail->one_sided.push_back(&seen);
      }
    });
  }
}

bool Residents::has(const Address& host, const Sighting& seen, ptrdiff_t fewest) const {
  const auto found = hosts_.find(host);
  if (found == hosts_.end()) return false;
  const Trails& subnet = subnets_.at(first_in_subnet(host));
  return show_a_move(found->second, seen, fewest) ||
         ((seen.at() > subnet[0].last_crossing || seen.at() < subnet[0].first_crossing) &&
          show_a_move(subnet, seen, fewest));
}

bool Residents::was_to_cross(const Address& host, const Sighting& first, const Sighting& seen) const {
  const auto crossed = crossings_.find({host, +first.node});
  if (crossed == crossings_.end()) return false;
  // A very slow packet may cross long after the move, but its source saw it in its turn.
  const auto [earliest, latest] = crossed->second;
  return first.at() > earliest && first.at() < latest && (&first != &seen || latest - first.at() < usual_longest_delay);
}

bool Residents::answers_date_the_move(const Address& host, const Sighting& seen) const {
  const auto subnet = subnets_.find(first_in_subnet(host));
  if (subnet == subnets_.end()) return false;
  const auto& [to, from] = subnet->second;
  const bool none_yet = from.one_sided.empty() || seen.at() < from.one_sided.front()->at();
  const bool no_more = from.one_sided.empty() || seen.at() > from.one_sided.back()->at();
  // With no crossing and no answer in the window, nothing says that a move is near.
  if (none_yet && no_more) return to.first_crossing == INT64_MAX;
  return !none_yet && !(no_more && seen.at() < to.last_crossing);
}

bool Residents::show_a_move(const Trails& trails, const Sighting& seen, ptrdiff_t fewest) const {
  return std::ranges::all_of(trails, [&](const Trail& trail) {
    // Packets by the old way are still under way when the first come by the new.
    const bool is_after = seen.at() + usual_longest_delay > trail.last_crossing;
    const bool is_before = seen.at() - usual_longest_delay < trail.first_crossing;
    ptrdiff_t signs = 0;
    return std::ranges::any_of(trail.one_sided, [&](const Sighting* one) {
      return taps_[seen.node].site.contains(one->node) &&
             ((is_after && one->at() > trail.last_crossing) || (is_before && one->at() < trail.first_crossing)) &&
             ++signs >= fewest;
    });
  });
}

}  // namespace sojourn::match
