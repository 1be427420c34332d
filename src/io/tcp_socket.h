// What Linux offers on a TCP socket beyond Asio's options. Private to this module.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>

namespace sojourn::io {

/// Call before connecting. Keeps segments to a size that is Ethernet's at most, so that pacing is as fine on any link,
/// and makes closing drop what is still queued, which would otherwise be sent outside the budget.
void prepare_for_pacing(int socket, int segment_bytes);
/// Keeps an idle connection known to firewalls, and ends one that they have dropped, within the time that a row may
/// take.
void watch_for_silence(int socket);
/// `bytes_per_second` counts payload only.
void set_pacing_rate(int socket, uint64_t bytes_per_second);
[[nodiscard]] size_t unsent_bytes(int socket);
/// Whether the far end has closed or reset the connection, though some of what it sent may be unread.
[[nodiscard]] bool has_hung_up(int socket);
/// Sends the acknowledgement that the kernel would otherwise delay.
void acknowledge_now(int socket);

struct Flight {
  size_t unacknowledged_bytes = 0;         ///< With those not yet sent.
  uint32_t resends = 0;                    ///< Segments, so far.
  std::chrono::microseconds round_trip{};  ///< Of late, and on the short side.
  std::chrono::milliseconds since_last_sent{};
  size_t segment_bytes = 1448;
  /// Of the unacknowledged segments: those that arrived behind a hole, are taken for lost, and are on their way again.
  uint32_t arrived = 0;
  uint32_t lost = 0;
  uint32_t resent = 0;
  uint64_t acknowledged_bytes = 0;  ///< So far.
  std::chrono::milliseconds since_last_acknowledged{};
};
[[nodiscard]] Flight flight_of(int socket);

/// With Ethernet, TCP and IP headers and retransmissions.
[[nodiscard]] uint64_t wire_bytes_sent(int socket, bool ipv6);

}  // namespace sojourn::io
