#include "match/circuits.h"

#include "match/input/window.h"
#include "match/matcher.h"
#include "match/ways/chains.h"

namespace sojourn::match {
namespace {

NodeSet with_slices(const Route& route, SlotRange slots) {
  NodeSet nodes = 0;
  for (const Track* track : {route.track, route.reverse, route.through, route.through_back}) {
    for (Stage stage = 0; stage < stage_count && track != nullptr; ++stage) {
      for (const Block& block : track->blocks(stage, slots)) nodes |= only(block.node);
    }
  }
  return nodes;
}

/// A site on the way may send a packet on by any of its hand-offs.
NodeSet reached_from(const Route& route, NodeSet exits) {
  NodeSet reached = 0;
  while (exits != 0) {
    NodeSet next = 0;
    for_each_node(exits, [&](Node node) { next |= route.taps[node].partners; });
    for_each_node(next & route.on_the_way, [&](Node node) { next |= route.taps[node].site & ~route.unusable; });
    exits = next & route.on_the_way & ~reached;
    reached |= next;
  }
  return reached;
}

bool would_have_seen(const Tap& tap, SlotRange slots) {
  const auto sees = [](const Held& held) { return may_be_merely_idle(*held.header); };
  return std::ranges::count_if(tap.holdings->batches(slots), sees) == slots.end - slots.begin;
}

/// Neither it nor any lane says that it may have missed a packet.
bool is_sound(const Tap& tap, SlotRange slots) {
  const auto sees = [](const Held& held) { return held.header->unhealthy.empty() && held.header->notices.empty(); };
  return std::ranges::count_if(tap.holdings->batches(slots), sees) == slots.end - slots.begin;
}

/// At least those of any window on the second that ends at `horizon`.
SlotRange slots_read(const Route& route, Second second, Slot horizon) {
  Time error = 0;
  for (const Tap& tap : route.taps) {
    if (tap.site != 0) error = std::max(error, tap.holdings->axis_error({first_slot_of(second), horizon}).largest);
  }
  return {full_window(second, in_micros(route.network->loss_wait), 2 * error).begin, horizon};
}

Route without(Route route, NodeSet nodes) {
  // A verdict needs some probe of each stage.
  for (NodeSet& stage : route.stages) stage = (stage & ~nodes) != 0 ? stage & ~nodes : stage;
  route.on_the_way &= ~nodes;
  return route;
}

Route without_other_circuits(const Route& route, Second second, Slot horizon) {
  if (route.unusable == 0) return route;
  return without(route, route.unusable & ~with_slices(route, slots_read(route, second, horizon)));
}

/// Whether the lane's slices may hold a group's copies for some other receiver.
bool shares_a_group(const Route& route) {
  const config::SiteId source = route.taps[first_of(route.departures())].probe->site;
  const config::SiteId destination = route.taps[first_of(route.arrivals())].probe->site;
  return std::ranges::any_of(route.network->multicast, [&](const config::Multicast& table) {
    const auto ends = std::ranges::count(table.receivers, source) + std::ranges::count(table.receivers, destination);
    return ends > 0 && std::ssize(table.receivers) > ends;
  });
}

/// The source's hand-offs that sampled some.
NodeSet with_unicast(const Route& route, Second second, SlotRange slots) {
  route.track->join(second, slots);
  const auto is_unicast = [&](const Group* group) { return !is_multicast(route, group->flow); };
  NodeSet nodes = 0;
  for (const Block& block : route.track->blocks(route.departure_stage(), slots))
    nodes |= std::ranges::any_of(block.groups, is_unicast) ? only(block.node) : 0;
  return nodes;
}

/// Finds the hand-offs whose own circuit is idle, while others of their stage carry the lane.
class Standbys {
 public:
  Standbys(const Route& route, Second second, Slot horizon)
      : route_(route),
        slots_{full_window(second, in_micros(route.network->loss_wait), 0).begin, horizon},
        busy_(with_slices(route, slots_read(route, second, horizon))),
        // A verdict does not wait for the other ends, so their latest batches must make no difference.
        long_busy_(with_slices(route, {slots_.begin, first_slot_of(second)})) {}

  /// If the stage `decides_loss`, a silent tap proves nothing: both ends' taps may be dead on a busy circuit.
  NodeSet among(NodeSet stage, bool decides_loss) {
    if ((stage & busy_) == 0) return 0;
    const auto vouch = [&](NodeSet nodes) {
      bool all = (nodes & busy_) == 0;
      for_each_node(nodes, [&](Node node) {
        all = all && (decides_loss ? is_sound : would_have_seen)(route_.taps[node], slots_);
      });
      return all;
    };
    NodeSet idle = 0;
    for_each_node(stage & route_.on_circuits & ~busy_, [&](Node node) {
      const Tap& tap = route_.taps[node];
      if (tap.partners == 0 || (tap.partners & (long_busy_ | ~route_.on_circuits)) != 0) return;
      if (vouch(only(node)) || vouch(tap.partners)) {
        idle |= only(node);
      } else if (tap.holdings->first_lacking(slots_) == slots_.end) {
        awaited_ |= tap.partners;
      }
    });
    return idle;
  }

  [[nodiscard]] NodeSet awaited() const { return awaited_; }

 private:
  const Route& route_;
  SlotRange slots_;
  NodeSet busy_;
  NodeSet long_busy_;
  NodeSet awaited_ = 0;
};

}  // namespace

Route without_idle_circuits(const Route& route, Second second, Slot horizon) {
  if (route.on_circuits == 0) return route;
  const SlotRange slots{full_window(second, in_micros(route.network->loss_wait), 0).begin, horizon};
  NodeSet entered = route.departures() & with_slices(route, slots);
  for_each_node(route.departures() & ~route.unusable,
                [&](Node node) { entered |= would_have_seen(route.taps[node], slots) ? 0 : only(node); });
  const NodeSet unreached = (route.on_the_way | route.arrivals()) & route.on_circuits & ~reached_from(route, entered);
  const Route usable = without_other_circuits(route, second, horizon);
  NodeSet idle = unreached & ~with_slices(route, slots_read(route, second, horizon));
  // If the whole path is idle, any of the far probes that has reported will do.
  if ((usable.arrivals() & ~idle) == 0) {
    for_each_node(usable.arrivals(), [&](Node node) {
      if (route.taps[node].holdings->first_lacking(slots) == slots.end) idle &= ~only(node);
    });
  }
  return without(usable, idle);
}

RouteInUse route_in_use(const Route& route, Stage from, Stage to, Second second, Slot horizon) {
  const Stage departure = route.departure_stage();
  const Route usable = (from == departure ? without_idle_circuits : without_other_circuits)(route, second, horizon);
  if (at_source(to) || (from == departure && route.on_the_way == 0)) return {usable};
  Standbys standbys(route, second, horizon);
  NodeSet idle = standbys.among(usable.arrivals(), to == route.arrival_stage());
  if (from != departure) {
    idle |= standbys.among(usable.departures(), false);
  } else if (idle != 0) {
    // A circuit is not idle while the source sends towards it, and towards no other.
    const SlotRange slots{full_window(second, in_micros(route.network->loss_wait), 0).begin, horizon};
    const NodeSet sending = shares_a_group(route) ? with_unicast(route, second, slots) : with_slices(route, slots);
    for_each_node(usable.departures() & sending, [&](Node node) {
      const NodeSet ends = reached_from(route, only(node)) & usable.arrivals();
      if ((ends & ~idle) == 0) idle &= ~ends;
    });
  }
  return {without(usable, idle), standbys.awaited()};
}

bool may_be_merely_idle(const batch::Header& header) {
  return std::ranges::all_of(header.unhealthy, [](const batch::Unhealthy& span) {
    return span.reason == Reason::tap_silent || span.reason == Reason::link_down;
  });
}

NodeSet edges_beside(const Route& route, Node handoff) {
  NodeSet edges = 0;
  for (size_t node = 0; node < route.taps.size(); ++node) {
    if (route.taps[node].site == 0 && route.taps[node].probe->site == route.taps[handoff].probe->site)
      edges |= only(node);
  }
  return edges;
}

std::vector<NodeSet> strands_of(const Route& route, NodeSet departures) {
  if ((departures & ~route.on_circuits) != 0) return {};
  std::vector<NodeSet> strands;
  NodeSet taken = 0;
  bool are_apart = true;
  for_each_node(departures, [&](Node node) {
    const NodeSet reached = reached_from(route, only(node)) & (route.on_the_way | route.arrivals());
    are_apart &= (reached & taken) == 0;
    taken |= reached;
    strands.push_back(reached | only(node));
  });
  return are_apart ? strands : std::vector<NodeSet>();
}

NodeSet reach_of(const Route& route, Node from) {
  if (!(route.on_circuits & route.departures()).contains(from)) return ~NodeSet{0};
  const NodeSet reached = reached_from(route, only(from));
  return (reached & route.arrivals()) != 0 ? reached | route.stages[destination_edges] : ~NodeSet{0};
}

}  // namespace sojourn::match
