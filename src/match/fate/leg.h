// Pairs identical packets between two stages on the best evidence that there is: transport checksums, then the range
// of delays that lone packets took at the time, then the loss wait alone.
#pragma once

#include "match/fate/pairing.h"

namespace sojourn::match {

/// Both stages' blocks in the window must have been joined.
class Leg {
 public:
  Leg(const Window& window, Stage from, Stage to);

  /// Widens the range of lone packets' delays, whose sample may have missed this one.
  void stretch_to(const PlainPacket& packet);

  /// Judges the senders in `judged`. Copies of them are known to travel up to `echo` behind. The answer lasts until the
  /// next call.
  const Pairing& pair(std::span<const Passage> senders, std::span<const Passage> arrivals, SlotRange judged,
                      Time echo = 0);

 private:
  /// The delays of some packets.
  struct Spread {
    DelayRange range{INT64_MAX, INT64_MIN};
    size_t packets = 0;

    void include(Time delay) { include({{delay, delay}, 1}); }
    void include(const Spread& other);
  };
  struct Hop {
    NodeSet ends = 0;
    Spread spread;
  };

  Spread& spread_of(const Sighting& sent, const Sighting& arrival);
  void measure(SlotRange sent_in);
  void listen_for_echoes();
  void look_for_overdue_packets();
  [[nodiscard]] Spread spread_between(NodeSet nodes) const;
  void pair_by_time(std::span<const Passage> senders, std::span<const Passage> arrivals, const PairingRules& rules,
                    const Spread& spread, Pairing& pairing);
  bool pair_by_check(std::span<const Passage> senders, std::span<const Passage> arrivals, const PairingRules& rules,
                     Spread spread);

  const Window& window_;
  Stage from_;
  Stage to_;
  PairingRules rules_;
  std::vector<Blindness> blind_;
  std::vector<Hop> hops_;

  Pairing pairing_;
  Pairing alternative_;
};

}  // namespace sojourn::match
