#include "match/fate/loss/proxied.h"

#include <boost/unordered/unordered_flat_set.hpp>
#include <ranges>

#include "match/fate/loss/suspects.h"

namespace sojourn::match {
namespace {

/// A proxy leaves at least one sign for each `one_in` missing datagrams. So many times fewer came by chance.
constexpr size_t scarcity = 16;

uint16_t service_port(const FlowKey& flow) { return std::min(flow.src_port, flow.dst_port); }

bool may_have_a_new_id(const Window& window, const Packet& packet) {
  return may_be_disguised(window, packet) && packet.sent->one_in_log2 > 0 &&
         window.route.track->flow(packet.group->flow).proto == udp;
}

/// How the datagrams of some services fared over the window.
struct Services {
  boost::unordered_flat_map<uint16_t, Trail> with_new_ids;
  boost::unordered_flat_map<FlowId, Trail> with_own_ids;
};

void follow(const Window& window, const StageTraces& traces, StrangersByCore& partners, Services& services) {
  const Track& track = *window.route.track;
  struct Sign {
    Trail* service;
    Time sent;
    uint32_t core;
    NodeSet node;
  };
  std::vector<Sign> signs;
  boost::unordered_flat_set<uint32_t> cores_with_own_ids;
  for (const Block& block : track.blocks(window.from, window.slots)) {
    for_each_group(block.groups, [&](const Group& group) {
      const FlowKey& flow = track.flow(group.flow);
      const auto service = services.with_new_ids.find(service_port(flow));
      if (service == services.with_new_ids.end() || flow.proto != udp) return;
      const Sighting& sent = group.within(window.from, {block.slot, block.slot + 1}).front();
      const uint64_t digest = track.groups().digest_of(group, sent);
      StageTraces::Found found{.is_whole = !group.within(window.to, window.slots).empty()};
      if (!found.is_whole) {
        const auto* partner = partners.find(group, sent);
        found = partner == nullptr
                    ? traces.find(track, group, sent, window.slots)
                    : StageTraces::Found{
                          .node = only(partner->node),
                          .is_whole = partner->varies || partner->portable_part == packet::portable_part_of(digest)};
      }
      if (found.is_whole) {
        services.with_own_ids[group.flow].matched.push_back(sent.at());
        cores_with_own_ids.insert(packet::core_of(digest));
      } else if (found.node != 0) {
        signs.push_back({&service->second, sent.at(), packet::core_of(digest), found.node});
      } else {
        ++service->second.missing;
      }
    });
  }
  for (const Sign& sign : signs) {
    // Another host sends the same heartbeat.
    if (cores_with_own_ids.contains(sign.core)) continue;
    sign.service->matched.push_back(sign.sent);
    sign.service->nodes |= sign.node;
  }
  for (auto& [port, trail] : services.with_new_ids) std::ranges::sort(trail.matched);
  for (auto& [flow, trail] : services.with_own_ids) std::ranges::sort(trail.matched);
}

/// Sampling may pass over all that a quiet flow brings in one window. So of the suspects' flows that lose several
/// packets and get none through, returns those that earlier brought strangers and nothing else.
boost::unordered_flat_set<FlowId> renumbered_flows(Window& window, auto&& suspects) {
  const Track& track = *window.route.track;
  boost::unordered_flat_map<FlowId, size_t> missing;
  for (const Packet& packet : suspects) {
    const Slot slot = packet.sent->slot;
    // Reading far back is dear, and an outage must not ask for it.
    if (is_ipv4(track.flow(packet.group->flow).src) && !track.blocks(window.to, {slot + 1, slot + 2}).empty())
      missing.try_emplace(packet.group->flow);
  }
  if (missing.empty()) return {};
  track.groups().for_each_irregular(window.slots, any_scatter, [&](const Group& group) {
    const auto flow = missing.find(group.flow);
    if (flow != missing.end() && group.within(window.to, window.slots).empty() &&
        !group.within(window.from, window.slots).empty())
      ++flow->second;
  });
  erase_if(missing, [](const auto& flow) { return flow.second < 2; });
  boost::unordered_flat_set<FlowId> renumbered;
  std::vector<uint8_t> is_asked(missing.empty() ? 0 : track.groups().flows().size());
  for (const auto& [flow, packets] : missing) is_asked[flow] = 1;
  const auto read = [&](SlotRange arrived_in, SlotRange sent_in) {
    for (const Block& block : track.blocks(window.to, arrived_in)) {
      if (missing.empty()) return;
      for_each_group(block.groups, [&](const Group& group) {
        if (is_asked[group.flow] == 0) return;
        if (group.within(window.from, sent_in).empty()) {
          renumbered.insert(group.flow);
        } else {
          is_asked[group.flow] = 0;
          missing.erase(group.flow);
          renumbered.erase(group.flow);
        }
      });
    }
  };
  read(window.slots, window.slots);
  const Time memory = window.longest_memory();
  if (missing.empty() || !window.require_deep(track, window.from, memory) ||
      !window.require_deep(track, window.to, memory))
    return {};
  const SlotRange deep = window.deep_slots(memory);
  read({deep.begin + window.loss_wait / slot_time, deep.end}, deep);
  return renumbered;
}

}  // namespace

void excuse_renumbered(Window& window, std::span<Packet> packets) {
  auto suspects = std::views::filter(packets, [&](const Packet& one) { return may_have_a_new_id(window, one); });
  const boost::unordered_flat_set<FlowId> flows = renumbered_flows(window, suspects);
  for (Packet& packet : packets) {
    if (flows.contains(packet.group->flow) && may_have_a_new_id(window, packet))
      packet.give_up(Reason::inconclusive, window.route.stages[window.to]);
  }
}

void excuse_proxied(const Window& window, const StageTraces& traces, const Strangers& all, std::span<Packet> packets) {
  const Track& track = *window.route.track;
  const auto is_suspect = [&](const Packet& packet) { return may_have_a_new_id(window, packet); };
  if (std::ranges::none_of(packets, is_suspect)) return;
  const std::vector<Stranger> strangers =
      all.unsent([&](const Stranger& one) { return track.flow(one.group->flow).proto == udp; });
  Services services;
  for (const Packet& packet : packets) {
    const FlowKey& flow = track.flow(packet.group->flow);
    if (is_suspect(packet) && (!strangers.empty() || traces.may_show_proxy(flow)))
      services.with_new_ids.try_emplace(service_port(flow));
  }
  if (services.with_new_ids.empty()) return;
  StrangersByCore partners(track, strangers);
  follow(window, traces, partners, services);

  for (Packet& packet : packets) {
    if (!is_suspect(packet)) continue;
    const Trail& signs = services.with_new_ids[service_port(track.flow(packet.group->flow))];
    const auto [before, after] = services.with_own_ids[packet.group->flow].matches_around(packet.sent->at());
    if (signs.matched_within(before.value_or(INT64_MIN), after.value_or(INT64_MAX)) > 0 &&
        signs.missing <= scarcity * signs.matched.size() << packet.sent->one_in_log2)
      packet.give_up(Reason::inconclusive, signs.nodes);
  }
}

}  // namespace sojourn::match
