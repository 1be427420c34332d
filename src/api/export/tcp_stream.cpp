#include "api/export/tcp_stream.h"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <csignal>

namespace sojourn::api {
namespace {

constexpr int poll_period_ms = 2;
/// Linux allows no more. A connection that outlasts a cut needs no row sent again.
constexpr int most_unanswered_probes = 127;

int events_of(FILE* stream, int16_t wanted, int timeout_ms) {
  pollfd watched{.fd = fileno(stream), .events = wanted};
  return poll(&watched, 1, timeout_ms) > 0 ? watched.revents : 0;
}

}  // namespace

Result<FILE*> open_tcp_stream(const Endpoint& endpoint) {
  using boost::asio::ip::tcp;
  std::signal(SIGPIPE, SIG_IGN);
  boost::asio::io_context context;
  tcp::socket socket(context);
  boost::system::error_code error;
  const auto addresses = tcp::resolver(context).resolve(endpoint.host, std::to_string(endpoint.port), error);
  if (!error) boost::asio::connect(socket, addresses, error);
  if (!error) error = socket.set_option(tcp::socket::keep_alive(true), error);
  if (error) return fail("{}", error.message());
  for (const auto& [option, value] :
       {std::pair(TCP_KEEPIDLE, 1), {TCP_KEEPINTVL, 1}, {TCP_KEEPCNT, most_unanswered_probes}}) {
    if (setsockopt(socket.native_handle(), IPPROTO_TCP, option, &value, sizeof value) != 0)
      return fail("{}", std::strerror(errno));
  }
  FILE* stream = fdopen(socket.release(), "wb");
  if (stream == nullptr) return fail("{}", std::strerror(errno));
  return stream;
}

Result<> await_acknowledgement(FILE* stream) {
  for (int wait_ms = 0, unacknowledged = 1; unacknowledged > 0; wait_ms = poll_period_ms) {
    if (events_of(stream, 0, wait_ms) != 0) return fail("the connection was lost");
    if (ioctl(fileno(stream), SIOCOUTQ, &unacknowledged) != 0) return fail("{}", std::strerror(errno));
  }
  return {};
}

Nanos time_since_acknowledgement(FILE* stream) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(fileno(stream), IPPROTO_TCP, TCP_INFO, &info, &size);
  return std::chrono::milliseconds(info.tcpi_last_ack_recv);
}

bool is_closed_by_peer(FILE* stream) { return events_of(stream, POLLRDHUP, 0) == POLLRDHUP; }

}  // namespace sojourn::api
