#include "match/fate/twins/onward.h"

#include "config/routes.h"
#include "match/fate/spells.h"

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

bool OnwardCopies::has_lone_ones(const Window& window, std::span<const Group* const> unusual) {
  if (!ends_at_a_hub(window)) return false;
  find_halves(window);
  if (is_single(window.route.stages[handoffs])) return !halves_.empty();
  if (window.blindness(handoffs, window.slots).empty() &&
      std::ranges::none_of(unusual, [&](const Group* group) { return is_multicast(window, *group); }))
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
  for (const auto& [group, seers] : alone) {
    const Ways& usual = ways[{group->flow, seers.highest}];
    if ((seers.all & usual.out & ~usual.in) != seers.all) continue;
    for (const Sighting& seen : group->within(handoffs, window.slots)) lone_.insert(&seen);
  }
  return !lone_.empty() || !halves_.empty();
}

void OnwardCopies::discount_lone_ones(std::vector<Packet>& packets) const {
  if (lone_.empty() && halves_.empty()) return;
  std::erase_if(packets, [&](const Packet& packet) { return lone_.contains(packet.sent); });
  for (Packet& packet : packets) {
    if (packet.fate == Fate::delivered && (halves_.contains(packet.sent) || halves_.contains(packet.arrival)))
      packet.arrival = nullptr;
    if (packet.fate != Fate::delivered || !lone_.contains(packet.arrival)) continue;
    packet.arrival = nullptr;
    packet.to = 0;
    packet.seen_later = true;
  }
}

}  // namespace sojourn::match
