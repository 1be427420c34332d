#include "match/fate/loss/tunnel_room.h"

#include <boost/unordered/unordered_flat_set.hpp>
#include <cmath>
#include <list>

#include "match/circuits.h"
#include "match/fate/loss/outside.h"
#include "match/fate/loss/suspects.h"
#include "match/fate/loss/whose_tunnel.h"

namespace sojourn::match {
namespace {

/// Deals out some tunnels' frames to the second's missing packets. Nothing says whose they are, so each flow gets all.
class TunnelRoom {
 public:
  TunnelRoom(const Window& window, Time lead, Series frames)
      : window_(window), lead_(lead), frames_(std::move(frames)) {}

  [[nodiscard]] bool has_frame_for(const Packet& packet) const {
    // Any of its twins in the second may be the missing one.
    return (packet.stands_in ? in_all_ : frames_due(packet.sent->at(), packet.sent->at())) > 0;
  }

  /// False if none came in the packet's wait, or its flow has had them all.
  [[nodiscard]] bool takes(const Packet& packet) {
    if (!has_frame_for(packet)) return false;
    // Identical packets are sampled all together.
    const bool has_twins = !packet.left_once && packet.group->within(window_.from, window_.slots).size() > 1;
    const size_t room = most_sampled(static_cast<double>(in_all_), has_twins ? 1 : 1U << packet.sent->one_in_log2);
    return taken_[{packet.group->flow, +packet.sent->node, +packet.sent->dscp}]++ < room;
  }

 private:
  /// For the packets that left from `first` to `last`.
  [[nodiscard]] int64_t frames_due(Time first, Time last) const {
    return frames_.sum({slot_holding(first - lead_), slot_holding(last + window_.loss_wait + window_.slack) + 1});
  }

  const Window& window_;
  Time lead_;
  Series frames_;
  int64_t in_all_ = frames_due(time_of(window_.own_slots.begin), time_of(window_.own_slots.end) - 1);
  boost::unordered_flat_map<std::tuple<FlowId, Node, uint8_t>, size_t> taken_;  // By row.
};

/// Of the tunnels between the two sites' own addresses that only the far stage sees. It errs on the high side.
Series frames_of_own_tunnels(const Window& window, bool may_have_strangers,
                             const std::function<PacketBalance&()>& forth) {
  constexpr int64_t most_rounding = 4;
  Series frames(window.slots);
  if (may_have_strangers) {
    for (const Unmatched& one : between(forth().strangers(), window.begin(), window.end() - 1)) {
      if (one.account->is_tunnel && !one.is_traced && one.account->trail.matched.empty())
        frames.add(slot_holding(one.at), std::max<int64_t>(std::llround(forth().weight_of(one)), 1));
    }
  }
  // Sampling passes over most frames of a thin one, but ESP is counted.
  const Track& track = *window.route.track;
  const Series counted = esp_frames(track, window.to, window.slots);
  if (counted.peak() == 0 || !Volumes::are_reported(track, window.from, window.slots) ||
      esp_frames(track, window.from, window.slots).peak() > 0 || forth().lists_all())
    return frames;
  for (Slot slot = window.slots.begin; slot < window.slots.end; ++slot) frames.add(slot, most_rounding * counted[slot]);
  return frames;
}

/// Whether that time lies in a long run of missing packets with no match among them.
bool is_in_an_outage(const PacketBalance& balance, Time sent) {
  const std::vector<Time>& matches = balance.all_matches();
  const auto next = std::ranges::upper_bound(matches, sent);
  return between(balance.unarrived(), next == matches.begin() ? INT64_MIN : next[-1],
                 next == matches.end() ? INT64_MAX : *next)
             .size() >= long_run;
}

using Tunnels = std::map<uint32_t, Tunnel>;

Series sum_of(const Tunnels& tunnels, SlotRange slots) {
  Series frames(slots);
  for (const auto& [ends, tunnel] : tunnels) frames.add(tunnel.frames);
  return frames;
}

/// The unlisted ones at these far probes. A packet that left by the hand-offs in the clear is in none that left by them
/// too.
Tunnels tunnels_reaching(const Window& window, NodeSet probes, SlotRange slots) {
  Tunnels tunnels = tunnels_at(window, *window.route.track, window.to, slots, probes);
  if (window.from != source_handoffs) return tunnels;
  for (const auto& [ends, tunnel] : tunnels_at(window, *window.route.track, window.from, slots)) {
    if (ends != 0) tunnels.erase(ends);
  }
  return tunnels;
}

/// The fewest frames in any second of these slots, and the most.
std::pair<int64_t, int64_t> range_of_rates(const Series& frames, SlotRange slots) {
  std::pair<int64_t, int64_t> range{INT64_MAX, 0};
  for (Slot first = slots.begin; first + slots_per_second <= slots.end; ++first) {
    const int64_t rate = frames.sum({first, first + slots_per_second});
    range = {std::min(range.first, rate), std::max(range.second, rate)};
  }
  return range;
}

/// One VPN user would hide every outage, so this makes one assumption: a tunnel that goes on as before while nothing
/// crosses has taken no flow that used to cross beside it.
class OutageBesideTunnels {
 public:
  /// `deep` reads far back, and `tunnels` are the window's.
  OutageBesideTunnels(Window& window, Time lead, const PacketBalance& balance, std::unique_ptr<PacketBalance> deep,
                      NodeSet probes, Tunnels tunnels)
      : balance_(balance), deep_(std::move(deep)), conversations_(*deep_, by_conversation) {
    Tunnels past = tunnels_reaching(window, probes, deep_->slots());
    frames_ = sum_of(past, deep_->slots());
    leave_out_other_users(window, balance, tunnels);
    std::erase_if(tunnels, [](const auto& entry) { return !entry.second.is_new; });
    std::erase_if(past, [&](const auto& entry) { return !tunnels.contains(entry.first); });
    new_frames_ = sum_of(past, deep_->slots());
    busiest_new_ = range_of_rates(new_frames_, window.slots).second;
    new_room_.emplace(window, lead, new_frames_);
    for (const Unmatched& one : deep_->unarrived()) {
      if (!is_in_an_outage(*deep_, one.at)) missed_while_others_crossed_.insert(one.account);
    }
  }

  /// Whether the tunnels that are not new can hold a packet of the outage.
  [[nodiscard]] bool may_be_in_any(const Packet& packet) {
    const auto [known, is_first] = are_too_thin_.try_emplace(packet.sent->slot);
    if (is_first) known->second = are_too_thin(packet.sent->slot);
    if (!known->second) return true;
    const Time sent = packet.sent->at();
    const Trail& trail = trail_of(packet);
    const bool shows_beginning = deep_->matched() > 0 && deep_->all_matches().front() < sent;
    return shows_beginning ? !trail.matched_before(sent) : deep_->matched() > 0 && !trail.matched_after(sent);
  }

  /// The new ones can, unless they were as busy when its flow last crossed.
  [[nodiscard]] bool new_one_takes(const Packet& packet) {
    if (const std::optional<Time> crossed = trail_of(packet).matches_around(packet.sent->at()).first) {
      const Slot slot = slot_holding(*crossed);
      const auto then = static_cast<double>(new_frames_.sum({slot - slots_per_second, slot}));
      if (static_cast<double>(busiest_new_) <= then + 3 * std::sqrt(then)) return false;
    }
    return new_room_->takes(packet);
  }

 private:
  /// A flow that begins in the outage goes the way of its hosts' earlier ones.
  [[nodiscard]] const Trail& trail_of(const Packet& packet) {
    const Account& flow = deep_->account_of(packet.group->flow);
    const bool is_new = flow.trail.matched.empty() && !missed_while_others_crossed_.contains(&flow);
    return is_new ? conversations_.of(flow) : flow.trail;
  }

  /// Whether the tunnels could not have taken half of what the lane lacks around that slot. Those that were as busy
  /// before it stopped have room only as far as their traffic has risen or fallen since.
  [[nodiscard]] bool are_too_thin(Slot slot) const {
    const double half_rate = lacked(balance_, time_of(slot) - one_second, time_of(slot) + one_second) / 4;
    if (static_cast<double>(frames_.sum({slot - slots_per_second, slot + slots_per_second})) / 2 < half_rate)
      return true;
    const std::vector<Time>& matches = deep_->all_matches();
    const auto next = std::ranges::upper_bound(matches, time_of(slot + 1));
    if (next == matches.begin()) return false;
    const Slot before = slot_holding(next[-1] - one_second) - 1;
    if (time_of(before) < matches.front()) return false;
    const auto [quietest, busiest] = range_of_rates(frames_, {before, balance_.slots().end});
    return static_cast<double>(busiest - quietest) < half_rate;
  }

  const PacketBalance& balance_;
  std::unique_ptr<PacketBalance> deep_;
  Trails conversations_;
  Series frames_;
  Series new_frames_;  // Of the tunnels that have lately appeared or doubled, and are not shown to be somebody else's.
  int64_t busiest_new_ = 0;
  std::optional<TunnelRoom> new_room_;
  boost::unordered_flat_set<const Account*> missed_while_others_crossed_;
  std::map<Slot, bool> are_too_thin_;
};

/// The room in the unlisted tunnels that reach some far probes.
class UnlistedRoom {
 public:
  UnlistedRoom(Window& window, Time lead, const PacketBalance& balance, NodeSet probes)
      : window_(window), lead_(lead), balance_(balance), probes_(probes) {}

  [[nodiscard]] bool takes(const Packet& packet) {
    if (!room_.has_frame_for(packet)) return false;
    if (!is_in_an_outage(balance_, packet.sent->at())) return room_.takes(packet);
    if (!std::exchange(has_looked_back_, true)) {
      if (std::unique_ptr<PacketBalance> deep = balance_.far_back(false))
        outage_.emplace(window_, lead_, balance_, std::move(deep), probes_, tunnels_);
    }
    if (!outage_) return false;  // The verdict is tried again.
    return outage_->may_be_in_any(packet) ? room_.takes(packet) : outage_->new_one_takes(packet);
  }

 private:
  Window& window_;
  Time lead_;
  const PacketBalance& balance_;
  NodeSet probes_;
  Tunnels tunnels_ = tunnels_reaching(window_, probes_, window_.slots);
  TunnelRoom room_{window_, lead_, sum_of(tunnels_, window_.slots)};
  bool has_looked_back_ = false;
  std::optional<OutageBesideTunnels> outage_;
};

}  // namespace

UnlistedTunnels::UnlistedTunnels(const Window& window) : window_(window) {
  const Route& route = window.route;
  const NodeSet far = route.stages[window.to];
  if (far == 0) return;
  const config::Site* site = route.network->site(route.taps[first_of(far)].probe->site);
  if (site->outside_tunnels == config::OutsideTunnels::unrelated) return;
  undeclared_ = far;
  if (window.from != source_handoffs || window.to != destination_handoffs) return;
  for_each_node((route.stages[window.from] | far) & route.on_circuits, [&](Node node) {
    if (std::ranges::count(route.network->probes, route.taps[node].probe->circuit, &config::Probe::circuit) == 2)
      two_ended_ |= only(node);
  });
}

NodeSet UnlistedTunnels::reach(Node exit) const {
  if (undeclared_ == 0) return 0;
  const NodeSet reached = reach_of(window_.route, exit) & undeclared_;
  if (!two_ended_.contains(exit)) return reached;
  // Nothing wraps a packet on such a circuit. A hub at its other end may, before one that is not.
  const bool goes_direct = (window_.route.taps[exit].partners & two_ended_) != 0;
  return goes_direct ? 0 : reached & ~two_ended_;
}

NodeSet UnlistedTunnels::reach(const Packet& packet) const {
  NodeSet reached = reach(packet.sent->node);
  // In `wan` each carrier's copy has its own fate. Elsewhere any of them delivers the packet.
  if (window_.segment == Segment::end_to_end && (window_.route.stages[window_.from] & window_.route.on_circuits) != 0) {
    for (const Sighting& copy : packet.group->within(window_.from, window_.slots)) reached |= reach(copy.node);
  }
  return reached;
}

size_t most_sampled(double packets, uint32_t one_in) {
  const double mean = packets / one_in;
  return static_cast<size_t>(std::ceil(std::min(packets, mean + 4 * std::sqrt(mean) + 2)));
}

void excuse_what_tunnels_could_hold(Window& window, Time lead, bool may_have_strangers,
                                    const std::function<PacketBalance&()>& forth, std::span<Packet> packets) {
  if (Series frames = frames_of_own_tunnels(window, may_have_strangers, forth); frames.peak() > 0) {
    TunnelRoom room(window, lead, std::move(frames));
    for (Packet& packet : packets) {
      if (may_be_disguised(window, packet) && room.takes(packet))
        packet.mark_unknown(Reason::inconclusive, window.route.stages[window.to]);
    }
  }
  if (tunnels_at(window, *window.route.track, window.to, window.slots).empty()) return;
  const UnlistedTunnels unlisted(window);
  std::list<std::pair<NodeSet, UnlistedRoom>> rooms;
  for (Packet& packet : packets) {
    const NodeSet probes = may_be_disguised(window, packet) ? unlisted.reach(packet) : 0;
    if (probes == 0) continue;
    auto room = std::ranges::find(rooms, probes, &decltype(rooms)::value_type::first);
    if (room == rooms.end()) room = rooms.emplace(room, probes, UnlistedRoom(window, lead, forth(), probes));
    if (room->second.takes(packet)) packet.mark_unknown(Reason::unlisted_tunnel, window.route.stages[window.to]);
  }
}

}  // namespace sojourn::match
