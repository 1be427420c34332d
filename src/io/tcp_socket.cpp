// A file of its own, since the kernel's full tcp_info clashes with the C library's, which Asio includes.
#include "io/tcp_socket.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>

namespace sojourn::io {
namespace {

template <typename T>
void set_option(int socket, int level, int name, const T& value) {
  ::setsockopt(socket, level, name, &value, sizeof value);
}

/// Zeros if the socket cannot say.
tcp_info info_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  return ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 ? info : tcp_info{};
}

}  // namespace

void prepare_for_pacing(int socket, int segment_bytes) {
  set_option(socket, IPPROTO_TCP, TCP_MAXSEG, segment_bytes);
  // Cubic takes a carrier's loss for congestion, and on a long link then cannot fill even the budget. Where the kernel
  // does not offer BBR the usual choice stays.
  set_option(socket, IPPROTO_TCP, TCP_CONGESTION, "bbr");
  set_option(socket, SOL_SOCKET, SO_LINGER, linger{.l_onoff = 1, .l_linger = 0});
}

void watch_for_silence(int socket) {
  constexpr int probing_seconds = 1;
  constexpr unsigned patience_ms = 4000;
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, probing_seconds);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, probing_seconds);
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, patience_ms);
}

void set_pacing_rate(int socket, uint64_t bytes_per_second) {
  set_option(socket, SOL_SOCKET, SO_MAX_PACING_RATE, bytes_per_second);
}

size_t unsent_bytes(int socket) {
  int bytes = 0;
  return ::ioctl(socket, SIOCOUTQNSD, &bytes) == 0 ? bytes : 0;
}

bool has_hung_up(int socket) {
  pollfd watch{.fd = socket, .events = POLLRDHUP};
  return ::poll(&watch, 1, 0) > 0;
}

void acknowledge_now(int socket) { set_option(socket, IPPROTO_TCP, TCP_QUICKACK, 1); }

Flight flight_of(int socket) {
  int bytes = 0;
  if (::ioctl(socket, SIOCOUTQ, &bytes) != 0) return {};
  const tcp_info info = info_of(socket);
  const uint32_t round_trip =
      std::clamp(info.tcpi_min_rtt, info.tcpi_rtt - std::min(info.tcpi_rtt, info.tcpi_rttvar), info.tcpi_rtt);
  return {.unacknowledged_bytes = static_cast<size_t>(bytes),
          .resends = info.tcpi_total_retrans,
          .round_trip = std::chrono::microseconds(round_trip),
          .since_last_sent = std::chrono::milliseconds(info.tcpi_last_data_sent),
          .segment_bytes = std::max(info.tcpi_snd_mss, 1U),
          .arrived = info.tcpi_sacked,
          .lost = info.tcpi_lost,
          .resent = info.tcpi_retrans,
          .acknowledged_bytes = info.tcpi_bytes_acked,
          .since_last_acknowledged = std::chrono::milliseconds(info.tcpi_last_ack_recv)};
}

uint64_t wire_bytes_sent(int socket, bool ipv6) {
  const tcp_info info = info_of(socket);
  const uint64_t header_bytes = 14 + (ipv6 ? 40 : 20) + ((info.tcpi_options & TCPI_OPT_TIMESTAMPS) != 0 ? 32 : 20);
  return info.tcpi_bytes_sent + header_bytes * info.tcpi_segs_out;
}

}  // namespace sojourn::io
