#include "match/fate/loss/redirected.h"

#include <map>

#include "batch/destination_traces.h"
#include "match/circuits.h"
#include "match/fate/loss/hub_sightings.h"
#include "match/fate/loss/suspects.h"
#include "match/ways/chains.h"

namespace sojourn::match {
namespace {

/// Ordinary loss may take so many of a flow's packets in a row.
constexpr size_t few_packets = 2;

config::SiteId site_at(const Window& window, Stage stage) {
  return window.route.taps[first_of(window.route.stages[stage])].probe->site;
}

/// The hand-offs of the hubs that the segment runs through, or into.
NodeSet hub_taps_of(const Window& window) {
  const Route& route = window.route;
  const bool enters_a_hub =
      window.to == destination_edges && batch::is_a_hub(*route.network, site_at(window, window.to));
  return (at_source(window.from) != at_source(window.to) ? route.on_the_way : 0) |
         (enters_a_hub ? route.stages[destination_handoffs] : 0);
}

/// How the packets fared that entered at one probe.
class Entrance {
 public:
  Entrance(const Window& window, const PacketBalance& balance, Node node) {
    for (const Account& account : balance.accounts()) {
      if (account.trail.nodes.contains(node)) std::ranges::copy(account.trail.matched, std::back_inserter(matches_));
    }
    std::ranges::sort(matches_);
    std::ranges::copy_if(balance.unarrived(), std::back_inserter(unarrived_),
                         [&](const Unmatched& one) { return one.node == node; });
    const Time usual_gap = (window.end() - window.begin()) / (std::ssize(matches_) + 1);
    longest_gap_ = std::max(std::min(static_cast<Time>(long_run) * usual_gap, window.loss_wait), slot_time);
  }

  /// Whether it was in no outage when a packet to that server left. Its traffic may have been about to begin or end.
  [[nodiscard]] bool is_open_at(Time sent, uint32_t server) const {
    if (matches_.empty()) return false;
    const auto next = std::ranges::upper_bound(matches_, sent);
    const Time from = next != matches_.begin() ? next[-1] : (unarrived_.empty() ? sent : unarrived_.front().at);
    const Time to = next != matches_.end() ? *next : (unarrived_.empty() ? sent : unarrived_.back().at);
    if (to - from <= slot_time) return true;
    const auto is_anothers = [&](const Unmatched& one) {
      return one.account->server != server || !one.account->trail.matched.empty();
    };
    return to - from <= longest_gap_ && std::ranges::count_if(between(unarrived_, from, to), is_anothers) < 2;
  }

 private:
  std::vector<Time> matches_;
  std::vector<Unmatched> unarrived_;
  Time longest_gap_;
};

/// The flows to one address and port that never cross.
struct Server {
  std::vector<Packet*> suspects;
  size_t packets = 0;      ///< Of all its flows in the window.
  size_t vanished = 0;     ///< Those of the flows that never cross.
  bool has_moved = false;  ///< The hubs' traces show that of some of those.
};
using Servers = boost::unordered_flat_map<uint32_t, Server>;

/// When the last packet left that crossed, if only datagrams have left since, and the way back has not stopped too. A
/// balancer may then have taken the whole path. Any other outage waits for no hub.
std::optional<Time> stop_of_a_one_way_path(const Window& window, const PacketBalance& balance) {
  Time last = INT64_MIN;
  for (const Account& account : balance.accounts()) {
    if (!account.trail.matched.empty()) last = std::max(last, account.trail.matched.back());
  }
  const auto is_a_later_segment = [&](const Unmatched& one) { return one.at > last && one.account->is_tcp(); };
  const auto runs_back_at = [&](Stage stage) {
    return records_in(window.route.reverse->blocks(opposite(stage), {window.own_slots.end, window.slots.end})) > 0;
  };
  if (std::ranges::any_of(balance.unarrived(), is_a_later_segment) ||
      (runs_back_at(window.to) && !runs_back_at(window.from)))
    return std::nullopt;
  return last;
}

/// The missing packets of flows that do not cross afterwards, in no outage that the path's ends can tell.
std::vector<Packet*> ends_of_flows(const Window& window, PacketBalance& balance, std::span<Packet> packets) {
  std::vector<Packet*> ends;
  std::map<Node, Entrance> entrances;
  const std::optional<Time> stop = stop_of_a_one_way_path(window, balance);
  for (Packet& packet : packets) {
    if (!may_be_disguised(window, packet) || is_multicast(window.route, packet.group->flow)) continue;
    const Account& account = balance.account_of(packet.group->flow);
    const Node node = packet.sent->node;
    const Time sent = packet.sent->at();
    if (account.trail.matched_after(sent)) continue;
    if ((stop && sent > *stop) ||
        entrances.try_emplace(node, window, balance, node).first->second.is_open_at(sent, account.server))
      ends.push_back(&packet);
  }
  return ends;
}

/// Those that lack more packets than chance loses.
Servers singled_out(PacketBalance& balance, std::span<Packet* const> ends) {
  Servers servers;
  for (Packet* packet : ends) {
    const Account& account = balance.account_of(packet->group->flow);
    if (account.trail.matched.empty()) servers[account.server].suspects.push_back(packet);
  }
  if (servers.empty()) return servers;
  for (const Account& account : balance.accounts()) {
    const auto server = servers.find(account.server);
    if (server == servers.end()) continue;
    server->second.packets += account.trail.matched.size() + account.trail.missing;
    server->second.vanished += account.trail.matched.empty() ? account.trail.missing : 0;
  }
  const double odds = std::max(balance.share_missing(0), least_odds);
  erase_if(servers, [&](const auto& server) {
    return !is_beyond_chance(server.second.vanished, odds * static_cast<double>(server.second.packets), 1e-2);
  });
  return servers;
}

NodeSet source_taps_of(const Window& window) {
  return at_source(window.from) ? window.route.stages[window.from] : window.route.departures();
}

class HubTraces {
 public:
  HubTraces(Window& window, NodeSet taps, SlotRange slots)
      : window_(window),
        slots_(slots),
        at_source_(window.route, source_taps_of(window), slots),
        source_(site_at(window, window.route.departure_stage())),
        own_tag_(packet::port_tag(batch::destination_number(*window.route.network, site_at(window, window.to)))) {
    for_each_node(taps, [&](Node node) {
      // This decodes them.
      taps_.emplace_back(node, StageTraces(window.route, only(node), slots));
      for (const Held& held : window.route.taps[node].holdings->batches(slots)) {
        if (held.traces) shed_bits_ = std::max(shed_bits_, held.traces->shed_bits(packet::OffLane::transit));
      }
    });
  }

  [[nodiscard]] bool would_list(const Group& group, const Sighting& sent) const {
    return !sent.watch_only && group.leading_zeros >= shed_bits_;
  }

  [[nodiscard]] bool show_it_moved(const Group& group, const Sighting& sent) const {
    const Track& track = *window_.route.track;
    const uint64_t digest = marked_digest_of(group, sent);
    NodeSet came = 0;
    NodeSet redirected = 0;
    NodeSet renamed = 0;
    for (const auto& [node, traces] : taps_) {
      const Sightings seen = sightings_of(digest, node, slots_);
      came |= seen.came ? only(node) : 0;
      redirected |= seen.is_redirected ? only(node) : 0;
      if (traces.find(track, group, sent, slots_).is_whole) renamed |= only(node);
    }
    // Any host may have sent what has a plain trace.
    NodeSet elsewhere = redirected | (came != 0 ? renamed : 0);
    if (elsewhere == 0 && came != 0 && is_single(came)) elsewhere = edges_that_took_it(first_of(came), digest);
    // Its sender may have sent the same bytes to another site too, but those pass the tap at which it came.
    const bool seems_so = elsewhere != 0 && (is_single(came | elsewhere) || (came != 0 && (came & elsewhere) == 0));
    return seems_so && !fans_out(track.flow(group.flow));
  }

  /// Whether the hub has it for both sites in one slot. Its source would then have listed a copy that it sent itself.
  [[nodiscard]] bool show_it_moved_at_once(const Group& group, const Sighting& sent) const {
    if (!show_it_moved(group, sent)) return false;
    const uint64_t digest = marked_digest_of(group, sent);
    NodeSet nodes = decoded_;
    for (const auto& [node, traces] : taps_) nodes |= only(node);
    for (Slot slot = slots_.begin; slot < slots_.end; ++slot) {
      Sightings all;
      for_each_node(nodes, [&](Node node) {
        const Sightings seen = sightings_of(digest, node, {slot, slot + 1});
        all = {all.came || seen.came, all.is_redirected || seen.is_redirected};
      });
      if (all.came && all.is_redirected) return true;
    }
    return false;
  }

  /// The hand-offs that saw it still bound for the route's destination.
  [[nodiscard]] NodeSet came_by(const Group& group, const Sighting& sent) const {
    const uint64_t digest = marked_digest_of(group, sent);
    NodeSet came = 0;
    for (const auto& [node, traces] : taps_) came |= sightings_of(digest, node, slots_).came ? only(node) : 0;
    return came;
  }

  /// For a packet whose coming that hand-off may have missed: whether its hub saw it bound for another site.
  [[nodiscard]] bool show_it_leave_moved(const Group& group, const Sighting& sent, Node blind) const {
    return show_it_moved(group, sent) || (edges_that_took_it(blind, marked_digest_of(group, sent)) != 0 &&
                                          !fans_out(window_.route.track->flow(group.flow)));
  }

  /// A tap that was blind where it might have shown the packet moved.
  [[nodiscard]] std::optional<Blindness> hidden_by(const Group& group, const Sighting& sent) const {
    NodeSet all = 0;
    for (const auto& [node, traces] : taps_) all |= only(node);
    const NodeSet came = came_by(group, sent);
    if (size_of(came) > 1) return std::nullopt;
    Route hub = window_.route;
    hub.stages = {came == 0 ? all : (all & hub.taps[first_of(came)].site) | edges_beside(hub, first_of(came))};
    if (!window_.require(hub.stages[0], slots_)) return std::nullopt;
    const auto [known, is_new] = blind_.try_emplace(hub.stages[0]);
    if (is_new) known->second = Spells(Window(hub, 0, 0, window_.second, slots_.end).blindness(0, slots_));
    const Blindness* blind =
        known->second.find(sent.at() - window_.slack, sent.at() + usual_longest_delay + window_.slack, hub.stages[0]);
    return blind != nullptr ? std::optional(*blind) : std::nullopt;
  }

 private:
  [[nodiscard]] uint64_t marked_digest_of(const Group& group, const Sighting& sent) const {
    return batch::marked_for_source(window_.route.track->groups().digest_of(group, sent), source_);
  }

  /// Only a hub's edges see a packet go to one of its own servers. They are awaited only for one that came and never
  /// left.
  [[nodiscard]] NodeSet edges_that_took_it(Node handoff, uint64_t digest) const {
    const NodeSet edges = edges_beside(window_.route, handoff);
    NodeSet took = 0;
    if (edges == 0 || !window_.require(edges, slots_)) return 0;
    // This decodes them.
    if ((std::exchange(decoded_, decoded_ | edges) & edges) == 0) StageTraces(window_.route, edges, slots_);
    for_each_node(edges, [&](Node node) { took |= sightings_of(digest, node, slots_).is_redirected ? only(node) : 0; });
    return took;
  }

  struct Sightings {
    bool came = false;
    bool is_redirected = false;
  };
  [[nodiscard]] Sightings sightings_of(uint64_t digest, Node node, SlotRange slots) const {
    Sightings found;
    for (const Held& held : window_.route.taps[node].holdings->batches(slots)) {
      if (!held.traces) continue;
      for (const uint16_t tag : held.traces->tags_with(digest))
        (tag == own_tag_ ? found.came : found.is_redirected) = true;
    }
    return found;
  }

  [[nodiscard]] bool fans_out(const FlowKey& flow) const {
    bool is_listed = false;
    for_each_node(source_taps_of(window_), [&](Node node) {
      for (const Held& held : window_.route.taps[node].holdings->batches(slots_))
        is_listed |= held.traces && !held.traces->tags_with(batch::fanned_out_digest(flow)).empty();
    });
    return is_listed;
  }

  Window& window_;
  SlotRange slots_;
  mutable NodeSet decoded_ = 0;  // Of the edges.
  mutable std::map<NodeSet, Spells> blind_;
  StageTraces at_source_;  // Making it decodes them.
  config::SiteId source_;
  uint16_t own_tag_;
  int shed_bits_ = 0;
  std::vector<std::pair<Node, StageTraces>> taps_;
};

/// Returns whether a flow of any of the servers is shown not to have moved. Something then drops flows.
bool note_signs(const Window& window, PacketBalance& balance, const HubTraces& traces, Servers& servers) {
  bool has_drops = false;
  const SlotRange so_far{window.slots.begin, window.own_slots.end};
  window.route.track->groups().for_each_irregular(so_far, any_scatter, [&](const Group& group) {
    const auto sent = group.within(window.from, so_far);
    if (sent.empty() || !group.within(window.to, window.slots).empty() || !traces.would_list(group, sent[0])) return;
    const Account& account = balance.account_of(group.flow);
    if (!account.trail.matched.empty()) return;
    const bool has_moved = traces.show_it_moved(group, sent[0]);
    if (const auto server = servers.find(account.server); server != servers.end()) {
      server->second.has_moved |= has_moved;
      has_drops |= !has_moved;
    }
  });
  return has_drops;
}

/// Whether any of the window's packets was plainly moved.
bool shows_a_balancer(const Window& window, const HubTraces& traces) {
  bool is_found = false;
  window.route.track->groups().find_irregular(window.slots, any_scatter, [&](const Group& group) {
    const auto sent = group.within(window.from, window.slots);
    return is_found = !sent.empty() && traces.show_it_moved_at_once(group, sent[0]);
  });
  return is_found;
}

/// The servers of the packets that were plainly moved, as far back as a verdict reads.
boost::unordered_flat_set<uint32_t> servers_moved_earlier(Window& window, NodeSet taps) {
  const Track& track = *window.route.track;
  const SlotRange deep = window.deep_slots(window.longest_memory());
  boost::unordered_flat_set<uint32_t> servers;
  if (!window.require_deep(track, window.from, window.longest_memory()) ||
      !window.require(taps | source_taps_of(window), deep))
    return servers;
  const HubTraces traces(window, taps, deep);
  for (const Block& block : track.blocks(window.from, {deep.begin, window.own_slots.end})) {
    for_each_group(block.groups, [&](const Group& group) {
      const uint32_t server = end_of(track.flow(group.flow), packet::Side::destination);
      if (!servers.contains(server) && group.within(window.to, deep).empty() &&
          traces.show_it_moved(group, group.within(window.from, deep).front()))
        servers.insert(server);
    });
  }
  return servers;
}

/// Of the `ends`, those of a flow or a path that has lacked more than a few packets since its last arrival.
std::vector<Packet*> long_stops(PacketBalance& balance, std::span<Packet* const> ends) {
  boost::unordered_flat_map<const Account*, size_t> of_flows;
  size_t of_the_path = 0;
  const Time last = balance.matched() > 0 ? balance.all_matches().back() : INT64_MIN;
  for (const Unmatched& one : balance.missing()) {
    of_flows[one.account] += one.account->trail.matched_after(one.at) ? 0 : 1;
    of_the_path += one.at > last ? 1 : 0;
  }
  std::vector<Packet*> stopped;
  std::ranges::copy_if(ends, std::back_inserter(stopped), [&](const Packet* one) {
    return one->fate != Fate::unknown && (of_flows[&balance.account_of(one->group->flow)] > few_packets ||
                                          (one->sent->at() > last && of_the_path > few_packets));
  });
  return stopped;
}

/// A hub that fails blinds its taps and stops a path at once, so blindness alone excuses nothing here. It takes a
/// sign: that the packet came to the hub, that it left for another site, or that its server's were moved before.
void excuse_stops_at_blind_hubs(Window& window, NodeSet taps, const HubTraces& traces,
                                std::span<Packet* const> stopped) {
  std::optional<boost::unordered_flat_set<uint32_t>> moved_earlier;
  for (Packet* packet : stopped) {
    const Group& group = *packet->group;
    const std::optional<Blindness> blind = traces.hidden_by(group, *packet->sent);
    if (!blind) continue;
    const bool came = traces.came_by(group, *packet->sent) != 0;
    if (!came && traces.show_it_leave_moved(group, *packet->sent, first_of(blind->nodes))) {
      packet->mark_unknown(Reason::packets_rewritten, window.route.stages[window.to]);
      continue;
    }
    if (!came && !moved_earlier) moved_earlier = servers_moved_earlier(window, taps);
    if (came || moved_earlier->contains(end_of(window.route.track->flow(group.flow), packet::Side::destination)))
      packet->mark_unknown(blind->reason, blind->nodes);
  }
}

}  // namespace

void excuse_redirected(Window& window, const std::function<PacketBalance&()>& balance, std::span<Packet> packets) {
  const NodeSet taps = hub_taps_of(window);
  if (taps == 0 || std::ranges::none_of(packets, [&](const Packet& one) { return may_be_disguised(window, one); }))
    return;
  std::vector<Packet*> ends = ends_of_flows(window, balance(), packets);
  Servers servers = singled_out(balance(), ends);
  // Any other server answers a segment, and that shows where it went.
  const auto is_a_segment = [&](const Packet* one) { return balance().account_of(one->group->flow).is_tcp(); };
  // Connections that die with them show that they were dropped, whatever a blind tap may have missed.
  const bool has_dead_connections = std::ranges::any_of(ends, [&](const Packet* one) {
    return is_a_segment(one) && balance().account_of(one->group->flow).trail.missing > 1;
  });
  std::erase_if(ends, is_a_segment);
  if ((servers.empty() && ends.empty()) || !window.require(taps | source_taps_of(window), window.slots)) return;
  const HubTraces traces(window, taps, window.slots);
  const auto may_be_moved = [&](const Packet* one) {
    return !traces.would_list(*one->group, *one->sent) || traces.show_it_moved(*one->group, *one->sent);
  };
  // A few packets, or a path on which nothing crosses, are excused only by a packet that was plainly moved.
  const bool has_a_balancer =
      (balance().matched() == 0 || std::ranges::any_of(ends, may_be_moved)) && shows_a_balancer(window, traces);
  for (Packet* packet : ends) {
    if (!has_a_balancer || !may_be_moved(packet)) continue;
    const bool is_traced = traces.would_list(*packet->group, *packet->sent);
    packet->mark_unknown(is_traced ? Reason::packets_rewritten : Reason::inconclusive, window.route.stages[window.to]);
  }
  if (!has_dead_connections) excuse_stops_at_blind_hubs(window, taps, traces, long_stops(balance(), ends));
  if (servers.empty() || (balance().matched() == 0 && !has_a_balancer)) return;
  const bool has_drops = note_signs(window, balance(), traces, servers);
  std::optional<HubSightings> sightings;
  // A hub that drops a share of all packets takes whole flows only if they are short.
  const auto is_whole = [&](const Server& server, const Packet& packet) {
    return server.vanished == server.packets || balance().account_of(packet.group->flow).trail.missing > few_packets;
  };
  // With no trace either way.
  const auto may_have_moved = [&](const Server& server, const Packet& packet) {
    if (has_drops || !is_whole(server, packet) || balance().matched() == 0 || (taps & window.route.on_the_way) == 0)
      return false;
    if (!sightings) sightings.emplace(window);
    if (window.lacking() != 0) return true;
    const Group* passing = window.route.through->groups().find(packet.group->key);
    return passing != nullptr && !passing->within(passing_stage, window.slots).empty() &&
           sightings->may_have_moved_untraced(*packet.group, *packet.sent);
  };
  for (const auto& [name, server] : servers) {
    for (Packet* packet : server.suspects) {
      if (traces.show_it_moved(*packet->group, *packet->sent)) {
        packet->mark_unknown(Reason::packets_rewritten, window.route.stages[window.to]);
      } else if (!traces.would_list(*packet->group, *packet->sent) &&
                 (server.has_moved || may_have_moved(server, *packet))) {
        packet->mark_unknown(Reason::inconclusive, window.route.stages[window.to]);
      } else if (server.has_moved || (!has_dead_connections && is_whole(server, *packet))) {
        if (const auto blind = traces.hidden_by(*packet->group, *packet->sent))
          packet->mark_unknown(blind->reason, blind->nodes);
      }
    }
  }
}

}  // namespace sojourn::match
