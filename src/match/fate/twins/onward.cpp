#include "match/fate/twins/onward.h"

#include "config/routes.h"
#include "match/fate/spells.h"
#include "match/input/affinity.h"

namespace sojourn::match {
namespace {

constexpr Stage handoffs = destination_handoffs;

bool is_multicast(const Window& window, const Group& group) {
  return config::is_multicast({window.route.track->flow(group.flow).dst, 128});
}

struct Seers {
  NodeSet all = 0;
  NodeSet first = 0;  ///< With the highest hop limit.
  int highest = 0;
  int lowest = UINT8_MAX;
};

Seers seers_of(const Window& window, const Group& group) {
  Seers seers;
  for (const Sighting& seen : group.within(handoffs, window.slots)) {
    const Remark* remark = remark_on(window.route.track->blocks(handoffs, {seen.slot, seen.slot + 1}), group, seen);
    const int limit = remark != nullptr && remark->hop_limit != 0 ? remark->hop_limit : UINT8_MAX;
    if (limit > seers.highest) seers.first = 0;
    if (limit >= seers.highest) seers.first |= only(seen.node);
    seers.highest = std::max(seers.highest, limit);
    seers.lowest = std::min(seers.lowest, limit);
    seers.all |= only(seen.node);
  }
  return seers;
}

/// Whether the file lets the route's destination pass the group on to some other receiver.
bool may_pass_on(const Route& route, FlowId flow) {
  const config::SiteId source = route.taps[first_of(route.departures())].probe->site;
  const config::SiteId hub = route.taps[first_of(route.arrivals())].probe->site;
  const auto lies_beyond = [&](config::SiteId receiver) {
    return receiver != source &&
           std::ranges::count(config::sites_on_the_way(*route.network, config::Lane::between(source, receiver)), hub) >
               0;
  };
  const auto has_it = [&](const Prefix& groups) { return groups.contains(route.track->flow(flow).dst); };
  return std::ranges::any_of(route.network->multicast, [&](const config::Multicast& table) {
    return std::ranges::any_of(table.groups, has_it) && std::ranges::any_of(table.receivers, lies_beyond);
  });
}

/// A blind hand-off by which a packet may have come, so that those that saw it were its way out.
struct OtherWayIn {
  const Blindness* blind = nullptr;
  bool fits_better = false;
};

/// Once a hand-off has been blind for a whole window, no packet shows both sides of the hub. Only the carrier by which
/// the source sent a group then says which side is left.
class SourceCarriers {
 public:
  SourceCarriers(Window& window, const Spells& blind) : window_(window), route_(window.route), blind_(blind) {}

  OtherWayIn other_way_in(const Group& group, NodeSet seers) {
    const Time at = group.within(handoffs, window_.slots).front().at();
    const Time since = at - window_.slack - copy_spacing;
    const NodeSet blind = blind_.nodes(since, at + window_.slack) & ~seers;
    if (blind == 0 || route_.departures() == 0 || !passes_on(group.flow)) return {};
    const NodeSet senders = senders_of(group);
    const int fit = best_affinity(route_, senders, seers);
    NodeSet rivals = 0;
    for_each_node(blind,
                  [&](Node node) { rivals |= best_affinity(route_, senders, only(node)) >= fit ? only(node) : 0; });
    if (rivals == 0) return {};
    // Another hub may have moved it to the carrier on which it was seen.
    return {
        blind_.find(since, at + window_.slack, rivals),
        best_affinity(route_, senders | route_.on_the_way, seers) < 0 && best_affinity(route_, senders, rivals) > fit};
  }

 private:
  bool passes_on(FlowId flow) {
    const auto [known, is_new] = passes_on_.try_emplace(flow);
    if (is_new) known->second = may_pass_on(route_, flow);
    return known->second;
  }

  /// The source's probes that saw it leave, or else its flow, or else all.
  NodeSet senders_of(const Group& group) {
    const Stage source = route_.departure_stage();
    if (!by_flow_) {
      by_flow_.emplace();
      window_.require(source);
      for (const Block& block : route_.track->blocks(source, window_.slots)) {
        for (const Group* sent : block.groups) (*by_flow_)[sent->flow] |= only(block.node);
      }
    }
    NodeSet senders = 0;
    for (const Sighting& seen : group.within(source, window_.slots)) senders |= only(seen.node);
    if (senders == 0) senders = (*by_flow_)[group.flow];
    return senders != 0 ? senders : route_.departures();
  }

  Window& window_;
  const Route& route_;
  const Spells& blind_;
  std::map<FlowId, bool> passes_on_;
  std::optional<std::map<FlowId, NodeSet>> by_flow_;
};

}  // namespace

bool OnwardCopies::ends_at_a_hub(const Window& window) {
  const Route& route = window.route;
  if (route.network->multicast.empty() || (window.from != handoffs && window.to != handoffs)) return false;
  if (!ends_at_a_hub_) {
    const config::SiteId end = route.taps[first_of(route.stages[handoffs])].probe->site;
    ends_at_a_hub_ = std::ranges::any_of(
        route.network->sites, [&](const config::Site& site) { return std::ranges::count(site.via, end) > 0; });
  }
  return *ends_at_a_hub_;
}

const Group* OnwardCopies::leave_out(const Window& window, const Group& group) {
  if (!ends_at_a_hub(window) || !is_multicast(window, group)) return &group;
  const Seers seers = seers_of(window, group);
  if (seers.first == seers.all) return &group;
  auto& [trimmed, crowd] = trimmed_.emplace_back(group, Crowd());
  std::ranges::copy_if(group.within(handoffs, window.deep_slots()), std::back_inserter(crowd),
                       [&](const Sighting& seen) { return seers.first.contains(seen.node); });
  trimmed.cells[handoffs].crowd = &crowd;
  return &trimmed;
}

std::optional<NodeSet> OnwardCopies::ways_in(const Window& window, FlowId flow) {
  if (!ends_at_a_hub(window)) return std::nullopt;
  if (ways_.empty()) {
    for (const Block& block : window.route.track->blocks(handoffs, window.slots)) {
      for (const Group* group : block.groups) {
        if (!is_multicast(window, *group)) continue;
        const Seers seers = seers_of(window, *group);
        Ways& ways = ways_[group->flow];
        (is_single(seers.all) ? ways.alone : ways.in) |= seers.first;
        ways.out |= seers.all & ~seers.first;
      }
    }
  }
  const Ways& ways = ways_[flow];
  return ways.in | (ways.alone & ~ways.out);
}

/// A hand-off that sends a group back out reports only the first frame of each packet. If it dropped that, it has the
/// second, with a lower hop limit.
void OnwardCopies::find_halves(const Window& window) {
  const Spells blind(window.blindness(handoffs, window.slots));
  if (blind.empty()) return;
  std::map<std::pair<FlowId, Node>, int> highest;
  std::vector<std::tuple<FlowId, const Sighting*, int>> while_blind;
  for (const Block& block : window.route.track->blocks(handoffs, window.slots)) {
    for (const Group* group : block.groups) {
      if (!is_multicast(window, *group)) continue;
      const int limit = seers_of(window, *group).highest;
      int& usual = highest[{group->flow, block.node}];
      usual = std::max(usual, limit);
      const Sighting& seen = group->within(handoffs, window.slots).front();
      if (blind.find(seen.at() - copy_spacing, seen.at(), only(seen.node)) != nullptr)
        while_blind.emplace_back(group->flow, &seen, limit);
    }
  }
  for (const auto& [flow, seen, limit] : while_blind) {
    if (limit < highest[{flow, +seen->node}]) halves_.insert(seen);
  }
}

bool OnwardCopies::has_lone_ones(Window& window, std::span<const Group* const> unusual) {
  if (!ends_at_a_hub(window)) return false;
  find_halves(window);
  if (is_single(window.route.stages[handoffs])) return !halves_.empty();
  const Spells blind(window.blindness(handoffs, window.slots));
  if (blind.empty() && std::ranges::none_of(unusual, [&](const Group* group) { return is_multicast(window, *group); }))
    return false;
  std::map<std::pair<FlowId, int>, Ways> ways;  // By hop limit too.
  std::vector<std::pair<const Group*, Seers>> alone;
  for (const Block& block : window.route.track->blocks(handoffs, window.slots)) {
    for (const Group* group : block.groups) {
      if (!is_multicast(window, *group)) continue;
      const Seers seers = seers_of(window, *group);
      if (seers.first == seers.all) {
        alone.emplace_back(group, seers);
      } else {
        ways[{group->flow, seers.highest}].in |= seers.first;
        ways[{group->flow, seers.lowest}].out |= seers.all & ~seers.first;
      }
    }
  }
  SourceCarriers source(window, blind);
  for (const auto& [group, seers] : alone) {
    const Ways& usual = ways[{group->flow, seers.highest}];
    if ((seers.all & usual.in) != 0) continue;
    const bool usually_leaves = (seers.all & ~usual.out) == 0;
    const OtherWayIn other = usually_leaves ? OtherWayIn() : source.other_way_in(*group, seers.all);
    for (const Sighting& seen : group->within(handoffs, window.slots)) {
      if (usually_leaves || other.fits_better) {
        lone_.insert(&seen);
      } else if (other.blind != nullptr) {
        unsure_.emplace(&seen, *other.blind);
      }
    }
  }
  return !lone_.empty() || !halves_.empty() || !unsure_.empty();
}

void OnwardCopies::discount_lone_ones(std::vector<Packet>& packets) const {
  if (lone_.empty() && halves_.empty() && unsure_.empty()) return;
  std::erase_if(packets, [&](const Packet& packet) { return lone_.contains(packet.sent); });
  for (Packet& packet : packets) {
    if (packet.fate == Fate::delivered && (halves_.contains(packet.sent) || halves_.contains(packet.arrival)))
      packet.arrival = nullptr;
    if (const auto unsure = unsure_.find(packet.sent); unsure != unsure_.end() && packet.fate != Fate::pending) {
      packet = {.sent = packet.sent, .group = packet.group, .count = packet.count, .is_repeat = true};
      packet.give_up(unsure->second.reason, unsure->second.nodes);
    }
    if (packet.fate != Fate::delivered || !(lone_.contains(packet.arrival) || unsure_.contains(packet.arrival)))
      continue;
    packet.arrival = nullptr;
    packet.to = 0;
    packet.seen_later = true;
  }
}

}  // namespace sojourn::match
