// What both directions' counts say of one subnet at the far site: whether it gets its packets, and what comes back.
#pragma once

#include "match/fate/loss/volumes.h"
#include "match/fate/spells.h"

namespace sojourn::match {

/// A stage sees nothing of some packets if it counts under this share of them. Slow packets reach a subnet's old place
/// for seconds, counts are rounded, and a tap may repeat each frame.
inline constexpr int64_t trickle = 8;
/// Fewer packets in a row may all be lost by chance, and fewer answers may be strays or slow.
inline constexpr int64_t least_run = 6;
inline constexpr int64_t least_answers = 4;

inline packet::Place to_subnet(const Address& host) { return packet::place_of(host, packet::destination_place); }
inline packet::Place from_subnet(const Address& host) { return packet::place_of(host, packet::source_place); }

/// The slots, up to an end of the window, in which a subnet gets nothing.
struct Silence {
  SlotRange slots;
  int64_t asked = 0;        ///< The packets sent to it.
  int64_t asked_alone = 0;  ///< Those that would have arrived, to judge by other subnets'.
};

/// A subnet is named by any of its hosts.
class Whereabouts {
 public:
  /// Answers are looked for at the near stage, and with `everywhere` at those in between.
  Whereabouts(const Window& window, SlotRange slots, bool everywhere);

  /// The most slots that a packet usually takes.
  [[nodiscard]] Slot trip() const { return trip_; }

  /// The one that runs to the window's end, or else from its start, in which most is sent and least arrives.
  [[nodiscard]] Silence silence_of(const Address& host, SlotRange within, bool to_the_end) const;
  /// Whether the far stage saw any packet to or from it.
  [[nodiscard]] bool is_behind(const Address& host) const {
    return arrived_[to_subnet(host)].sum(slots_) > 0 || left(from_subnet(host)) > 0;
  }
  /// Whether other packets arrived just after one to the subnet left.
  [[nodiscard]] bool is_overtaken(const Address& host) const;
  [[nodiscard]] bool is_most_of_the_traffic(const Silence& silence) const {
    return sent_.all().sum(silence.slots) < 2 * silence.asked;
  }

  /// The packets from a place that the far stage saw leave.
  [[nodiscard]] int64_t left(packet::Place source) const { return left_[source].sum(slots_); }
  /// Those that came back in these slots, if it saw next to none leave. Any that it may have missed while it was blind
  /// are not `sure`.
  [[nodiscard]] int64_t strangers(packet::Place source, SlotRange slots, bool sure = true) const;
  /// Whether the subnet's packets went round the far stage even while that saw the packets sent to it.
  [[nodiscard]] bool answers_another_way(const Address& host, SlotRange silent) const;
  /// False for a far stage that sees only what arrives.
  [[nodiscard]] bool sees_the_way_back(const Address& host) const;

  /// Whether a NAT or a tunnel sends back about as much as the subnet is asked, at some time in its silence.
  [[nodiscard]] bool hears_a_gateway(const Address& host, SlotRange silent, bool sure) const;
  /// Whether the way back, which carries other subnets' packets at other times, fell silent in the subnet's silence.
  [[nodiscard]] bool hears_nobody(const Address& host, SlotRange silent) const;

 private:
  [[nodiscard]] int64_t singled_out(const Address& host, Slot slot) const;
  [[nodiscard]] Series heard_from_others(const Address& host) const;

  SlotRange slots_;
  Slot trip_;
  bool by_samples_;
  Volumes sent_;
  Volumes arrived_;
  Volumes left_;
  std::vector<Volumes> heard_;  // The near stage's first.
  Spells far_blind_;
};

}  // namespace sojourn::match
