#include "match/fate/loss/left_group.h"

#include <map>

#include "batch/multicast.h"
#include "config/routes.h"

namespace sojourn::match {
namespace {

using packet::GroupSign;

/// A join must travel towards the source before the group comes back.
constexpr Time time_to_join = 1'000'000;
/// A leave acts on packets that are already on their way, but by no more than a path's usual delay.
constexpr Time longest_lead = 1'000'000;
/// PIM forgets a join that is not repeated for this long.
constexpr Time life_of_a_join = 210'000'000;

/// When the receiver's taps saw signs of one group, on the axis, by packet::GroupSign::Kind.
using Signs = std::array<std::vector<Time>, 3>;

Signs signs_of(const Window& window, uint32_t group, NodeSet taps = ~NodeSet{0}) {
  constexpr uint64_t oldest_ms = uint64_t{1} << 40;
  Signs signs;
  for (Stage stage = destination_handoffs; stage < stage_count; ++stage) {
    for_each_node(window.route.stages[stage] & taps, [&](Node node) {
      Slot heard_until = window.slots.begin;
      for (const Held& held : window.route.taps[node].holdings->batches(window.slots)) {
        const Slot away_from = std::exchange(heard_until, held.slot + 1);
        for (const batch::Membership& membership : held.header->memberships) {
          if (membership.group != group && membership.group != 0) continue;
          for (size_t kind = 0; kind < signs.size(); ++kind) {
            // A router may go on taking a group that no host behind it wants.
            if (membership.ages_ms[kind] == 0 || (kind == GroupSign::arrived && stage < window.to)) continue;
            const auto age = static_cast<Time>(std::min(membership.ages_ms[kind], oldest_ms)) * 1000;
            const Time seen = time_of(held.slot + 1) - age;
            signs[kind].push_back(seen);
            // A probe dates the leaves that it remembers to its restart, though they stood while it was away.
            if (kind == GroupSign::left && away_from < held.slot)
              signs[kind].push_back(std::min(seen, time_of(away_from)));
          }
        }
      }
    });
  }
  return signs;
}

/// 0 for never.
Time last_wanted(const Signs& signs) {
  const auto latest = [](const std::vector<Time>& times) { return times.empty() ? 0 : std::ranges::max(times); };
  return std::max(latest(signs[GroupSign::joined]), latest(signs[GroupSign::arrived]));
}

bool had_left(const Signs& signs, Time sent, Time slack) {
  const Time lead = longest_lead + slack;
  return std::ranges::any_of(signs[GroupSign::left], [&](Time left) {
    const auto joined_within = [&](Time until) {
      return std::ranges::any_of(signs[GroupSign::joined],
                                 [&](Time joined) { return left < joined && joined <= until; });
    };
    // An arrival that no join brought back shows that the group never stopped.
    const auto goes_on = [&](Time arrived) {
      return arrived > left + in_micros(batch::time_to_leave) && (arrived <= sent || !joined_within(arrived + lead));
    };
    return left <= sent + lead && !joined_within(sent - time_to_join - slack) &&
           std::ranges::none_of(signs[GroupSign::arrived], goes_on);
  });
}

/// A receiver's probe that has no batch in the window, and so cannot tell of a leave that it saw.
std::optional<Blindness> absentee(const Window& window) {
  std::optional<Blindness> found;
  for (Stage stage = destination_handoffs; stage < stage_count; ++stage) {
    for_each_node(window.route.stages[stage], [&](Node node) {
      const Holdings& holdings = *window.route.taps[node].holdings;
      const std::optional<Reason> reason = holdings.gap_reason(window.own_slots.begin);
      if (reason && holdings.batches(window.slots).empty()) found = {.reason = *reason, .nodes = only(node)};
    });
  }
  return found;
}

/// Whether a receiver of the group lies behind the destination, whose hand-offs then see that one's prunes too.
bool has_spokes(const Window& window, const Address& group) {
  const config::Network& network = *window.route.network;
  const config::SiteId hub = window.route.taps[first_of(window.route.stages[window.to])].probe->site;
  const auto is_spoke = [&](config::SiteId id) { return std::ranges::count(network.site(id)->via, hub) > 0; };
  std::pair<int, bool> longest{-1, false};
  for (const config::Multicast& table : network.multicast) {
    for (const Prefix& prefix : table.groups) {
      if (prefix.contains(group) && prefix.length > longest.first)
        longest = {prefix.length, std::ranges::any_of(table.receivers, is_spoke)};
    }
  }
  return longest.second;
}

}  // namespace

NodeSet taps_that_take(const Window& window, FlowId flow) {
  const Address& group = window.route.track->flow(flow).dst;
  if (!config::is_multicast({group, 128})) return 0;
  std::vector<std::pair<Time, Node>> last_signs;
  for_each_node(window.route.stages[window.to], [&](Node node) {
    const Signs signs = signs_of(window, batch::group_tag(group), only(node));
    const Time last = last_wanted(signs);
    if (last > 0 && !had_left(signs, time_of(window.own_slots.end), window.slack)) last_signs.emplace_back(last, node);
  });
  NodeSet taps = 0;
  for (const auto& [last, node] : last_signs) {
    if (last + life_of_a_join >= std::ranges::max(last_signs).first) taps |= only(node);
  }
  return taps;
}

void leave_out_plain_groups(const Window& window, const Ledger& ledger, std::vector<Suspect>& suspects) {
  if (window.route.network->multicast.empty()) return;
  // If nothing crosses, the whole lane may have failed over, into a tunnel that is new for only a minute.
  const Time since = window.end() - (ledger.matched() > 0 ? life_of_a_join : in_micros(1min));
  std::map<Address, bool> is_plain;
  std::erase_if(suspects, [&](const Suspect& one) {
    const Address& group = one.account->flow.dst;
    if (!config::is_multicast({group, 128})) return false;
    // Scattered loss stays, since it shows how much of the other flows' is ordinary.
    const auto [before, after] = one.account->trail.matches_around(one.at);
    if (before && after && *after - *before < slot_time) return false;
    const auto [known, is_new] = is_plain.try_emplace(group);
    if (is_new) {
      const Signs signs = signs_of(window, batch::group_tag(group), window.route.stages[window.to]);
      known->second = last_wanted(signs) > since;
    }
    return known->second;
  });
}

void excuse_left_groups(Window& window, std::span<Packet> packets) {
  if (window.route.network->multicast.empty() || window.to < destination_handoffs) return;
  std::map<Address, Signs> by_group;
  std::map<Address, Signs> at_a_hubs_edges;
  std::optional<Blindness> absent;
  for (Packet& packet : packets) {
    if (packet.fate != Fate::missing) continue;
    const Address& group = window.route.track->flow(packet.group->flow).dst;
    if (!config::is_multicast({group, 128})) continue;
    if (by_group.empty()) {
      // Hosts leave at the edge, and routers at the hand-off.
      for (Stage stage = destination_handoffs; stage < stage_count; ++stage) window.require(stage);
      absent = absentee(window);
    }
    const auto [signs, is_new] = by_group.try_emplace(group);
    if (is_new) {
      const bool is_hub = has_spokes(window, group);
      const uint32_t tag = batch::group_tag(group);
      // A hub's own prunes go towards the source, so those on any other circuit are its spokes'.
      signs->second = signs_of(window, tag, ~(is_hub ? window.route.unusable : NodeSet{0}));
      if (is_hub) at_a_hubs_edges[group] = signs_of(window, tag, window.route.stages[destination_edges]);
    }
    if (had_left(signs->second, packet.sent->at(), window.slack)) {
      const auto own = at_a_hubs_edges.find(group);
      const bool is_its_own = own == at_a_hubs_edges.end() || had_left(own->second, packet.sent->at(), window.slack);
      packet.give_up(is_its_own ? Reason::left_group : Reason::inconclusive, window.route.stages[window.to]);
    } else if (absent && std::ranges::none_of(signs->second[GroupSign::arrived],
                                              [&](Time at) { return at > packet.sent->at(); })) {
      packet.give_up(absent->reason, absent->nodes);
    }
  }
}

}  // namespace sojourn::match
