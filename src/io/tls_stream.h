// One TLS connection that carries messages, each after its length in four bytes. Private to this module.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <optional>

#include "io/tls_context.h"

namespace sojourn::io {

/// Pending operations keep it alive. After close() it raises no event.
class TlsStream : public std::enable_shared_from_this<TlsStream> {
 public:
  using Tcp = boost::asio::ip::tcp;

  TlsStream(Tcp::socket socket, const TlsContext& context);

  /// Makes this the client's end, which connects once started.
  void aim_at(const Member& collector, bool paced);
  /// Makes this the server's end. `done` is called once, unless the stream is closed first.
  void accept(std::function<void(Result<>)> done);
  void start(ConnectionEvents events);
  void send(SharedBytes message);
  void close();

  void limit_rate(uint64_t bytes_per_second);
  [[nodiscard]] size_t queued_bytes();
  [[nodiscard]] uint64_t wire_bytes_sent();
  [[nodiscard]] const Identity& peer() const { return peer_; }
  [[nodiscard]] bool distrusted() const { return distrusted_; }

 private:
  struct Outgoing {
    uint32_t size = 0;
    SharedBytes message;
  };

  /// Wraps the next step of an operation, to run only if that succeeded and the stream is still open.
  template <typename Step>
  auto then(Step step);
  [[nodiscard]] Tcp::socket& socket() { return tls_.next_layer(); }

  void limit_handshake_time();
  void resolve();
  void connect(const Tcp::resolver::results_type::const_iterator& address);
  void shake_hands(boost::asio::ssl::stream_base::handshake_type side);
  void identify_peer();
  void begin_messages();
  void read_message();
  void write_queue();
  void end_with(const boost::system::error_code& error);
  void end_with(std::string cause);

  boost::asio::ssl::stream<Tcp::socket> tls_;
  boost::asio::steady_timer handshake_deadline_;
  Tcp::resolver resolver_;
  std::optional<Endpoint> target_;  // Set at the client's end.
  std::function<void(Result<>)> on_handshake_;
  std::shared_ptr<const ConnectionEvents> events_;  // Shared, so that an event may close the stream.
  Identity peer_;
  bool paced_ = false;
  bool ipv6_ = false;
  bool open_ = false;
  bool closed_ = false;
  bool distrusted_ = false;
  std::optional<uint64_t> rate_limit_;
  uint64_t wire_bytes_ = 0;

  uint32_t incoming_size_ = 0;
  Bytes incoming_;
  std::deque<Outgoing> queue_;
  size_t queue_bytes_ = 0;    // Not yet written.
  size_t front_written_ = 0;  // Of the first message in the queue, its length included.
  bool writing_ = false;
};

}  // namespace sojourn::io
