// Lets in as much of each channel as the collector allows. The rest waits unanswered, which stops each probe at its
// window. So a slow cluster is sent less and refuses nothing, and a live batch never queues behind much backlog.
#pragma once

#include "batch/link/messages.h"

namespace sojourn::batch {

/// Times are on the steady clock.
class Turnstile {
 public:
  /// A report that is being saved.
  struct Ticket {
    Channel channel = Channel::live;
    size_t bytes = 0;
  };

  void allow(const Allowance& allowance, Nanos now);
  [[nodiscard]] bool has_room(Channel channel, Nanos now) const;
  /// `age` is how long ago the report fell due.
  [[nodiscard]] Ticket enter(Channel channel, size_t bytes, Nanos age, Nanos now);
  void leave(const Ticket& ticket);

 private:
  Allowance allowance_;
  std::array<size_t, channel_count> bytes_inside_{};
  size_t backlog_inside_ = 0;
  size_t live_owed_ = allowance_.live_per_old;  // Reports that are to pass before the next of a trickle.
  Nanos live_until_{};
  Nanos backlog_until_{};
  Nanos trickles_until_{};
  Nanos widening_since_{};
};

}  // namespace sojourn::batch
