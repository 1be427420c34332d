#include "match/fate/loss/answered.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "match/fate/loss/far_names.h"

namespace sojourn::match {
namespace {

/// Slow packets still reach a host's old place after it has moved, and are answered from there.
constexpr size_t stragglers_one_in = 8;
/// A busier path would cost too much to read far back, each time that a quiet host loses a packet.
constexpr size_t most_records_read_again = 2048;

struct Host {
  Trail questions;
  Trail answers;
  std::vector<Unmatched> strangers;  ///< Answers to hosts whose packets to it go missing, in order.
};

boost::unordered_flat_map<Address, Host> answering_hosts(const PacketBalance& forth, const PacketBalance& back) {
  boost::unordered_flat_map<uint64_t, Address> by_tags;  // Of the answers.
  boost::unordered_flat_set<std::pair<Address, Address>> askers;
  for (const Account& account : forth.accounts()) {
    // The two directions of a tunnel do not answer each other.
    if (!account.has_addresses || account.trail.missing == 0 || packet::is_tunnel(account.flow)) continue;
    by_tags.emplace(tags_of(reversed(account.flow)), account.flow.dst);
    askers.emplace(account.flow.src, account.flow.dst);
  }
  boost::unordered_flat_map<const Account*, Time> last_traced;
  for (const Unmatched& one : back.strangers()) {
    if (one.is_traced) last_traced[one.account] = one.at;
  }
  // A witness leaves no trace, and the traces of a window's first strangers lie before it.
  const auto passed_off_the_lane = [&](const Unmatched& one) {
    const auto traced = last_traced.find(one.account);
    return traced != last_traced.end() && (one.is_extra || one.at <= traced->second);
  };
  const bool edits_tcp = shows_tcp_edited(back);
  boost::unordered_flat_map<Address, Host> hosts;
  for (const Unmatched& one : back.strangers()) {
    const Account& answer = *one.account;
    if (one.hidden_by != nullptr || passed_off_the_lane(one) || (edits_tcp && answer.is_tcp())) continue;
    if (answer.has_addresses) {
      if (askers.contains({answer.flow.dst, answer.flow.src})) hosts[answer.flow.src].strangers.push_back(one);
    } else if (const auto host = by_tags.find(answer.name); host != by_tags.end()) {
      hosts[host->second].strangers.push_back(one);
    }
  }
  const auto gather = [&](const PacketBalance& balance, Address FlowKey::*end, Trail Host::*trail) {
    for (const Account& account : balance.accounts()) {
      const auto host = hosts.find(account.flow.*end);
      if (host != hosts.end())
        std::ranges::copy(account.trail.matched, std::back_inserter((host->second.*trail).matched));
    }
    for (auto& [address, host] : hosts) std::ranges::sort((host.*trail).matched);
  };
  gather(forth, &FlowKey::dst, &Host::questions);
  gather(back, &FlowKey::src, &Host::answers);
  // Answers that go round the far stage while it sees the questions say nothing once those stop.
  erase_if(hosts, [](const auto& entry) {
    const Host& host = entry.second;
    const std::vector<Time>& asked = host.questions.matched;
    return !asked.empty() && between(host.strangers, asked.front() + usual_longest_delay, asked.back()).size() >
                                 1 + host.answers.matched.size();
  });
  return hosts;
}

/// Hosts are counted by a hash of their address. So the ESP of a gateway may pass for another host's answers.
bool shares_its_place_with_a_gateway(const Window& window, Stage stage, const Address& host) {
  const Track& back = *window.route.reverse;
  const packet::Place place = packet::place_of(host, packet::host_place);
  const auto is_the_gateways = [&](const Group* group) {
    const FlowKey& flow = back.flow(group->flow);
    return flow.proto == packet::protocol::esp && flow.src != host &&
           packet::place_of(flow.src, packet::host_place) == place;
  };
  return std::ranges::any_of(back.blocks(opposite(stage), window.slots),
                             [&](const Block& block) { return std::ranges::any_of(block.groups, is_the_gateways); });
}

}  // namespace

MovedSources::MovedSources(const PacketBalance& back) {
  struct Subnet {
    Time last_match = INT64_MIN;
    std::vector<Time> missing;  // Since then.
    size_t translated = 0;
  };
  boost::unordered_flat_map<uint64_t, Subnet> subnets;
  // Pings go to routers too, and a tunnel's packets answer nothing.
  const auto may_ask = [](const Account& one) { return one.has_addresses && !one.is_icmp() && !one.is_tunnel; };
  for (const Account& one : back.accounts()) {
    if (!may_ask(one) || one.trail.matched.empty()) continue;
    Time& last_match = subnets[by_destination_subnet(one)].last_match;
    last_match = std::max(last_match, one.trail.matched.back());
  }
  boost::unordered_flat_map<uint32_t, uint64_t> subnet_by_asker;
  for (const Unmatched& one : back.missing()) {
    if (!may_ask(*one.account)) continue;
    Subnet& subnet = subnets[by_destination_subnet(*one.account)];
    if (one.at <= subnet.last_match) continue;
    subnet.missing.push_back(one.at);
    subnet_by_asker.emplace(end_of(one.account->flow, packet::Side::source), by_destination_subnet(*one.account));
  }
  // Packets to a NAT's address go missing as well, but they come out again, translated.
  // So do those that go into a tunnel, whose packets do not say which subnet they are for.
  size_t tunnelled = 0;
  for (const Unmatched& one : back.strangers()) {
    tunnelled += one.account->is_tunnel && one.hidden_by == nullptr ? 1 : 0;
    const auto subnet = subnet_by_asker.find(end_of(one.account->flow, packet::Side::source));
    if (subnet != subnet_by_asker.end() && one.hidden_by == nullptr) ++subnets.at(subnet->second).translated;
  }
  for (const auto& [key, subnet] : subnets) {
    // In an outage nothing comes out.
    const auto overtaken =
        static_cast<size_t>(std::ranges::lower_bound(subnet.missing, back.last_match()) - subnet.missing.begin());
    if (overtaken > like_numbers * (subnet.translated + tunnelled) + 1) since_.emplace(key, subnet.last_match);
  }
  for (const Account& one : back.accounts()) {
    const auto since = may_ask(one) ? since_.find(by_destination_subnet(one)) : since_.end();
    if (since != since_.end()) since_.emplace(tags_of(reversed(one.flow)), Time{since->second});
  }
}

bool MovedSources::sent(const Unmatched& stranger) const {
  const Account& answer = *stranger.account;
  const auto since = since_.find(answer.has_addresses ? by_source_subnet(answer) : answer.name);
  return since != since_.end() && stranger.at > since->second && !answer.is_tunnel;
}

void excuse_answered(const Window& window, PacketBalance& forth, const PacketBalance& back, std::span<Packet> packets) {
  const auto hosts = answering_hosts(forth, back);
  const Time trip = usual_longest_delay + window.slack;
  for (Packet& packet : packets) {
    const auto found = hosts.find(window.route.track->flow(packet.group->flow).dst);
    if (packet.fate != Fate::missing || found == hosts.end()) continue;
    const Host& host = found->second;
    const Time sent = packet.sent->at();
    // Answers still match while the first questions to go astray are on their way.
    const auto come_from_elsewhere = [&](Time from, Time to) {
      return host.answers.matched_within(from, to) * stragglers_one_in <= host.strangers.size();
    };
    const Time last = host.strangers.back().at;
    const Time first = host.strangers.front().at;
    const bool has_left = !host.questions.matched_after(std::min(sent + copy_spacing, last)) &&
                          come_from_elsewhere(std::min(sent + trip, last), INT64_MAX);
    const bool has_not_come = !host.questions.matched_before(std::max(sent, first - 2 * trip)) &&
                              come_from_elsewhere(INT64_MIN, std::max(sent, first - trip));
    // A lone stranger that came first may be a slow question, and this packet the answer to it.
    const bool may_be_a_question = host.strangers.size() == 1 && last <= sent;
    // A tap that leaks sees other answers of the host among those that it misses.
    const bool may_be_missed = !come_from_elsewhere(first + trip, last - 2 * trip);
    const Reason reason = may_be_a_question || may_be_missed ? Reason::inconclusive : Reason::address_moved;
    if (has_left || has_not_come) packet.mark_unknown(reason, window.route.stages[window.to]);
  }
}

void excuse_polls(Window& window, const std::function<PacketBalance&()>& forth, std::span<Packet> packets) {
  const Track& back = *window.route.reverse;
  const auto is_poll = [&](const Packet& packet) {
    return packet.fate == Fate::missing &&
           packet::may_be_a_routers(window.route.track->flow(packet.group->flow).dst_port);
  };
  if (std::ranges::none_of(packets, is_poll) || !Volumes::are_reported(back, opposite(window.to), window.slots)) return;
  const Volumes left = far_volumes(window, back, window.slots, false);
  // An answer that is lost on its way back has still passed the stages in between.
  for (Stage stage = window.from; stage < window.to && left.all().peak() > 0 && window.require(stage); ++stage) {
    const Volumes heard(back, opposite(stage), window.slots, false);
    for (Packet& packet : packets) {
      if (!is_poll(packet)) continue;
      const Address& polled = window.route.track->flow(packet.group->flow).dst;
      const packet::Place host = packet::place_of(polled, packet::host_place);
      if (left[host].peak() == 0 &&
          heard[host].sum({slot_holding(packet.sent->at() - window.slack) - 1, window.slots.end}) > 0 &&
          forth().account_of(packet.group->flow).trail.matched.empty()) {
        const bool is_unsure = shares_its_place_with_a_gateway(window, stage, polled);
        packet.mark_unknown(is_unsure ? Reason::inconclusive : Reason::address_moved, window.route.stages[window.to]);
      }
    }
  }
}

void excuse_ended_tunnels(Window& window, const std::function<PacketBalance&()>& forth, std::span<Packet> packets) {
  const Route& route = window.route;
  const auto is_suspect = [&](const Packet& packet) {
    return packet.fate == Fate::missing && packet::is_tunnel(route.track->flow(packet.group->flow));
  };
  if (window.to != destination_edges || std::ranges::none_of(packets, is_suspect) || !window.require(window.to - 1))
    return;
  const auto tunnels_at = [&](const Track& track, Stage stage) {
    boost::unordered_flat_set<std::pair<Address, Address>> ends;
    for (const Block& block : track.blocks(stage, window.slots)) {
      for_each_group(block.groups, [&](const Group& group) {
        const FlowKey& flow = track.flow(group.flow);
        if (packet::is_tunnel(flow)) ends.emplace(flow.src, flow.dst);
      });
    }
    return ends;
  };
  std::optional<std::unique_ptr<PacketBalance>> earlier;
  const auto crossed_earlier = [&](FlowId flow) {
    if (!earlier) earlier = forth().far_back();
    return *earlier && !(*earlier)->account_of(flow).trail.matched.empty();
  };
  const auto leaving = tunnels_at(*route.reverse, opposite(window.to));
  const auto coming_back = tunnels_at(*route.reverse, opposite(window.from));
  for (Packet& packet : packets) {
    if (!is_suspect(packet)) continue;
    const Account& tunnel = forth().account_of(packet.group->flow);
    const std::pair back(tunnel.flow.dst, tunnel.flow.src);
    // Ordinary loss takes the odd packet of a quiet tunnel.
    const bool has_arrived =
        tunnel.trail.missing >= more_than_strays && !packet.group->within(window.to - 1, window.slots).empty();
    if (!tunnel.trail.matched.empty() || leaving.contains(back)) continue;
    if (coming_back.contains(back) || (has_arrived && !crossed_earlier(packet.group->flow)))
      packet.mark_unknown(Reason::inconclusive, route.stages[window.to]);
  }
}

void excuse_answered_earlier(Window& window, const std::function<PacketBalance&()>& forth,
                             const std::function<PacketBalance&()>& back, std::span<Packet> packets) {
  if (window.route.network->one_in == 1) return;
  const Track& track = *window.route.track;
  const size_t arrived = records_in(track.blocks(window.to, window.slots));
  if (arrived == 0 || arrived > most_records_read_again) return;
  boost::unordered_flat_set<Address> unreached;
  for (const Packet& packet : packets) {
    if (packet.fate == Fate::missing) unreached.insert(track.flow(packet.group->flow).dst);
  }
  std::vector<uint8_t> has_arrived(track.groups().flows().size());
  for (const Block& block : track.blocks(window.to, window.slots)) {
    if (unreached.empty()) return;
    for_each_group(block.groups, [&](const Group& group) {
      if (std::exchange(has_arrived[group.flow], 1) == 0) unreached.erase(track.flow(group.flow).dst);
    });
  }
  if (unreached.empty() || forth().lists_all()) return;
  // Reading far back fetches input from disk, which one lost packet must not ask for.
  if (!window.require_deep(track, window.from) || !window.require_deep(track, window.to)) return;
  boost::unordered_flat_map<Address, size_t> missing;
  for (const Block& block :
       track.blocks(window.from, {window.deep_slots().begin, window.own_slots.end + slots_per_second})) {
    const bool others_arrive = !track.blocks(window.to, {block.slot, block.slot + 1}).empty();
    for_each_group(block.groups, [&](const Group& group) {
      if (!group.within(window.to, window.deep_slots()).empty()) unreached.erase(track.flow(group.flow).dst);
      missing[track.flow(group.flow).dst] += others_arrive ? 1 : 0;
    });
  }
  if (std::ranges::none_of(unreached, [&](const Address& host) { return missing[host] > 1; })) return;
  const std::unique_ptr<PacketBalance> answers = back().far_back();
  if (!answers || answers->strangers().empty()) return;
  if (const std::unique_ptr<PacketBalance> questions = forth().far_back())
    excuse_answered(window, *questions, *answers, packets);
}

}  // namespace sojourn::match
