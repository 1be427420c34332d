#include "match/fate/loss/unproven.h"

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>

#include "match/fate/loss/quiet_hosts.h"
#include "match/fate/loss/suspects.h"
#include "match/fate/spells.h"

namespace sojourn::match {
namespace {

/// A rewrite leaves this many packets missing and no stranger under once in 100,000 times.
constexpr size_t enough_for_a_stranger = 16;
/// Among so many, a middlebox on one packet in a hundred leaves no stranger under once in 20,000 times.
constexpr size_t ample_arrivals = 1024;

/// Of the slots in which a packet was due: how many there are, and in how many the far stage lists only some packets.
std::pair<Slot, Slot> unlisted_slots(const Window& window, Time sent) {
  const Slot first = slot_holding(sent - window.slack - in_micros(packet::lane_frame_gap));
  const Slot last = slot_holding(sent + window.slack + usual_longest_delay);
  const SlotRange due{std::max(first, window.slots.begin), std::min(last + 1, window.slots.end)};
  Slot unlisted = 0;
  for (Slot slot = due.begin; slot < due.end; ++slot) {
    const auto lists_some = [](const Block& block) { return block.evidence.witness_zero_bits != 0; };
    unlisted += std::ranges::any_of(window.route.track->blocks(window.to, {slot, slot + 1}), lists_some) ? 1 : 0;
  }
  return {due.end - due.begin, unlisted};
}

/// Some devices rewrite TCP alone, but none spares it. So only TCP speaks for TCP, and any packet for the rest.
void excuse_kind(Window& window, bool only_tcp, const std::function<Ledger&()>& ledger, std::span<Packet> packets) {
  const Track& track = *window.route.track;
  const auto speaks = [&](const FlowKey& flow) { return !only_tcp || flow.proto == tcp; };
  const auto has_a_match = [&](SlotRange slots) {
    return std::ranges::any_of(track.blocks(window.to, slots), [&](const Block& block) {
      return std::ranges::any_of(block.groups, [&](const Group* group) {
        return !group->within(window.from, slots).empty() && speaks(track.flow(group->flow));
      });
    });
  };
  const auto is_suspect = [&](const Packet& packet) {
    return packet.fate == Fate::missing && (track.flow(packet.group->flow).proto == tcp) == only_tcp &&
           unlisted_slots(window, packet.sent->at()).second > 0;
  };
  if (has_a_match(window.slots) || std::ranges::none_of(packets, is_suspect)) return;
  const auto crossed = [&](const Account& account) { return speaks(account.flow) && !account.trail.matched.empty(); };
  // At the edge of an outage, most missing packets really are lost.
  const Spells blind(window.blindness(window.to, window.slots));
  const auto could_show = [&](const Loose& packet) {
    const auto [due, unlisted] = unlisted_slots(window, packet.at);
    return speaks(packet.account->flow) && unlisted == due &&
           blind.find(packet.at, packet.at + usual_longest_delay) == nullptr;
  };
  if (std::ranges::any_of(ledger().accounts(), crossed) ||
      std::cmp_greater_equal(std::ranges::count_if(ledger().missing(), could_show), enough_for_a_stranger) ||
      !window.require_deep(track, window.from) || !window.require_deep(track, window.to) ||
      has_a_match(window.deep_slots()))
    return;
  for (Packet& packet : packets) {
    if (is_suspect(packet)) packet.give_up(Reason::inconclusive, window.route.stages[window.to]);
  }
}

/// The far stage's slices of the slots in which a packet was due. An outage leaves none.
std::span<const Block> when_due(const Window& window, const Packet& packet) {
  const Time sent = packet.sent->at();
  const SlotRange due{slot_holding(sent - window.slack), slot_holding(sent + window.slack + usual_longest_delay) + 1};
  return window.route.track->blocks(window.to,
                                    {std::max(due.begin, window.slots.begin), std::min(due.end, window.slots.end)});
}

/// Whether a packet is missing while others arrive, in a flow of which nothing matches.
bool is_alone(const Window& window, Ledger& ledger, const Packet& packet) {
  return packet.fate == Fate::missing && !when_due(window, packet).empty() &&
         ledger.account_of(packet.group->flow).trail.matched.empty();
}

/// Whether the strangers show a middlebox that takes any packet, and one that takes TCP.
std::pair<bool, bool> middleboxes_in(const Ledger& ledger) {
  const Trails servers(ledger, by_server);
  bool takes_any = false;
  bool takes_tcp = false;
  for (const Loose& stranger : ledger.strangers()) {
    const Account& flow = *stranger.account;
    if (stranger.hidden_by != nullptr || stranger.may_be_late || !servers.of(flow).matched.empty()) continue;
    takes_any |= flow.is_tunnel || (flow.trail.missing == 0 && servers.of(flow).missing > 0 && !flow.is_icmp());
    takes_tcp |= flow.is_tcp() && flow.trail.missing > 0;
  }
  return {takes_any, takes_any || takes_tcp};
}

/// Whether the strangers from senders that never match are about as many as the missing packets of such senders.
bool stand_for_unmatched_hosts(const Ledger& ledger, const Trails& hosts) {
  const auto is_unmatched = [&](const Loose& one) { return hosts.of(*one.account).matched.empty(); };
  boost::container::flat_set<uint64_t> services;
  size_t missing = 0;
  for (const Loose& one : ledger.missing()) {
    if (!is_unmatched(one)) continue;
    ++missing;
    services.insert(by_destination_port(*one.account));
  }
  const size_t strangers = std::ranges::count_if(ledger.strangers(), [&](const Loose& one) {
    return one.hidden_by == nullptr && !one.may_be_late && is_unmatched(one) && one.account->flow.dst_port != 0 &&
           services.contains(by_destination_port(*one.account));
  });
  return strangers > 0 && missing <= like_numbers * strangers + long_run && strangers <= like_numbers * missing;
}

/// Whether the flow of a missing packet has another that is missing, and none that matches.
bool a_flow_keeps_losing(Ledger& ledger, std::span<const Packet> packets) {
  return std::ranges::any_of(packets, [&](const Packet& packet) {
    const Trail& flow = packet.fate == Fate::missing ? ledger.account_of(packet.group->flow).trail : Trail::none();
    return flow.matched.empty() && flow.missing > 1;
  });
}

/// In the usual deep slots, but for those that may have left before them.
bool has_earlier_strangers(Window& window) {
  const Track& track = *window.route.track;
  if (!window.require_deep(track, window.from) || !window.require_deep(track, window.to)) return false;
  const SlotRange deep = window.deep_slots();
  const Stretch stretch{track, window.from,  window.to,
                        deep,  window.slack, Shedding(track, {window.from, window.to}, deep)};
  return Ledger::may_have_strangers(window, stretch, {deep.begin + slots_per_second, deep.end}, window.slack);
}

/// A window may have too little traffic to show a middlebox on a few of its flows.
void excuse_by_earlier_strangers(Window& window, const std::function<Ledger&()>& ledger, std::span<Packet> packets) {
  if (ledger().lists_all() ||
      std::ranges::none_of(packets, [&](auto& packet) { return is_alone(window, ledger(), packet); }))
    return;
  const Track& track = *window.route.track;
  const size_t arrived = records_in(track.blocks(window.to, window.slots));
  const bool is_cut_short =
      records_in(track.blocks(window.from, window.slots)) >= arrived + arrived / like_numbers + long_run ||
      !window.blindness(window.from, window.slots).empty() || !window.blindness(window.to, window.slots).empty();
  if (!is_cut_short && !a_flow_keeps_losing(ledger(), packets) &&
      !QuietHosts(window, &FlowKey::src).are_singled_out() && !has_earlier_strangers(window))
    return;
  const std::unique_ptr<Ledger> far_back = ledger().far_back();
  if (!far_back || far_back->strangers().empty()) return;
  Ledger& deep = *far_back;
  const Trails hosts(deep, by_host);
  // The window's own strangers have been weighed.
  const auto [takes_any, takes_tcp] = middleboxes_in(ledger()).second ? std::pair(false, false) : middleboxes_in(deep);
  const bool takes_hosts = stand_for_unmatched_hosts(deep, hosts);
  for (Packet& packet : packets) {
    if (!is_alone(window, deep, packet)) continue;
    const Account& flow = deep.account_of(packet.group->flow);
    if ((flow.is_tcp() ? takes_tcp : takes_any) || (takes_hosts && hosts.of(flow).matched.empty()))
      packet.give_up(Reason::inconclusive, window.route.stages[window.to]);
  }
}

/// The senders of ESP or of echo replies in some blocks, and with `subnets` all source subnets too.
boost::container::flat_set<packet::Place> senders_in(std::span<const Block> blocks, bool subnets) {
  boost::container::flat_set<packet::Place> senders;
  for (const Block& block : blocks) {
    for (const batch::PlaceCount count : block.evidence.places.counts()) {
      if (count.place >= (subnets ? 1 : 2) * packet::places_of_a_kind) senders.insert(count.place);
    }
  }
  return senders;
}

/// Whether the far stage counted ESP in these slices from a host that the near stage never did.
bool meets_a_tunnel(const Window& window, std::span<const Block> far) {
  const auto near = window.route.track->blocks(window.from, window.slots);
  if (senders_in(far, false).empty() ||
      std::ranges::any_of(near, [](auto& block) { return block.evidence.places.empty() && !block.groups.empty(); }))
    return false;
  std::vector<packet::Place> joined;
  std::ranges::set_difference(senders_in(far, true), senders_in(near, true), std::back_inserter(joined));
  // An echo reply counts under its subnet as well.
  return !joined.empty() && joined.front() >= 2 * packet::places_of_a_kind;
}

/// Sampling may pass over all the packets of a tunnel that takes a few flows, but they are counted.
void excuse_by_counted_tunnel(const Window& window, const std::function<Ledger&()>& ledger, std::span<Packet> packets) {
  const auto is_tunnel = [](const Loose& one) { return one.account->is_tunnel; };
  boost::container::flat_map<std::pair<const Block*, size_t>, bool> meets;  // By the slices that were due.
  for (Packet& packet : packets) {
    if (packet.fate != Fate::missing) continue;
    const auto far = when_due(window, packet);
    const auto [known, is_new] = meets.try_emplace({far.data(), far.size()});
    if (is_new)
      known->second =
          meets_a_tunnel(window, far) && !ledger().lists_all() && std::ranges::none_of(ledger().strangers(), is_tunnel);
    if (known->second && is_alone(window, ledger(), packet))
      packet.give_up(Reason::inconclusive, window.route.stages[window.to]);
  }
}

}  // namespace

void excuse_unproven(Window& window, const std::function<Ledger&()>& ledger, std::span<Packet> packets) {
  if (window.route.network->one_in == 1) return;
  for (const bool only_tcp : {true, false}) excuse_kind(window, only_tcp, ledger, packets);
  if (records_in(window.route.track->blocks(window.to, window.slots)) > ample_arrivals ||
      std::ranges::count(packets, Fate::missing, &Packet::fate) == 0)
    return;
  excuse_by_counted_tunnel(window, ledger, packets);
  excuse_by_earlier_strangers(window, ledger, packets);
}

}  // namespace sojourn::match
