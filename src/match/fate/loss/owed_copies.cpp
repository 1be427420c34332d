#include "match/fate/loss/owed_copies.h"

#include "match/fate/loss/packet_balance.h"
#include "match/fate/loss/renamed_senders.h"

namespace sojourn::match {
namespace {

/// The group at hand has only the copies that were taken for this receiver's, on one carrier.
const Group& whole_of(const Route& route, const Group& group) {
  const Group* whole = route.track->groups().find(group.key);
  return whole != nullptr ? *whole : group;
}

}  // namespace

Claims::Sender Claims::sender_of(FlowId flow) const {
  const FlowKey& key = route_.track->flow(flow);
  return {key.dst, key.src};
}

const Claims::Claim& Claims::claim_at(Node tap, FlowId flow) {
  const auto [known, is_new] = claims_.try_emplace({sender_of(flow), tap});
  Claim& claim = known->second;
  if (!is_new) return claim;
  window_.require(only(tap), window_.slots);
  const FlowKey key = route_.track->flow(flow);
  const config::SiteId source = route_.taps[first_of(route_.departures())].probe->site;
  const std::optional<Signs> of_the_sender = signs_of_senders_channel(window_, key, tap);
  claim.of_any_sender = signs_of_channel(window_, key.dst, 0, tap);
  claim.is_vague = !of_the_sender;
  claim.own = of_the_sender && key.src != Address() ? *of_the_sender : signs_of_channel(window_, key.dst, source, tap);
  // Below level 2, a tap lists only whole groups.
  if (claim.is_vague && claim.own.last_wanted() == 0) claim.own = signs_of_group(window_, key.dst, only(tap));
  const SlotRange before{window_.slots.begin, window_.own_slots.begin};
  claim.may_be_unlisted =
      !route_.taps[tap].holdings->batches(before).empty() && !lists_every_channel(window_, tap, before);
  return claim;
}

Claims::Deliveries Claims::deliveries_of(FlowId flow) {
  if (deliveries_) return (*deliveries_)[sender_of(flow)];
  deliveries_.emplace();
  for (const Block& block : route_.track->blocks(window_.from, window_.slots)) {
    for (const Group* group : block.groups) {
      if (!is_multicast(route_, group->flow)) continue;
      Deliveries& known = (*deliveries_)[sender_of(group->flow)];
      const auto sent = group->within(window_.from, window_.slots);
      known.first_sent = std::min(known.first_sent, sent.front().at());
      for (const Sighting& arrival : group->within(window_.to, window_.slots)) {
        known.first_delivered = std::min(known.first_delivered, sent.front().at());
        known.entries |= only(arrival.node);
        known.sole_exits |= sent.size() == 1 ? only(block.node) : 0;
      }
    }
  }
  return (*deliveries_)[sender_of(flow)];
}

/// A sender whose packets arrive from its first slot on was wanted before it began.
bool Claims::was_arriving(FlowId flow, Time sent) {
  const Deliveries deliveries = deliveries_of(flow);
  return deliveries.first_delivered != INT64_MAX &&
         (deliveries.first_delivered <= sent || deliveries.first_delivered - deliveries.first_sent < slot_time);
}

bool Claims::is_wanted_at(NodeSet taps, FlowId flow, Time sent) {
  // A router may take a group that no host behind it wants.
  const NodeSet witnesses = window_.to == destination_edges ? route_.stages[destination_edges] : taps;
  bool is_wanted = false;
  for_each_node(taps, [&](Node tap) {
    const Claim& claim = claim_at(tap, flow);
    is_wanted |= claim.may_be_unlisted || claim.of_any_sender.had_joined(sent, window_.slack) ||
                 claim.own.had_joined(sent, window_.slack) ||
                 (witnesses.contains(tap) && claim.own.first_arrival() <= sent);
  });
  return is_wanted;
}

bool Claims::is_wanted(FlowId flow, Time sent, NodeSet exits) {
  // Whoever asked for it, a circuit that leads nowhere else has lost what entered it and did not come out.
  bool entered_its_circuit = false;
  for_each_node(exits, [&](Node exit) { entered_its_circuit |= ways_.sole_ends(exit) != 0; });
  const NodeSet in_use = route_.stages[destination_handoffs] | route_.stages[destination_edges];
  // It may have joined by a circuit that is idle only because nothing gets there.
  return entered_its_circuit || is_wanted_at(in_use, flow, sent) || was_arriving(flow, sent) ||
         is_wanted_at(with_standbys(route_, destination_handoffs), flow, sent);
}

bool Claims::is_sent_on_by_a_hub(const Group& group) {
  if (!hubs_own_exits_) {
    NodeSet exits = 0;
    for_each_node(route_.on_the_way, [&](Node exit) { exits |= ways_.sole_ends(exit) != 0 ? only(exit) : 0; });
    const bool is_heard = exits != 0 && at_source(window_.from) && !at_source(window_.to) &&
                          window_.require(route_.on_the_way, window_.slots);
    if (is_heard) route_.through->join(window_.second, window_.slots);
    hubs_own_exits_ = is_heard ? exits : 0;
  }
  const Group* passing = *hubs_own_exits_ != 0 ? route_.through->groups().find(group.key) : nullptr;
  return passing != nullptr &&
         std::ranges::any_of(passing->within(passing_stage, window_.slots),
                             [&](const Sighting& seen) { return hubs_own_exits_->contains(seen.node); });
}

/// The hand-offs that have joined the flow's sender, or had its packets.
NodeSet Claims::takers_among(NodeSet taps, FlowId flow, bool may_be_vague) {
  NodeSet takers = 0;
  for_each_node(taps, [&](Node tap) {
    const Claim& claim = claim_at(tap, flow);
    const bool takes_it = claim.is_vague ? may_be_vague && (claim.own.last_wanted() > 0 || claim.may_be_unlisted)
                                         : claim.own.last_wanted() > 0 || !claim.of_any_sender.joins.empty();
    takers |= takes_it ? only(tap) : 0;
  });
  return takers;
}

/// The hand-offs that heard no join, and have not had the sender since then while another went on getting it. The
/// receiver may have moved with no sign.
NodeSet Claims::forsaken_by(FlowId flow, Time sent) {
  Time newest = 0;
  for_each_node(route_.arrivals(), [&](Node tap) {
    const Claim& claim = claim_at(tap, flow);
    newest = std::max(newest, claim.is_vague ? 0 : claim.own.last_arrival());
  });
  NodeSet forsaken = 0;
  for_each_node(route_.arrivals(), [&](Node tap) {
    const Claim& claim = claim_at(tap, flow);
    const Time last = claim.own.last_arrival();
    const bool was_joined = !claim.own.joins.empty() || !claim.of_any_sender.joins.empty();
    const bool has_stopped = last > 0 && last < sent + usual_longest_delay && last + slot_time < newest;
    forsaken |= !claim.is_vague && !was_joined && has_stopped ? only(tap) : 0;
  });
  return forsaken;
}

/// The hand-offs on some chain of circuits or carriers to these.
NodeSet Claims::leading_to(NodeSet entries, FlowId flow) {
  NodeSet leading = 0;
  while (entries != 0) {
    const NodeSet exits = ways_.feeders(flow, entries) & ~leading;
    leading |= exits;
    entries = 0;
    for_each_node(exits & route_.on_the_way, [&](Node exit) { entries |= route_.taps[exit].site & route_.on_the_way; });
  }
  return leading;
}

/// Whether the source also sent the packet on another carrier, by one of `exits`.
bool Claims::has_a_rival(const Group& group, Node exit, NodeSet exits) const {
  return std::ranges::any_of(whole_of(route_, group).within(window_.from, window_.slots), [&](const Sighting& other) {
    return exits.contains(other.node) && route_.taps[other.node].probe->carrier != route_.taps[exit].probe->carrier;
  });
}

/// Of both ends' hand-offs.
const Spells& Claims::blindness() {
  if (!blind_) {
    std::vector<Blindness> spans = window_.blindness(window_.to, window_.slots);
    std::ranges::copy(window_.blindness(window_.from, window_.slots), std::back_inserter(spans));
    blind_.emplace(std::move(spans));
  }
  return *blind_;
}

std::optional<Blindness> Claims::doubt_of(const Group& group, const Sighting& sent) {
  const FlowId flow = group.flow;
  if (!has_other_receivers(route_, flow) || ways_.sole_ends(sent.node) != 0) return std::nullopt;
  const auto leads_to = [&](NodeSet entries) { return leading_to(entries, flow).contains(sent.node); };
  // Through hubs, `wan` names no carrier, and counts only one of the copies that may lead to a hand-off.
  const auto has_a_rival_for = [&](NodeSet entries) {
    return route_.on_the_way == 0 && has_a_rival(group, sent.node, leading_to(entries, flow));
  };
  const Blindness of_the_file{.reason = Reason::way_unknown, .nodes = route_.arrivals()};
  if (const NodeSet forsaken = forsaken_by(flow, sent.at()); leads_to(forsaken) && !has_two_ends(route_, sent.node)) {
    const NodeSet others = route_.arrivals() & ~forsaken;
    // If no copy arrived, one that leads to the new hand-off too stands for the one that was lost.
    const bool stands_in = leads_to(others) && whole_of(route_, group).within(window_.to, window_.slots).empty();
    if (!stands_in && has_a_rival(group, sent.node, leading_to(others, flow))) return of_the_file;
  }
  const Deliveries shown = deliveries_of(flow);
  // Beside a blind tap, every packet seems to leave by the other alone.
  if (leads_to(shown.entries) || (shown.sole_exits.contains(sent.node) &&
                                  blindness().find(window_.begin(), window_.end(), route_.departures()) == nullptr))
    return std::nullopt;
  // An idle circuit may be the one that it has joined, but it is awaited only if no other explains the copy.
  const bool is_explained = leads_to(takers_among(route_.arrivals(), flow, false));
  const NodeSet handoffs = is_explained ? route_.arrivals() : with_standbys(route_, window_.to);
  const NodeSet takers = takers_among(handoffs, flow, false);
  const NodeSet vague = takers_among(handoffs, flow, true) & ~takers;
  // Among so many senders that a tap lists none, two may share the hash by which another lists them.
  if (leads_to(takers) && !has_a_rival_for(vague)) return std::nullopt;
  // The receiver's own copy may have passed another hand-off unseen.
  const Blindness* blind =
      blindness().find(sent.at() - window_.slack, sent.at() + window_.loss_wait + window_.slack, ~only(sent.node));
  if (blind != nullptr && !leads_to(takers | vague)) return *blind;
  // The signs of its site or group speak for this sender only if they leave no choice. With none at all, the receiver
  // has been cut off since its probes began.
  const NodeSet entries = (takers | vague) != 0 ? vague : route_.arrivals();
  if (leads_to(entries) && !has_a_rival_for(entries | takers)) return std::nullopt;
  return of_the_file;
}

void excuse_unowed_copies(Window& window, std::span<Packet> packets) {
  const Route& route = window.route;
  if (route.network->multicast.empty() || route.departures() == 0 || route.arrivals() == 0) return;
  excuse_renamed_senders(window, packets);
  Claims claims(window);
  const bool is_wan = window.from == source_handoffs && window.to == destination_handoffs;
  for (Packet& packet : packets) {
    // Any tunnel may hold a group that was never seen in the clear, but that it was not is the nearer reason.
    const bool is_in_doubt = packet.fate == Fate::unknown && packet.reason == Reason::inconclusive &&
                             packet.group->within(window.to, window.slots).empty();
    if ((packet.fate != Fate::missing && !is_in_doubt) || !is_multicast(route, packet.group->flow)) continue;
    NodeSet exits = 0;
    for (const Sighting& copy : packet.group->within(source_handoffs, window.slots))
      exits |= !is_wan || copy.node == packet.sent->node ? only(copy.node) : 0;
    if (!claims.is_wanted(packet.group->flow, packet.sent->at(), exits) && !claims.is_sent_on_by_a_hub(*packet.group)) {
      packet.mark_unknown(Reason::never_joined, route.stages[std::max(window.to, route.arrival_stage())]);
    } else if (const auto doubt =
                   is_wan && !is_in_doubt ? claims.doubt_of(*packet.group, *packet.sent) : std::nullopt) {
      packet.mark_unknown(doubt->reason, doubt->nodes);
      packet.is_repeat = true;
    }
  }
}

}  // namespace sojourn::match
