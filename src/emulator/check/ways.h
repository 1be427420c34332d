// Whether the captures show a packet's way. A hub's taps see a group's copies for every receiver, and a frame does not
// say whose it is. And where a hub's tap misses frames, one that was seen alone may have been coming or going.
//
// So this plays the packet again for the other receivers, and asks whether a second way fits the frames of them all.
#pragma once

#include <boost/container/small_vector.hpp>

#include "emulator/check/troubles.h"
#include "emulator/layout.h"

namespace sojourn::emulator {

struct HubFrame {
  size_t tap = 0;
  Nanos at{};
  FlowKey flow;
  uint8_t copies = 1;  ///< That the tap made.
};

/// A frame that begins no step of this segment on the route, though a way that fits says that it does.
struct SpareFrame : HubFrame {
  results::Segment segment;
  bool is_a_copy = false;  ///< A tap made it.
};

struct WayDoubts {
  bool is_shared = false;  ///< Its group has other receivers.
  bool of_steps = false;   ///< Its frames fit more than one way, or would if a troubled tap had missed one.
  bool of_wan = false;     ///< The copy that left the source may be another receiver's.
  /// Several ways fit though all taps are healthy, and what they remember does not rule the others out.
  bool is_lasting = false;
  bool is_declared = false;   ///< Its `fed_by` leaves one site from which its receiver can have had it.
  bool is_unclaimed = false;  ///< It went missing, and the hand-off that it was bound for cannot remember its sender.
  bool is_unjoined = false;   ///< No probe of the receiver can.
  bool is_unjoined_at_edges = false;
  boost::container::small_vector<SpareFrame, 4> spares;
};

class RouteWays {
 public:
  /// `emulation` must outlive this.
  RouteWays(const Emulation& emulation, const Route& route);

  /// Give each of the route's packets once, in the order in which they are made.
  [[nodiscard]] WayDoubts doubts_of(const Packet& packet, const Troubles& troubles);

 private:
  struct Frame : HubFrame {
    bool leaves = false;
    bool is_own = false;  ///< It is on the way to this route's receiver.
  };
  using Frames = boost::container::small_vector<Frame, 4>;
  /// When a tap of the receiver first and last saw a sender's packets, since its probe started.
  struct Arrivals {
    Nanos first{};
    Nanos last{};
  };

  struct Group {
    bool has_other_receivers = false;
    uint32_t senders = 0;
    /// What `fed_by` allows the receiver.
    bool may_come_direct = true;
    std::set<size_t> feeders;
    bool has_one_declared_feeder = false;
    /// The routes to other receivers that share a hub with this one, less those that pass it alike.
    std::vector<const Route*> beside;
  };

  void heed_fed_by(uint32_t number, Group& group) const;
  void heed(const Feeders& declared, Group& group) const;
  void note_other_receiver(const Route& other, Group& group) const;
  void add_frames(const Route& route, const Packet& packet, int stage, Frames& frames) const;
  [[nodiscard]] Frames frames_of(const Packet& packet) const;
  [[nodiscard]] bool may_turn_round_at(size_t hub, const Packet& packet, const Troubles& troubles) const;
  [[nodiscard]] size_t ways_of_an_arrival(const Packet& packet, const Frames& frames, const Troubles& troubles) const;
  [[nodiscard]] bool keeps_to_one_hub(const Packet& packet, const Frames& frames) const;
  [[nodiscard]] bool is_remembered(const Packet& packet, int stage, const Troubles& troubles,
                                   std::optional<uint8_t> ordinal = {}) const;
  void doubt_the_branch(const Packet& packet, const Frames& frames, const Troubles& troubles, WayDoubts& doubts) const;
  void doubt_lone_frames(const Frames& frames, const Troubles& troubles, WayDoubts& doubts) const;
  void doubt_routed_copies(const Packet& packet, const Troubles& troubles, WayDoubts& doubts) const;
  void doubt_a_guest(const Packet& packet, WayDoubts& doubts) const;
  void note_arrival(const Packet& packet, const Troubles& troubles);

  const Emulation& emulation_;
  const Route& route_;
  std::set<size_t> hubs_;
  std::map<uint32_t, Group> groups_;                                   // By number.
  std::map<std::tuple<Address, Address, size_t>, Arrivals> arrivals_;  // By group, sender and tap.
};

}  // namespace sojourn::emulator
