// Keeps a probe from making slow collectors slower (docs/probe.md).
//
// A collector that is short of CPU falls silent now and then, as a dead one does for good. Dialling afresh is the
// quickest way out of a fault, but costs a collector a handshake, and a whole fleet does so at once. So a probe may
// throw away a few connections freely, and after that it holds on to those that it has.
#pragma once

#include <algorithm>

#include "base/loop.h"

namespace sojourn::probe {

class Backoff {
 public:
  /// The probe has hung up on a collector that had shaken hands with it.
  void note_dropped_connection(Loop& loop) {
    const Nanos now = loop.steady_now();
    forgiven_at_ = std::min(std::max(forgiven_at_, now) + time_to_forgive, now + most_counted * time_to_forgive);
    if (is_on(now)) rest(loop, first_rest * (1 << ((forgiven_at_ - now - 1ns) / time_to_forgive - free_drops)));
  }
  /// This costs a collector little, and the next may find one that works.
  void note_vain_dial(Loop& loop) {
    if (is_on(loop.steady_now())) rest(loop, 2 * first_rest);
  }

  [[nodiscard]] bool is_on(Nanos now) const { return forgiven_at_ - now > free_drops * time_to_forgive; }
  /// Whether a probe that still has a connection must not dial yet.
  [[nodiscard]] bool rests(Nanos now) const { return now < rested_at_; }

 private:
  /// A fault costs up to three, with the return to the preferred collectors.
  static constexpr int free_drops = 6;
  static constexpr int most_counted = free_drops + 4;
  static constexpr Nanos time_to_forgive = 20s;
  static constexpr Nanos first_rest = 1s;

  /// Chance keeps a fleet from dialling together.
  void rest(Loop& loop, Nanos about) {
    rested_at_ = std::max(rested_at_, loop.steady_now() + about / 2 + Nanos(loop.random() % about.count()));
  }

  Nanos forgiven_at_{};  // When no dropped connection counts any more.
  Nanos rested_at_{};
};

}  // namespace sojourn::probe
