#include "match/fate/loss/controls.h"

#include <bitset>
#include <boost/unordered/unordered_flat_set.hpp>

#include "batch/headcount.h"
#include "match/fate/loss/edited_in_place.h"
#include "match/fate/loss/specimens.h"
#include "match/fate/loss/suspects.h"

namespace sojourn::match {
namespace {

/// The lower port, the protocol and the family.
uint64_t service_kind_of(const FlowKey& flow) {
  return uint64_t{std::min(flow.src_port, flow.dst_port)} << 16 | flow.proto << 8 | (is_ipv4(flow.src) ? 1 : 2);
}
uint64_t by_service_kind(const Account& account) { return account.has_addresses ? service_kind_of(account.flow) : 0; }

/// Most services show at once that they cross, which spares the balance.
void drop_those_whose_services_cross(const Window& window, std::vector<Packet*>& suspects) {
  const Track& track = *window.route.track;
  boost::unordered_flat_set<uint64_t> open;
  for (const Packet* packet : suspects) open.insert(service_kind_of(track.flow(packet->group->flow)));
  for (const Block& block : track.blocks(window.to, window.witness_slots())) {
    for (auto group = block.groups.begin(); group != block.groups.end() && !open.empty(); ++group) {
      if (!(*group)->within(window.from, window.slots).empty()) open.erase(service_kind_of(track.flow((*group)->flow)));
    }
  }
  std::erase_if(suspects,
                [&](const Packet* one) { return !open.contains(service_kind_of(track.flow(one->group->flow))); });
}

/// One other segment in 256 has a SYN's mark by chance. Its flow's other samples show that it is an open connection's.
void drop_those_of_open_connections(const Window& window, std::vector<Packet*>& suspects) {
  const Track& track = *window.route.track;
  boost::unordered_flat_set<FlowId> open;
  for (const Block& block : track.blocks(window.from, window.slots)) {
    for_each_group(block.groups, [&](const Group& group) {
      if (!may_be_drawn_anew(track, group, group.within(window.from, window.slots).front())) open.insert(group.flow);
    });
  }
  std::erase_if(suspects, [&](const Packet* one) { return open.contains(one->group->flow); });
}

/// How the services of some missing packets fared in a balance. A witness names no port, so it counts under its server.
class ServiceTrails {
 public:
  explicit ServiceTrails(PacketBalance& balance)
      : balance_(balance), services_(balance, by_service_kind), servers_(balance, by_server) {}

  [[nodiscard]] bool crossed(const Packet& packet) const {
    const Account& account = balance_.account_of(packet.group->flow);
    return !services_.of(account).matched.empty() || !servers_.of(account).matched.empty();
  }
  [[nodiscard]] size_t vanished(const Packet& packet) const {
    const Account& account = balance_.account_of(packet.group->flow);
    return std::max(services_.of(account).missing, servers_.of(account).missing);
  }

 private:
  PacketBalance& balance_;
  Trails services_;
  Trails servers_;
};

/// Whether nothing crossed in the window, or in a long run of packets around that time.
bool lies_in_an_outage(const PacketBalance& balance, Time sent) {
  const std::vector<Time>& matches = balance.all_matches();
  const auto next = std::ranges::upper_bound(matches, sent);
  const Time from = next == matches.begin() ? INT64_MIN : next[-1];
  return matches.empty() ||
         between(balance.missing(), from, next == matches.end() ? INT64_MAX : *next).size() >= long_run;
}

/// Makes unknown the suspects whose flows may arrive changed, and takes them out. False if the verdict must be tried
/// again, with deep slots.
bool excuse_those_of_changed_flows(Window& window, SpecimenComparison& specimens,
                                   const std::function<PacketBalance&()>& forth, std::vector<Packet*>& suspects) {
  std::optional<ServiceTrails> trails;
  std::optional<SpecimenComparison> deep;
  for (Packet* packet : suspects) {
    const FlowChange change = specimens.change_in_flow_of(*packet);
    if (change == FlowChange::none || forth().lists_all()) continue;
    const Account& account = forth().account_of(packet->group->flow);
    // The segments that follow a SYN say nothing of it, unless its flow is to have been renamed.
    if (!account.trail.matched.empty() && (!account.is_tcp() || change == FlowChange::renamed)) continue;
    const auto missing = static_cast<double>(forth().missing().size());
    if (specimens.may_all_be_lost(*packet, missing / std::max(missing + static_cast<double>(forth().matched()), 1.0)))
      continue;
    if (!trails) trails.emplace(forth());
    // A stray client must not hide the outage of a service.
    if (change == FlowChange::renamed && !trails->crossed(*packet) && trails->vanished(*packet) >= long_run) continue;
    // What seems changed may be very late, and have left before the window.
    if (!window.require_deep(*window.route.track, window.from)) return false;
    if (!deep) deep.emplace(window, window.deep_slots());
    if (!deep->show_that_its_flow_crosses(*packet) && deep->change_in_flow_of(*packet) != FlowChange::none)
      packet->mark_unknown(Reason::inconclusive, window.route.stages[window.to]);
  }
  std::erase_if(suspects, [](const Packet* packet) { return packet->fate == Fate::unknown; });
  return true;
}

/// The same for both directions of a connection. Zero if it is not known to be TCP's.
uint64_t by_tcp_server(const Account& account) {
  const FlowKey& flow = account.flow;
  if (!account.has_addresses || !account.is_tcp()) return 0;
  const bool is_answer = flow.src_port < flow.dst_port;
  return boost::hash_value(is_answer ? std::pair(flow.src, flow.src_port) : std::pair(flow.dst, flow.dst_port)) | 1;
}

/// When each server's strangers came, in order, if some of its packets also went missing in their direction.
boost::unordered_flat_map<uint64_t, std::vector<Time>> strangers_in_place(const PacketBalance& balance) {
  boost::unordered_flat_set<uint64_t> lacking;
  for (const Unmatched& one : balance.unarrived()) lacking.insert(by_tcp_server(*one.account));
  boost::unordered_flat_map<uint64_t, std::vector<Time>> strangers;
  for (const Unmatched& one : balance.strangers()) {
    const uint64_t server = by_tcp_server(*one.account);
    if (server != 0 && lacking.contains(server) && !one.is_traced && one.hidden_by == nullptr)
      strangers[server].push_back(one.at);
  }
  return strangers;
}

using ServerSet = std::bitset<packet::places_of_a_kind>;

/// The servers whose packets a stage saw on their way back, by host place.
ServerSet servers_heard_at(const Window& window, Stage stage, SlotRange slots) {
  ServerSet servers;
  for (const Block& block : window.route.reverse->blocks(opposite(stage), slots)) {
    if (block.evidence.headcount.empty()) continue;
    for (const batch::PlaceCount count : batch::servers_in(block.evidence)) servers.set(count.place % servers.size());
  }
  return servers;
}

/// False too if it sees nothing go back, as at a tap of one direction.
bool far_stage_lists_servers(const Window& window) {
  const auto blocks = window.route.reverse->blocks(opposite(window.to), window.slots);
  const auto has_packets = [](const Block& block) {
    return block.evidence.traffic.value_or(batch::Traffic()).packets > 0;
  };
  const auto is_listed = [&](const Block& block) {
    const Held& held = window.route.taps[block.node].holdings->batches({block.slot, block.slot + 1})[0];
    return held.header->later_additions.value.lists_servers;
  };
  return std::ranges::any_of(blocks, has_packets) && std::ranges::all_of(blocks, is_listed);
}

}  // namespace

void excuse_without_a_control(Window& window, const std::function<PacketBalance&()>& forth, std::span<Packet> packets) {
  std::vector<Packet*> suspects = those_drawn_anew(window, packets);
  if (suspects.empty()) return;
  SpecimenComparison specimens(window, window.slots);
  std::erase_if(suspects, [&](const Packet* packet) { return specimens.show_that_its_flow_crosses(*packet); });
  if (!excuse_those_of_changed_flows(window, specimens, forth, suspects)) return;
  drop_those_whose_services_cross(window, suspects);
  if (suspects.empty() || forth().lists_all()) return;
  PacketBalance& balance = forth();
  const ServiceTrails usual(balance);
  std::erase_if(suspects, [&](const Packet* packet) {
    return usual.crossed(*packet) || usual.vanished(*packet) >= long_run ||
           lies_in_an_outage(balance, packet->sent->at()) || specimens.show_that_nothing_came_for(*packet, balance);
  });
  if (!suspects.empty()) drop_those_of_open_connections(window, suspects);
  if (suspects.empty() || !drop_those_not_traced(window, balance.delays().most + usual_longest_delay, suspects)) return;
  // Reading far back fetches input from disk, so it comes last.
  const std::unique_ptr<PacketBalance> earlier = suspects.empty() ? nullptr : balance.far_back(false);
  if (!earlier) return;
  const ServiceTrails deep(*earlier);
  // A stranger may show that the path has since moved onto such a device.
  const bool is_as_before = balance.strangers().empty();
  std::erase_if(suspects, [&](const Packet* packet) {
    return (is_as_before && deep.crossed(*packet)) || deep.vanished(*packet) >= long_run;
  });
  for (Packet* packet : suspects) packet->mark_unknown(Reason::inconclusive, window.route.stages[window.to]);
}

void excuse_split_connections(const Window& window, const std::function<PacketBalance&()>& forth,
                              const std::function<PacketBalance&()>& back, std::span<Packet> packets) {
  const auto is_suspect = [&](const Packet& packet) {
    return packet.fate == Fate::missing && window.route.track->flow(packet.group->flow).proto == tcp &&
           forth().account_of(packet.group->flow).trail.matched.empty();
  };
  if (std::ranges::none_of(packets, is_suspect)) return;
  const std::array strangers{strangers_in_place(forth()), strangers_in_place(back())};
  if (strangers[0].empty() && strangers[1].empty()) return;
  const Trails servers_forth(forth(), by_tcp_server);
  const Trails servers_back(back(), by_tcp_server);
  for (Packet& packet : packets) {
    if (!is_suspect(packet)) continue;
    const uint64_t server = by_tcp_server(forth().account_of(packet.group->flow));
    const auto has_some_about_then = [&](const auto& by_server) {
      const auto times = by_server.find(server);
      if (times == by_server.end()) return false;
      const auto next = std::ranges::lower_bound(times->second, packet.sent->at() - window.loss_wait);
      return next != times->second.end() && *next <= packet.sent->at() + window.loss_wait;
    };
    if (servers_forth.at(server).matched.empty() && servers_back.at(server).matched.empty() &&
        std::ranges::any_of(strangers, has_some_about_then))
      packet.mark_unknown(Reason::inconclusive, window.route.stages[window.to]);
  }
}

void excuse_servers_between(const Window& window, const std::function<PacketBalance&()>& forth,
                            std::span<Packet> packets) {
  const ServerSet heard = servers_heard_at(window, window.from, {window.own_slots.begin - 1, window.slots.end});
  if (heard.none() || !far_stage_lists_servers(window)) return;
  const ServerSet only_near = heard & ~servers_heard_at(window, window.to, window.slots);
  for (Packet& packet : packets) {
    const FlowKey& flow = window.route.track->flow(packet.group->flow);
    if (packet.fate == Fate::missing && flow.dst_port < flow.src_port &&
        only_near[packet::place_of(flow.dst, packet::host_place) % only_near.size()] &&
        forth().account_of(packet.group->flow).trail.matched.empty())
      packet.mark_unknown(Reason::inconclusive, window.route.stages[window.to]);
  }
}

}  // namespace sojourn::match
