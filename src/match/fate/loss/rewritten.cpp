#include "match/fate/loss/rewritten.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "match/fate/loss/outside.h"
#include "match/fate/loss/partners.h"
#include "match/fate/loss/proxied.h"
#include "match/fate/loss/redirected.h"
#include "match/fate/loss/renamed_at_hubs.h"
#include "match/fate/loss/suspects.h"
#include "match/fate/loss/translated_errors.h"
#include "match/fate/loss/unknown_names.h"
#include "match/input/affinity.h"
#include "match/ways/chains.h"

namespace sojourn::match {
namespace {

/// False if a balance would show no rewriting. On a busy lane it costs far less, since it reads no plain record.
bool may_show_rewriting(const Window& window, const StageTraces& traces) {
  const Track& track = *window.route.track;
  if (track.has_aliases() || records_in(track.blocks(window.to, window.slots)) <= most_quiet_records) return true;
  std::array<boost::unordered_flat_set<uint32_t>, 2> cores;  // Of the packets that only left, and that only came.
  bool is_found = false;
  track.groups().find_irregular(window.slots, any_scatter, [&](const Group& group) {
    const auto near = group.within(window.from, window.slots);
    const auto far = group.within(window.to, window.slots);
    if (near.empty() == far.empty()) return false;
    const uint32_t core = packet::core_of(track.groups().digest_of(group, near.empty() ? far[0] : near[0]));
    cores[near.empty() ? 1 : 0].insert(core);
    return is_found = cores[near.empty() ? 0 : 1].contains(core) ||
                      (far.empty() && traces.find(track, group, near[0], window.slots).is_sure);
  });
  return is_found;
}

/// Whether frames came from outside to an end of its flow when it was due.
bool may_have_come_from_outside(const Window& window, const Packet& packet) {
  const Time sent = packet.sent->at();
  const SlotRange due{slot_holding(sent - window.slack), slot_holding(sent + usual_longest_delay + window.slack) + 1};
  const Heard heard = heard_from_outside(window, window.to, window.route.track->flow(packet.group->flow), due);
  return heard.frames > 0 || (heard.bits > 0 && !packet.sent->watch_only);
}

/// False if may_have_passed_untraced() would be. `is_rewriting` keeps an answer for the window's next packet.
bool needs_the_balance(const Window& window, const StageTraces& traces, const Packet& packet,
                       std::optional<bool>& is_rewriting) {
  if (!is_rewriting) is_rewriting = !traces.were_kept() || may_show_rewriting(window, traces);
  return *is_rewriting ||
         (!traces.would_list(*packet.group, *packet.sent) && may_have_come_from_outside(window, packet));
}

/// For a packet that would have left no trace: only a watch kept it, traces were shed, or the far probe kept none.
bool may_have_passed_untraced(const Window& window, const StageTraces& traces, PacketBalance& balance,
                              const Packet& packet) {
  if (traces.would_list(*packet.group, *packet.sent) && nothing_came_when_due(window, balance, packet)) return false;
  const Account& account = balance.account_of(packet.group->flow);
  const Time sent = packet.sent->at();
  if (account.is_rewritten || (account.trail.matched.empty() && (balance.shows_rewriting() || !traces.were_kept())))
    return true;
  // One that is only beyond the even sample could have hidden in another flow of the lane, but not off it.
  if (traces.would_list(*packet.group, *packet.sent)) return false;
  const auto [before, after] = account.trail.matches_around(sent);
  const Time near = traces.were_kept() ? window.loss_wait : slot_time;
  if (before && after && *after - *before < near) return false;
  return may_have_come_from_outside(window, packet);
}

/// Whether a group's packet has traces only because another carrier took the same data, off the lanes all the way.
bool is_a_second_feed(const Window& window, const StageTraces& near_traces, const Packet& packet, SlotRange slots) {
  const Route& route = window.route;
  if (!is_multicast(route, packet.group->flow)) return false;
  const NodeSet rival = near_traces.find(*route.track, *packet.group, *packet.sent, slots).node;
  if (rival == 0) return false;
  NodeSet own = 0;
  for_each_node(route.stages[window.to], [&](Node far) {
    own |= affinity(route, first_of(rival), far) > 0 && affinity(route, packet.sent->node, far) < 0 ? 0 : only(far);
  });
  return StageTraces(route, own, window.slots).find(*route.track, *packet.group, *packet.sent, window.slots).node == 0;
}

/// A batch that is being steered takes some of its neighbours' frames.
SlotRange slots_due(const Window& window, DelayRange wait, Time sent) {
  return {std::max(slot_holding(sent + wait.least) - 1, window.slots.begin), slot_holding(sent + wait.most) + 2};
}

/// A packet that the far stage may have thinned under another name is lost only if its flow's name there is known:
/// it crossed both before and after.
void excuse_thinned_elsewhere(const Window& window, const Shedding& far_rates, SlotRange due,
                              const std::function<PacketBalance&()>& balance, std::span<Packet> packets) {
  std::optional<uint8_t> bits;
  for (Packet& packet : packets) {
    if (!may_be_disguised(window, packet) || far_rates.is_even(*packet.group, *packet.sent)) continue;
    if (!bits) bits = shed_bits_of_unknown_names(window, due);
    if (far_rates.zeros_of(*packet.group, *packet.sent) >= *bits) continue;
    const auto [before, after] = balance().account_of(packet.group->flow).trail.matches_around(packet.sent->at());
    if ((!before || !after) && !nothing_came_when_due(window, balance(), packet))
      packet.mark_unknown(Reason::inconclusive, window.route.stages[window.to]);
  }
}

using GroupsByFlow = boost::unordered_flat_map<FlowId, std::vector<const Group*>>;

GroupsByFlow missing_by_flow(const Window& window, std::span<const Packet> packets) {
  GroupsByFlow missing;
  for (const Packet& packet : packets) {
    if (may_be_disguised(window, packet)) missing[packet.group->flow].push_back(packet.group);
  }
  return missing;
}

/// The packets of each flow that arrived unchanged, and have no twin.
GroupsByFlow controls_of(const Window& window, DelayRange wait) {
  GroupsByFlow controls;
  for (const Block& block : window.route.track->blocks(window.from, window.witness_slots())) {
    for_each_group(block.groups, [&](const Group& group) {
      const auto near = group.within(window.from, window.slots);
      const auto far = group.within(window.to, window.slots);
      // What came before the packet left is the arrival of a twin that left before the window.
      if (far.empty() || near.size() != 1 || far[0].at() < near[0].at() + wait.least) return;
      controls[group.flow].push_back(&group);
    });
  }
  return controls;
}

/// If two of a flow's delivered packets have traces too, somebody else sends the same data, as test streams do.
class Lookalikes {
 public:
  Lookalikes(const Window& window, DelayRange wait, const StageTraces& traces, std::span<const Packet> packets)
      : window_(window), wait_(wait), traces_(traces), packets_(packets) {}

  /// A heartbeat that is moved is like those that were not in all but its IP ID. So a whole trace needs whole controls.
  bool has(FlowId flow, bool is_whole) {
    if (!controls_) controls_ = controls_of(window_, wait_);
    const auto [known, is_new] = known_.try_emplace({flow, is_whole});
    if (!is_new) return known->second;
    const auto is_traced = [&](const Group* group) {
      const Sighting& sent = group->within(window_.from, window_.slots).front();
      const auto found = traces_.find(*window_.route.track, *group, sent, slots_due(window_, wait_, sent.at()));
      return is_whole ? found.is_whole : found.is_sure;
    };
    const std::vector<const Group*>& controls = (*controls_)[flow];
    const size_t alike = std::ranges::count_if(controls, is_traced);
    if (alike < 2) return false;
    // Far more of its missing packets have traces if it has taken a NAT too.
    if (missing_.empty()) missing_ = missing_by_flow(window_, packets_);
    const size_t traced = std::ranges::count_if(missing_[flow], is_traced);
    const double expected = static_cast<double>(alike * missing_[flow].size()) / static_cast<double>(controls.size());
    return known->second = traced < more_than_strays || !is_beyond_chance(traced, 2 * expected, 1e-6);
  }

 private:
  const Window& window_;
  DelayRange wait_;
  const StageTraces& traces_;
  std::span<const Packet> packets_;
  std::optional<GroupsByFlow> controls_;
  GroupsByFlow missing_;
  boost::unordered_flat_map<std::pair<FlowId, bool>, bool> known_;
};

/// The strangers that have the core of a packet which may be disguised.
std::vector<Stranger> strangers_like(const Window& window, const Strangers& strangers,
                                     std::span<const Packet> packets) {
  const Track& track = *window.route.track;
  const auto core_of = [&](const Group* group, const Sighting* sighting) {
    return packet::core_of(track.groups().digest_of(*group, *sighting));
  };
  boost::unordered_flat_set<uint32_t> cores(packets.size());
  for (const Packet& packet : packets) {
    if (may_be_disguised(window, packet)) cores.insert(core_of(packet.group, packet.sent));
  }
  return strangers.unsent([&](const Stranger& one) { return cores.contains(core_of(one.group, one.sighting)); });
}

/// The first piece of a datagram that the near tap saw merged has its core.
bool may_split_datagrams(const Window& window) {
  const Track& track = *window.route.track;
  return std::ranges::any_of(track.blocks(window.from, window.slots), &Block::has_large_datagram) &&
         std::ranges::none_of(track.blocks(window.to, window.slots), &Block::has_large_datagram);
}

/// Where other packets are being rewritten, a trace that may be somebody else's may as well be the packet's own.
void excuse_beside_rewriting(const Window& window, std::span<Packet* const> traced, std::span<const Packet> packets) {
  if (traced.empty() || std::ranges::count(packets, Reason::packets_rewritten, &Packet::reason) == 0) return;
  for (Packet* packet : traced) packet->mark_unknown(Reason::inconclusive, window.route.stages[window.to]);
}

}  // namespace

void excuse_rewritten(Window& window, DelayRange wait, const std::function<PacketBalance&()>& balance,
                      std::span<Packet> packets) {
  const Track& track = *window.route.track;
  const NodeSet far = window.route.stages[window.to];
  const SlotRange seen_in{slots_due(window, wait, time_of(window.own_slots.begin)).begin, window.slots.end};
  const Stretch forth = forward_stretch(window, window.from, window.to);
  const Strangers strangers(window, forth, seen_in, -wait.least);
  StrangersByCore partners(track, strangers_like(window, strangers, packets));
  // Under other addresses a packet is in another flow, which may have been thinned more than its own.
  const Shedding far_rates(track, {window.to}, window.slots);
  const StageTraces traces(window, far, window.slots);
  const StageTraces near_traces(window.route, window.from != source_edges ? window.route.stages[window.from] : 0,
                                seen_in);
  const bool splits_datagrams = may_split_datagrams(window);
  Lookalikes lookalikes(window, wait, traces, packets);
  std::optional<bool> is_rewriting;
  std::vector<Packet*> with_lookalikes;
  for (Packet& packet : packets) {
    if (!may_be_disguised(window, packet)) continue;
    const Time sent = packet.sent->at();
    const auto* partner = partners.find(*packet.group, *packet.sent);
    const bool is_in_time =
        partner != nullptr &&
        (packet.stands_in || (partner->last >= sent + wait.least && partner->first <= sent + wait.most));
    const bool is_tcp = track.flow(packet.group->flow).proto == tcp;
    const auto [seen, is_sure, is_whole] =
        is_in_time
            ? StageTraces::Found{only(partner->node), is_tcp || partners.is_sure(*partner, *packet.group, *packet.sent)}
            : traces.find(track, *packet.group, *packet.sent,
                          packet.stands_in ? seen_in : slots_due(window, wait, sent));
    if (seen != 0 && !is_in_time && lookalikes.has(packet.group->flow, is_whole)) {
      with_lookalikes.push_back(&packet);
      continue;
    }
    if (seen != 0 && !is_in_time && is_a_second_feed(window, near_traces, packet, seen_in)) continue;
    const auto is_twin = [&](const Sighting& one) { return same_bytes(one, *packet.sent); };
    if (seen != 0 && splits_datagrams && track.flow(packet.group->flow).proto == udp) {
      packet.mark_unknown(Reason::offload, only(packet.sent->node));
    } else if (is_sure) {
      // The partner may be that of a twin which crossed unchanged, or of any like packet that was off the lane already.
      const bool has_twins = std::ranges::any_of(packet.group->within(window.to, window.slots), is_twin);
      const bool has_rival = !is_in_time && near_traces.find(track, *packet.group, *packet.sent, seen_in).is_sure;
      const Reason reason = has_rival ? Reason::inconclusive : Reason::packets_rewritten;
      packet.mark_unknown(has_twins ? Reason::identical_packets : reason, seen);
    } else if (const NodeSet unsure =
                   seen | traces.find_edited_syn(window, *packet.group, *packet.sent, slots_due(window, wait, sent));
               unsure != 0) {
      packet.mark_unknown(Reason::inconclusive, unsure);
    } else if ((!traces.would_list(*packet.group, *packet.sent) || !far_rates.is_even(*packet.group, *packet.sent)) &&
               needs_the_balance(window, traces, packet, is_rewriting) &&
               may_have_passed_untraced(window, traces, balance(), packet)) {
      packet.mark_unknown(Reason::inconclusive, far);
    }
  }
  excuse_beside_rewriting(window, with_lookalikes, packets);
  excuse_thinned_elsewhere(window, far_rates, seen_in, balance, packets);
  excuse_untraced_at_hubs(window, traces, balance, packets);
  excuse_redirected(window, balance, packets);
  excuse_translated_errors(window, balance, packets);
  // A pair from any part of the window gives its flow a match in the balance, so any must be able to show new IDs.
  excuse_proxied(window, traces, Strangers(window, forth, window.slots, -wait.least), packets);
}

}  // namespace sojourn::match
