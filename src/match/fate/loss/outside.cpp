#include "match/fate/loss/outside.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "match/fate/loss/ledger.h"
#include "match/fate/sources.h"

namespace sojourn::match {
namespace {

/// Without a word on its own ends, a host is suspected only if this many of its packets are missing.
constexpr size_t long_run = 8;
/// A public server also has quiet clients at the sites. One of them in this many may simply lose its only packet.
constexpr size_t ordinary_loss = 8;
/// So many samples may stand for no more frames than themselves, by chance or because they are one heartbeat.
constexpr uint64_t lucky_samples = 24;

/// Some outside frames at the far stage.
struct Traffic {
  NodeSet nodes = 0;
  /// The most that one batch had. An outage in part of the window must not make the rest look like loss.
  uint64_t peak = 0;

  void add(Node node, uint64_t frames) { *this = {nodes | only(node), std::max(peak, frames)}; }
  Traffic operator+(const Traffic& other) const { return {nodes | other.nodes, peak + other.peak}; }
};

/// What the far probes saw of outside traffic.
class Outside {
 public:
  /// Samples will be counted in `sent_in`.
  Outside(const Window& window, SlotRange seen_in, SlotRange sent_in)
      : slots_(sent_in.end - sent_in.begin), undercounted_(!window.blindness(window.to, sent_in).empty()) {
    for_each_node(window.route.stages[window.to], [&](Node node) {
      for (const Held& held : window.route.taps[node].holdings->batches(
               {std::max(seen_in.begin, window.slots.begin), std::min(seen_in.end, window.slots.end)})) {
        const batch::OutsideTraffic& traffic = held.header->outside;
        for (const auto& end : traffic.ends) named_[end.hash].add(node, end.frames);
        if (!traffic.ends.empty()) all_.add(node, frames_in(traffic));
        if (traffic.unnamed_frames == 0 || traffic.ends.empty()) continue;
        unnamed_.add(node, traffic.unnamed_frames);
        all_known_up_to_ = std::min(all_known_up_to_, traffic.ends.back().hash);
      }
    });
  }

  [[nodiscard]] Traffic all() const { return all_; }
  [[nodiscard]] Traffic named(uint32_t end) const {
    const auto found = named_.find(end);
    return found != named_.end() ? found->second : Traffic();
  }
  /// What shares one of the flow's ends.
  [[nodiscard]] Traffic named(const FlowKey& flow) const {
    return named(end_of(flow, packet::Side::source)) + named(end_of(flow, packet::Side::destination));
  }
  /// Tunnels, and what had too many ends to name.
  [[nodiscard]] Traffic may_hide(const FlowKey& flow) const {
    return named(packet::hidden_end) + (tells_of(end_of(flow, packet::Side::destination)) ? Traffic() : unnamed_);
  }
  [[nodiscard]] bool tells_of(uint32_t end) const { return end <= all_known_up_to_; }

  [[nodiscard]] bool suffices(Traffic traffic, uint64_t samples, unsigned one_in_log2) const {
    return undercounted_ || can_hide(traffic.peak * std::popcount(traffic.nodes) * slots_, samples, one_in_log2);
  }

 private:
  uint64_t slots_;
  bool undercounted_;  // A blind tap's frames cannot be weighed against the packets that are missing.
  boost::unordered_flat_map<uint32_t, Traffic> named_;
  Traffic unnamed_;
  Traffic all_;
  uint32_t all_known_up_to_ = UINT32_MAX;
};

/// The hosts at the source site that the far stage saw packets for, under their own addresses.
boost::unordered_flat_set<Address> addressed_hosts(const Stretch& back, SlotRange slots) {
  boost::unordered_flat_set<Address> hosts;
  for (const Block& block : back.track.blocks(back.from, slots))
    for_each_group(block.groups, [&](const Group& group) { hosts.insert(back.track.flow(group.flow).dst); });
  return hosts;
}

using Servers = boost::unordered_flat_map<uint32_t, Sources::Record>;

/// For each destination end: the packets that matched, and those missing from hosts of which none did.
Servers by_server(const Track& track, const Sources& sources) {
  Servers servers;
  for (const auto& [id, record] : sources.flows()) {
    const FlowKey& flow = track.flow(id);
    const bool host_crosses = sources.of_host(flow.src).matched > 0;
    servers[end_of(flow, packet::Side::destination)].add({record.matched, host_crosses ? 0 : record.missing});
  }
  return servers;
}

/// The smallest ends are a fair sample. If many of the servers in it that nothing reached heard from outside, so may
/// the others have.
bool speaks_for_the_rest(const Outside& outside, const Servers& servers) {
  size_t told_of = 0;
  size_t seen = 0;
  for (const auto& [end, server] : servers) {
    if (server.matched > 0 || server.missing == 0) continue;
    const bool named = outside.named(end).nodes != 0;
    seen += named ? 1 : 0;
    told_of += named || outside.tells_of(end) ? 1 : 0;
  }
  return seen > 1 && seen * ordinary_loss > told_of;
}

/// Whether more hosts lose several packets and deliver none than the other hosts' loss explains.
bool some_hosts_are_cut_off(const Sources& sources) {
  size_t cut_off = 0;
  size_t ordinary = 0;
  for (const auto& [address, host] : sources.hosts()) {
    if (host.matched > 0) ordinary += host.missing;
    if (host.matched == 0 && host.missing > 1) cut_off += host.missing;
  }
  return cut_off > 2 * (ordinary + 1);
}

/// Whether a far probe may have seen outside traffic with one of the packet's ends while it was due.
bool was_due(const Window& window, const Packet& packet) {
  const FlowKey& flow = window.route.track->flow(packet.group->flow);
  const Time sent = packet.sent->at();
  const Outside outside(
      window, {slot_holding(sent - window.slack), slot_holding(sent + window.slack + usual_longest_delay) + 1}, {});
  return (outside.named(flow) + outside.may_hide(flow)).nodes != 0;
}

}  // namespace

uint64_t frames_in(const batch::OutsideTraffic& traffic) {
  uint64_t frames = traffic.unnamed_frames;
  for (const auto& end : traffic.ends) frames += end.frames;
  return frames;
}

bool can_hide(uint64_t frames, uint64_t samples, unsigned one_in_log2) {
  return frames * like_numbers >= std::max(samples, (samples - std::min(samples, lucky_samples)) << one_in_log2);
}

void excuse_gone_outside(const Window& window, const std::function<Ledger&()>& /*ledger*/, std::span<Packet> packets) {
  // A change of route within these slots is a detour, which needs the rest of the window to compare with.
  const SlotRange around{window.witness_slots().begin, std::min(window.own_slots.end + 2, window.slots.end)};
  const Outside outside(window, window.slots, around);
  const Track& track = *window.route.track;
  const auto is_suspect = [&](const Packet& packet) {
    const FlowKey& flow = track.flow(packet.group->flow);
    return packet.fate == Fate::missing && (outside.named(flow) + outside.may_hide(flow)).nodes != 0;
  };
  if (outside.all().nodes == 0 || std::ranges::none_of(packets, is_suspect)) return;

  const Sources sources(forward_stretch(window, window.from, window.to), around);
  const auto addressed = addressed_hosts(reverse_stretch(window, window.from, window.to), around);
  const auto servers = by_server(track, sources);
  const bool widespread = speaks_for_the_rest(outside, servers);
  const bool cut_off = some_hosts_are_cut_off(sources);
  const bool nothing_crossed = sources.all().matched == 0 && addressed.empty();
  size_t all_missing = 0;
  for (const auto& [end, server] : servers) all_missing += server.missing;
  for (Packet& packet : packets) {
    if (!is_suspect(packet)) continue;
    const FlowKey& flow = track.flow(packet.group->flow);
    const Sources::Record host = sources.of_host(flow.src);
    if (host.matched > 0) continue;
    const Sources::Record server = servers.at(end_of(flow, packet::Side::destination));
    const Traffic named = outside.named(flow);
    const Traffic cover = named + outside.may_hide(flow);
    const unsigned rate = packet.sent->one_in_log2;
    if (!outside.suffices(cover, server.missing, rate)) continue;
    const bool is_busy = host.missing >= long_run;
    const bool seen =
        named.nodes != 0 && (is_busy || (server.missing * ordinary_loss > server.matched && was_due(window, packet)));
    const bool is_unaddressed = !addressed.contains(flow.src);
    const bool all_hidden = (widespread || nothing_crossed || (cut_off && is_unaddressed)) &&
                            outside.suffices(outside.all(), all_missing, rate);
    if (!seen && !all_hidden && !(is_busy && is_unaddressed)) continue;
    // Outside traffic does not say where it came from. Only hosts that are cut off point at a NAT on this path.
    packet.give_up(is_busy || cut_off || nothing_crossed ? Reason::packets_rewritten : Reason::inconclusive,
                   cover.nodes);
  }
}

}  // namespace sojourn::match
