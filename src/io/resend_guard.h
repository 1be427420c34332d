// Tells a sender on a thin link when TCP may send something again. Private to this module.
//
// There one segment fills what a budget allows in 100 ms, and the kernel's pacing cannot keep a resend apart from new
// data: it halves its gap after an idle spell, and its timers ignore it. But a resend gives warning, since its segment
// is overdue first. A sender that holds back from then until a gap after the resend leaves it a window of its own.
#pragma once

#include <deque>

#include "base/time.h"
#include "io/tcp_socket.h"

namespace sojourn::io {

/// Times are on the steady clock.
class ResendGuard {
 public:
  /// A budget's window, and a margin for queues.
  static constexpr Nanos gap = 110ms;

  void note_write(size_t bytes, Nanos now);
  /// The bytes that may soon leave again, or 1 while their turn is kept free. Write nothing new unless it is 0.
  [[nodiscard]] size_t look(const Flight& flight, uint64_t bytes_per_second, Nanos now);
  /// More is overdue than a window holds.
  [[nodiscard]] bool expects_several_resends() const { return several_; }
  /// What the kernel's rate should be divided by, to keep those resends a gap apart.
  [[nodiscard]] int slowdown() const;
  /// As of the last look.
  [[nodiscard]] bool awaits_acknowledgement() const { return !writes_.empty(); }

 private:
  struct Write {
    size_t bytes = 0;
    Nanos at{};
  };

  [[nodiscard]] size_t segments_in_doubt(const Flight& flight, Nanos now) const;

  std::deque<Nanos> resent_at_;  // Of the resends that are on their way.
  std::deque<Write> writes_;     // Not yet wholly acknowledged.
  size_t written_bytes_ = 0;     // Their sum.
  Nanos written_at_{};
  uint32_t resends_ = 0;
  bool several_ = false;
  bool is_short_way_ = true;
  Nanos quiet_until_{};
};

}  // namespace sojourn::io
