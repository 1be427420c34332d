#include "match/rows/reordering.h"

#include <ranges>

#include "base/scratch.h"
#include "match/rows/dscp_ties.h"
#include "match/rows/photo_finish.h"

namespace sojourn::match {
namespace {

/// Orders one probe's sightings. Their times on the axis do not, where a batch is longer than its slot.
int64_t turn_of(Slot slot, uint64_t offset_us) { return slot * (int64_t{1} << 20) + static_cast<int64_t>(offset_us); }
int64_t turn_of(const Place& place) {
  return static_cast<int64_t>(bits_of(place)) >> std::countr_zero(bits_of(Place{.offset_us = 1}));
}

/// A flow's trips in one list keep their tap's order, even within a microsecond. Those in two lists, or in none, do
/// not.
using List = uint8_t;
constexpr List no_list = 0;
constexpr List plain_list = 1;

/// A slice lists each DSCP and each name of a flow apart, and the steps of a way come in no such order.
List list_of(const Window& window, const Packet* packet) {
  if (packet == nullptr || !packet->left_once || window.pursuers != nullptr || window.route.track->has_aliases())
    return no_list;
  return plain_list + 1 + packet->sent->dscp;
}

struct Trip {
  int64_t left = 0;  // Its turn.
  Place arrival{};
  MarkedFlow flow{};
  const Packet* packet = nullptr;
};

/// Is given trips from the last to leave to the first, and remembers each flow's earliest arrival.
class Race {
 public:
  /// Two probes' arrivals have an order only if they are more than `doubt` apart.
  Race(size_t flows, Time doubt) : doubt_(doubt) {
    thread_local std::vector<Lead> leads;
    leads_ = room_for(leads, flows).data();
  }

  /// Each flow must be entered before any trip is given. Naming a probe that it goes to only spares a mispredicted
  /// branch.
  void enter(FlowId flow, Node to) {
    const Place never{.node = to, .slot = (Slot{1} << 34) - 1};
    leads_[flow] = {INT64_MAX, never, never};
  }

  /// `loses_a_tie` is asked if a later trip came in the same microsecond, and none before.
  [[gnu::always_inline]] bool is_overtaken(FlowId flow, int64_t left, Place arrival, List list,
                                           const auto& loses_a_tie) {
    Lead& lead = leads_[flow];
    if (!comes_before(arrival, lead.arrival, 0)) [[unlikely]] {
      const bool left_earlier = left < lead.left || (list != no_list && list == lead.list);
      if (comes_before(left_earlier ? lead.arrival : lead.former, arrival, doubt_)) return true;
      return left_earlier && arrival.node == lead.arrival.node && turn_of(arrival) == turn_of(lead.arrival) &&
             loses_a_tie();
    }
    if (left < lead.left) lead.former = lead.arrival;
    lead.left = left;
    lead.arrival = arrival;
    lead.list = list;
    return false;
  }

 private:
  struct Lead {
    int64_t left = 0;
    Place arrival{};
    Place former{};  // The earliest of those that left in a later microsecond.
    List list = no_list;
  };

  [[gnu::always_inline]] static bool comes_before(const Place& one, const Place& other, Time doubt) {
    return one.node == other.node ? turn_of(one) < turn_of(other) : one.at() + doubt < other.at();
  }

  Lead* leads_;
  Time doubt_;
};

/// Adds the lone packets that left after the second, and arrived before `last_arrival`.
void add_pursuers(const Window& window, Node from, Time last_arrival, std::vector<Trip>& trips) {
  if (window.pursuers != nullptr) {
    for (const Packet& packet : *window.pursuers) {
      if (packet.sent->node == from) trips.push_back({turn_of(*packet.sent), *packet.arrival, {packet.group->flow, 0}});
    }
    return;
  }
  const SlotRange after{window.own_slots.end,
                        std::min(window.slots.end, slot_holding(last_arrival + window.slack) + 1)};
  for (const Block& block : window.route.track->blocks(window.from, after)) {
    if (block.node != from) continue;
    for_each_group(block.groups, [&](const Group& group) {
      const auto far = group.within(window.to, window.slots);
      if (far.size() != 1 || far[0].at() > last_arrival) return;
      const auto near = group.within(window.from, window.slots);
      if (near.size() == 1 && same_bytes(near[0], far[0]) && far[0].at() + window.slack >= near[0].at())
        trips.push_back({turn_of(near[0]), far[0], {group.flow, 0}});
    });
  }
}

/// A slice lists a flow once for each of its DSCPs, and for each name that a NAT gave it. By key: whether that may have
/// put its plain trips out of order. Empty if that holds for none.
std::vector<bool> keys_listed_in_parts(const Window& window, const PlainEntry& plain) {
  const Track& track = *window.route.track;
  const bool may_be_renamed = track.has_aliases() && window.from != track.first_stage();
  if (!may_be_renamed &&
      std::ranges::all_of(plain.flows, [](const PlainFlow& one) { return one.key == one.flow.id(); }))
    return {};
  std::vector<bool> in_parts(plain.keys);
  for (const PlainFlow& one : plain.flows) {
    if (one.key != one.flow.id() || (may_be_renamed && !track.aliases_of(one.flow.id()).empty()))
      in_parts[one.key] = in_parts[one.flow.id()] = true;
  }
  return in_parts;
}

/// How many of the others left in the first one's microsecond, and came in the same one as it.
size_t followers_of(std::span<const PlainTrip> trips) {
  const PlainTrip& first = trips.front();
  size_t followers = 0;
  for (const PlainTrip& later : trips.subspan(1)) {
    if (later.key() != first.key() || later.sent_us() != first.sent_us()) break;
    followers += turn_of(later.arrival()) == turn_of(first.arrival()) ? 1 : 0;
  }
  return followers;
}

/// The same, for the last of some trips that run from the last to leave to the first.
size_t followers_of(std::span<const Trip> trips) {
  const Trip& last = trips.back();
  size_t followers = 0;
  for (const Trip& later : std::views::reverse(trips.first(trips.size() - 1))) {
    if (later.flow != last.flow || later.left != last.left) break;
    followers += turn_of(later.arrival) == turn_of(last.arrival) ? 1 : 0;
  }
  return followers;
}

/// The same trips, with each flow's in order of leaving. They last until the next call.
std::span<const PlainTrip> in_order(std::span<const PlainTrip> trips, const std::vector<bool>& in_parts) {
  if (in_parts.empty()) return trips;
  thread_local std::vector<PlainTrip> ordered;
  ordered.assign(trips.begin(), trips.end());
  const auto is_in_order = [&](const PlainTrip& trip) { return !in_parts[trip.key().id()]; };
  std::ranges::stable_sort(std::ranges::stable_partition(ordered, is_in_order), {}, &PlainTrip::sent_us);
  return ordered;
}

}  // namespace

std::vector<Overtaken> find_overtaken(const Window& window, Node from, const PlainEntry& plain,
                                      std::span<const Packet> packets) {
  thread_local std::vector<Trip> kept_for_its_memory;
  std::vector<Trip>& others = kept_for_its_memory;
  others.clear();
  Time last_arrival = window.begin();
  for (const Packet& packet : packets) {
    if (packet.sent->node != from || packet.fate != Fate::delivered || packet.arrival == nullptr) continue;
    const MarkedFlow flow(packet.group->flow, packet.sent->dscp);
    others.push_back({turn_of(*packet.sent), *packet.arrival, flow, &packet});
    last_arrival = std::max(last_arrival, packet.arrival->at());
  }
  for (const PlainRun& run : plain.runs) {
    for (const PlainTrip& trip : run.trips) last_arrival = std::max(last_arrival, trip.arrived().at());
  }
  add_pursuers(window, from, last_arrival, others);
  std::ranges::sort(others, std::greater(),
                    [](const Trip& trip) { return std::tuple(trip.flow.id(), trip.left, trip.packet); });

  // A flow's plain trips are taken in order, and its others are slipped in among them.
  const size_t flows = window.route.track->groups().flows().size();
  thread_local std::vector<uint32_t> next_other;  // By flow: 1 more than its place. All zeros between calls.
  thread_local std::vector<MarkedFlow> flow_of_key;
  uint32_t* const next_of = room_for(next_other, flows).data();
  MarkedFlow* const flow_of = room_for(flow_of_key, plain.keys).data();
  for (size_t place = others.size(); place > 0; --place) next_of[others[place - 1].flow.id()] = place;
  thread_local std::vector<int64_t> left_by_next;
  int64_t* const lefts = room_for(left_by_next, others.size() + 1).data();
  lefts[0] = INT64_MIN;
  std::ranges::transform(others, lefts + 1, &Trip::left);

  std::vector<Overtaken> overtaken;
  Race race(flows, 2 * window.axis_error(window.to).largest);
  for (const Trip& trip : others) race.enter(trip.flow.id(), trip.arrival.node);
  for (const PlainFlow& flow : plain.flows) {
    flow_of[flow.key] = flow.flow;
    race.enter(flow.flow.id(), first_of(flow.to));
  }
  // A sample's count is no exact one anyway, and a step's arrivals are in no one list.
  const bool breaks_ties = window.one_in_log2(from) == 0 && window.pursuers == nullptr;
  PhotoFinish finish(window, from);
  DscpTies ties(window, from);
  const auto run_others = [&](FlowId flow, int64_t that_left_after) {
    for (uint32_t& next = next_of[flow]; next != 0 && others[next - 1].left > that_left_after;) {
      const Trip& trip = others[next - 1];
      const auto loses_a_tie = [&] {
        return breaks_ties && trip.packet != nullptr &&
               finish.is_overtaken(trip.flow, *trip.packet->sent, trip.arrival,
                                   followers_of(std::span<const Trip>(others).first(next)));
      };
      const bool is_behind =
          race.is_overtaken(flow, trip.left, trip.arrival, list_of(window, trip.packet), loses_a_tie);
      if (trip.packet != nullptr && (ties.is_overtaken(trip.flow, *trip.packet->sent, trip.arrival) || is_behind))
        overtaken.push_back({trip.flow, trip.packet});
      next = next < others.size() && others[next].flow.id() == flow ? next + 1 : 0;
    }
  };
  const std::vector<bool> in_parts = keys_listed_in_parts(window, plain);
  for (const PlainRun& run : std::views::reverse(std::span(plain.runs.data(), plain.runs.size()))) {
    const std::span<const PlainTrip> trips = in_order(run.trips, in_parts);
    for (const PlainTrip& one : std::views::reverse(trips)) {
      const MarkedFlow flow = flow_of[one.key().id()];
      const int64_t left = turn_of(run.slot, one.sent_us());
      const uint32_t next = next_of[flow.id()];
      if (left < lefts[next]) [[unlikely]]
        run_others(flow.id(), left);
      const List list = in_parts.empty() || !in_parts[one.key().id()] ? plain_list : no_list;
      const auto loses_a_tie = [&] {
        return breaks_ties && finish.is_overtaken(flow, {.offset_us = one.sent_us(), .slot = run.slot}, one.arrival(),
                                                  followers_of(trips.subspan(&one - trips.data())));
      };
      const bool is_behind = race.is_overtaken(flow.id(), left, one.arrival(), list, loses_a_tie);
      if ((list == no_list && ties.is_overtaken(flow, {.offset_us = one.sent_us(), .slot = run.slot}, one.arrival())) ||
          is_behind)
        overtaken.push_back({flow, nullptr, one.is_extra()});
    }
  }
  for (const Trip& trip : others) run_others(trip.flow.id(), INT64_MIN);
  return overtaken;
}

}  // namespace sojourn::match
