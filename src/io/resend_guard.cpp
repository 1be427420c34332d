#include "io/resend_guard.h"

#include <algorithm>
#include <utility>

#include "base/thin_link.h"

namespace sojourn::io {

void ResendGuard::note_write(size_t bytes, Nanos now) {
  writes_.push_back({bytes, now});
  written_bytes_ += bytes;
  written_at_ = now;
}

size_t ResendGuard::look(const Flight& flight, uint64_t bytes_per_second, Nanos now) {
  while (!writes_.empty() && written_bytes_ - writes_.front().bytes >= flight.unacknowledged_bytes) {
    written_bytes_ -= writes_.front().bytes;
    writes_.pop_front();
  }
  constexpr Nanos jitter = 5ms;
  const Nanos turn = bytes_per_second > two_chunks_bytes_per_second ? gap / 2 : gap;
  // The turn after a resend counts from when it left, and so does that after a write which the kernel held up.
  const Nanos sent_at = now - flight.since_last_sent;
  if (std::exchange(resends_, flight.resends) != flight.resends || sent_at - written_at_ > jitter)
    quiet_until_ = std::max(quiet_until_, sent_at + turn * (several_ ? slowdown : 1));

  // With two segments out, TCP repeats the last after two round trips. On a short way only one may be out.
  const Nanos allowed = 2 * flight.round_trip < gap ? 0ns : flight.round_trip + jitter;
  const bool overdue = !writes_.empty() && now - writes_.front().at >= allowed;
  // Lone losses are repaired a turn apart, each when the next chunk arrives. A run of them would be repaired at once.
  const bool lost_a_run =
      overdue && !flight.is_repairing && now - writes_.front().at > flight.round_trip + turn * 5 / 4;
  several_ = overdue && (several_ || (lost_a_run && flight.unacknowledged_bytes > bytes_per_second * gap / 1s));
  if (overdue) return flight.unacknowledged_bytes;
  return now < quiet_until_ ? 1 : 0;
}

}  // namespace sojourn::io
