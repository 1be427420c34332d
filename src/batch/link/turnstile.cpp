#include "batch/link/turnstile.h"

#include <algorithm>

namespace sojourn::batch {
namespace {

constexpr size_t bytes_for_a_report = 4 << 10;
/// How long the backlog counts as coming after a report, and goes on trickling after it was last told to.
constexpr Nanos memory = 1s;
/// Longer than any stall of an overloaded collector, which must not pass for the end of live traffic.
constexpr Nanos live_memory = 10s;
/// Seconds that can still be on time read input this old.
constexpr Nanos pressing_age = 20s;
/// Beside live batches the backlog starts at one report at a time, and gets one more in each of these.
constexpr Nanos widening_step = 200ms;

}  // namespace

void Turnstile::allow(const Allowance& allowance, Nanos now) {
  allowance_ = allowance;
  if (allowance.trickles) widening_since_ = trickles_until_ = now + memory;
}

bool Turnstile::has_room(Channel channel, Nanos now) const {
  const size_t most_bytes = channel == Channel::live ? allowance_.live_bytes : allowance_.backlog_bytes;
  if (bytes_inside_.at(static_cast<size_t>(channel)) >= most_bytes) return false;
  if (channel == Channel::live || now >= live_until_ || live_owed_ == 0) return true;
  return now >= trickles_until_ && backlog_inside_ <= static_cast<size_t>((now - widening_since_) / widening_step);
}

Turnstile::Ticket Turnstile::enter(Channel channel, size_t bytes, Nanos age, Nanos now) {
  const Ticket ticket{channel, bytes + bytes_for_a_report};
  bytes_inside_.at(static_cast<size_t>(channel)) += ticket.bytes;
  if (channel == Channel::live) {
    live_until_ = now + live_memory;
    live_owed_ -= live_owed_ > 0 ? 1 : 0;
    return ticket;
  }
  if (now >= std::exchange(backlog_until_, now + memory) && backlog_inside_ == 0)
    widening_since_ = std::max(now, trickles_until_);
  ++backlog_inside_;
  live_owed_ = age < pressing_age ? allowance_.live_per_recent : allowance_.live_per_old;
  return ticket;
}

void Turnstile::leave(const Ticket& ticket) {
  bytes_inside_.at(static_cast<size_t>(ticket.channel)) -= ticket.bytes;
  if (ticket.channel == Channel::backlog) --backlog_inside_;
}

}  // namespace sojourn::batch
