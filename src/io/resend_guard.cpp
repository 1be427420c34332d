#include "io/resend_guard.h"

#include <algorithm>
#include <utility>

#include "base/thin_link.h"

namespace sojourn::io {
namespace {

constexpr Nanos jitter = 5ms;

}  // namespace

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
  const Nanos turn = bytes_per_second > two_chunks_bytes_per_second ? gap / 2 : gap;
  // The turn after a resend counts from when it left, and so does that after a write which the kernel held up.
  const Nanos sent_at = now - flight.since_last_sent;
  const uint32_t new_resends = flight.resends - std::exchange(resends_, flight.resends);
  resent_at_.insert(resent_at_.end(), std::min(new_resends, flight.resent), sent_at);
  while (resent_at_.size() > flight.resent) resent_at_.pop_front();
  if (new_resends > 0 || sent_at - written_at_ > jitter)
    quiet_until_ = std::max({quiet_until_, sent_at + turn * slowdown(), written_at_ + gap});

  // With two segments out, TCP repeats the last after two round trips. On a short way only one may be out.
  is_short_way_ = 2 * flight.round_trip < gap;
  const Nanos allowed = is_short_way_ ? 0ns : flight.round_trip + jitter;
  const bool overdue = !writes_.empty() && now - writes_.front().at >= allowed;
  // Lone losses are repaired a turn apart, each when the next chunk arrives. A run of them would be repaired at once.
  // During a repair the oldest write is always long overdue, so only a count shows another run.
  const bool is_repairing = flight.arrived > 0 || flight.resent > 0;
  const bool lost_a_run = is_repairing ? std::cmp_greater(segments_in_doubt(flight, now - turn / 4), gap / turn)
                                       : overdue && now - writes_.front().at > flight.round_trip + turn * 5 / 4;
  several_ = overdue && (several_ || (lost_a_run && flight.unacknowledged_bytes > bytes_per_second * gap / 1s));
  if (overdue && (allowed == 0ns || several_ || segments_in_doubt(flight, now) > 0)) return flight.unacknowledged_bytes;
  return now < quiet_until_ ? 1 : 0;
}

/// The kernel halves its own gap, and sizes it by the segment before. Where several chunks are out, that may be a short
/// one, with a full one behind it.
int ResendGuard::slowdown() const {
  if (!several_) return 1;
  return is_short_way_ ? 3 : 6;
}

/// Those that may be resent before long. What arrived behind a hole will not be, and a resend gives warning in its
/// turn. Waiting for the hole to close instead would cost a round trip for each loss.
size_t ResendGuard::segments_in_doubt(const Flight& flight, Nanos now) const {
  // The news of an arrival may come a little early, and must not stand for another segment.
  const Nanos due = now - flight.round_trip + (flight.arrived > 0 ? jitter : -jitter);
  size_t segments = 0;
  for (const Write& write : writes_) {
    if (write.at <= due) segments += (write.bytes + flight.segment_bytes - 1) / flight.segment_bytes;
  }
  const auto is_recent = [&](Nanos at) { return now - at < flight.round_trip + jitter; };
  const auto on_their_way = static_cast<size_t>(std::ranges::count_if(resent_at_, is_recent));
  const size_t unanswered = std::max<size_t>(segments - std::min<size_t>(segments, flight.arrived), flight.lost);
  return unanswered - std::min(unanswered, on_their_way);
}

}  // namespace sojourn::io
