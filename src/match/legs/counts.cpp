#include "match/legs/counts.h"

#include "match/rows/moves.h"

namespace sojourn::match {
namespace {

bool shows_packets(const Block& block) {
  return block.evidence.traffic.value_or(batch::Traffic()).packets > 0 || !block.groups.empty() ||
         block.shed_bits > 0 || block.most_thinned > 0;
}

}  // namespace

PassingCounts::PassingCounts(const Route& route, const Window& window, const Itinerary& itinerary)
    : route_(route), window_(window), itinerary_(itinerary) {
  for (const Block& block : route.through->blocks(passing_stage, {window.own_slots.begin, window.slots.end})) {
    if (!route.on_the_way.contains(block.node)) continue;
    const batch::Traffic counted = block.evidence.traffic.value_or(batch::Traffic());
    const bool is_own = window.own_slots.contains(block.slot);
    if (shows_packets(block)) (is_own ? carrying_ : carrying_later_) |= only(block.node);
    if (!is_own) continue;
    traffic_[block.node].packets += counted.packets;
    traffic_[block.node].bytes += counted.bytes;
    hops_[block.node] = std::max(hops_[block.node], block.evidence.most_hops.value_or(0));
  }
  for_each_node(route.on_the_way, [&](Node node) {
    const std::span<const Held> held = route.taps[node].holdings->batches(window.own_slots);
    const auto counts_all = [](const Held& one) { return one.header->counts_every_direction; };
    if (std::ranges::count_if(held, counts_all) < slots_per_second) uncounted_ |= only(node);
  });
}

std::optional<batch::Traffic> PassingCounts::traffic_at(Node node, Segment segment) const {
  if (uncounted_.contains(node) || itinerary_.customs().role_of(node) != role_in(segment)) return std::nullopt;
  return traffic_[node];
}

/// The probes that had packets in this role. Those that leave a site have passed one more router than those that come.
NodeSet PassingCounts::entrances(Role role, uint64_t packets_sent) const {
  NodeSet nodes = 0;
  for_each_node(carrying_, [&](Node node) {
    const NodeSet others = route_.taps[node].site & carrying_ & ~only(node);
    bool is_later = false;
    for_each_node(others, [&](Node other) { is_later |= hops_[other] < hops_[node]; });
    const bool turns_round = others == 0 && 2 * traffic_[node].packets > 3 * packets_sent;
    const std::optional<Role> usual = itinerary_.customs().role_of(node);
    if (usual ? usual == role : turns_round || is_later == (role == Role::goes)) nodes |= only(node);
  });
  return nodes;
}

/// Samples do not show the ways of the packets that thinning left out, so a probe may have the other role too. But a
/// router leaves its mark on what it sends back out, and a leg with no samples would leave a carrier's report in doubt.
bool PassingCounts::may_begin(Segment segment, Node node) const {
  const Customs& customs = itinerary_.customs();
  if (customs.role_of(node).value_or(role_in(segment)) == role_in(segment)) return true;
  if (segment == Segment::transit)
    return best_affinity(route_, route_.departures() | (carrying_ & ~route_.taps[node].site), only(node)) >= 0;
  if (customs.before_the_router(node) == 0) return leads_to_any_packet(node);
  bool has_routed_packets = false;
  for_each_node(customs.mates_of(node) & carrying_,
                [&](Node exit) { has_routed_packets |= hops_[exit] != 0 && hops_[node] >= hops_[exit]; });
  return has_routed_packets;
}

NodeSet PassingCounts::entrances_in_use(Segment segment) const {
  NodeSet nodes = 0;
  for_each_node(carrying_, [&](Node node) { nodes |= may_begin(segment, node) ? only(node) : 0; });
  if (segment == Segment::transit) return nodes;
  for (const Block& block : route_.track->blocks(route_.departure_stage(), window_.own_slots))
    nodes |= shows_packets(block) ? only(block.node) : 0;
  return nodes;
}

/// The probes by which packets left a site on the way, in the second or just before it. One that has fallen silent may
/// have no known role, and is an exit if its packets had passed more routers than another's of its site.
NodeSet PassingCounts::recent_exits() const {
  ByNode<uint8_t> hops;
  for (const Block& block : route_.through->blocks(passing_stage, {window_.slots.begin, window_.own_slots.begin}))
    hops[block.node] = std::max(hops[block.node], block.evidence.most_hops.value_or(0));
  NodeSet exits = 0;
  for_each_node(route_.on_the_way, [&](Node node) {
    bool is_later = false;
    for_each_node(route_.taps[node].site, [&](Node other) { is_later |= hops[other] > 0 && hops[other] < hops[node]; });
    const std::optional<Role> role = itinerary_.customs().role_of(node);
    if (role ? role == Role::goes : is_later && !carrying_.contains(node)) exits |= only(node);
  });
  return exits;
}

/// The probes that had packets, at the hubs to which those that left by `source` can have gone.
NodeSet PassingCounts::ahead_of(Node source, NodeSet going) const {
  NodeSet reached = 0;
  for (NodeSet exits = only(source); exits != 0;) {
    NodeSet next = 0;
    for_each_node(carrying_ & ~reached, [&](Node node) {
      const NodeSet site = route_.taps[node].site & carrying_;
      const bool only_goes = going.contains(node) && (site & ~going) != 0;
      next |= !only_goes && (feeders_of(route_, only(node)) & exits) != 0 ? site : 0;
    });
    reached |= next;
    exits = next & going;
  }
  return reached;
}

/// Whether a probe to which it leads has had some of the path's packets since the second began.
bool PassingCounts::leads_to_any_packet(Node exit) const {
  NodeSet busy = carrying_ | carrying_later_;
  for (const Block& block : route_.track->blocks(route_.arrival_stage(), {window_.own_slots.begin, window_.slots.end}))
    busy |= shows_packets(block) ? only(block.node) & route_.arrivals() : 0;
  return feeders_of(route_, busy).contains(exit);
}

UnsampledByNode PassingCounts::place(const WanOutcome& wan, Segment segment) const {
  UnsampledByNode placed;
  uint64_t sent = 0;
  for (const Block& block : route_.track->blocks(route_.departure_stage(), window_.own_slots))
    sent += block.evidence.traffic.value_or(batch::Traffic()).packets;
  const NodeSet going = entrances(Role::goes, sent);
  const NodeSet own = segment == Segment::leg ? going : entrances(Role::comes, sent);
  const bool sees_all = uncounted_ == 0 && (carrying_later_ & ~carrying_) == 0 &&
                        itinerary_.blindness().find(time_of(window_.own_slots.begin), window_.end()) == nullptr;
  const auto has_sent = [&](const auto& one) {
    return std::ranges::any_of(route_.track->blocks(route_.departure_stage(), window_.own_slots),
                               [&](const Block& block) { return block.node == one.first && shows_packets(block); });
  };
  const bool has_one_source = std::ranges::count_if(wan.unsampled, has_sent) < 2;

  for (const auto& [source, whole] : wan.unsampled) {
    const Unsampled found = whole;
    const NodeSet ahead = has_one_source ? carrying_ : ahead_of(source, going);
    std::optional<Node> furthest;
    for_each_node(ahead, [&](Node node) {
      const auto distance = [&](Node one) { return std::pair(hops_[one], !going.contains(one)); };
      if (!furthest || distance(node) > distance(*furthest)) furthest = node;
    });
    const auto step = [&](bool is_last) {
      if (found.vanished == 0) return Unsampled{.passed = found.passed, .untold = found.untold};
      if (!sees_all) return Unsampled{.untold = true};
      return is_last ? Unsampled{.vanished = found.vanished} : Unsampled{.passed = true};
    };
    if (segment == Segment::leg) {
      placed[source] = step(!furthest);
      placed[source].deserted = found.deserted;
      placed[source].relieves = found.relieves;
    }
    for_each_node(own & ahead, [&](Node node) {
      Unsampled there = step(node == furthest && (segment == Segment::leg || !going.contains(node)));
      // What arrived may all have left the hub by another exit, or have come to it from another of the source's.
      const bool is_one_of_several = segment == Segment::leg && size_of(going & route_.taps[node].site) > 1;
      if ((there.passed && is_one_of_several && !leads_to_any_packet(node)) ||
          (there.shows_anything() && placed[node].shows_anything() && there.passed != placed[node].passed))
        there = {.untold = true};
      if (there.shows_anything()) placed[node] = there;
    });
  }
  NodeSet exits = segment == Segment::leg ? recent_exits() : NodeSet(0);
  while (exits != 0) {
    const NodeSet hub = route_.taps[first_of(exits)].site;
    note_moves(window_, {*route_.through, passing_stage, exits & hub}, placed);
    exits &= ~hub;
  }
  // The legs behind the point of a failover lose their traffic too.
  bool has_moved = false;
  for_each_node(route_.departures() | route_.on_the_way, [&](Node node) { has_moved |= placed[node].deserted; });
  if (has_moved) for_each_node(recent_exits() & ~carrying_, [&](Node node) { placed[node].deserted = true; });
  return placed;
}

}  // namespace sojourn::match
