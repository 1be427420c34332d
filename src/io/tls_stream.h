// One TLS connection that carries messages, each after its length in four bytes. Private to this module.
#pragma once

#include <atomic>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>

#include "io/issued_keys.h"
#include "io/resend_guard.h"
#include "io/segment_size.h"
#include "io/tls_context.h"
#include "io/tls_engine.h"

namespace sojourn::io {

/// Pending operations keep it alive. After close() it raises no event.
class TlsStream : public std::enable_shared_from_this<TlsStream> {
 public:
  using Tcp = boost::asio::ip::tcp;

  /// The client's end, which connects once started.
  TlsStream(Tcp::socket unopened, const TlsContext& context, const Member& collector, Role own_role,
            std::shared_ptr<ReplacedKeys> replaced, std::shared_ptr<SegmentSize> segment_size);
  /// The server's end.
  TlsStream(Tcp::socket accepted, std::unique_ptr<TlsEngine> tls, std::shared_ptr<ReplacedKeys> replaced);

  /// Begins the server's handshake. `done` is called once, unless the stream is closed first.
  void accept(std::function<void(Result<>)> done);
  /// After the server's handshake: closes this, and gives the same connection on `context`, for its thread to use.
  [[nodiscard]] std::shared_ptr<TlsStream> move_to(boost::asio::io_context& context);
  void start(ConnectionEvents events);
  void send(SharedBytes message);
  void close();

  /// It stops reading the socket when `may_read` says no, until read_on().
  void read_only_while(std::function<bool()> may_read) { may_read_ = std::move(may_read); }
  void read_on();
  /// Of messages, so far. Any thread may call this.
  [[nodiscard]] uint64_t encrypted_bytes() const { return encrypted_bytes_; }

  void limit_rate(uint64_t bytes_per_second);
  /// On a probe's thin link, it includes what TCP may have to send again.
  [[nodiscard]] size_t queued_bytes();
  [[nodiscard]] uint64_t wire_bytes_sent();
  [[nodiscard]] const Identity& peer() const { return peer_; }
  [[nodiscard]] bool distrusted() const { return distrusted_; }
  [[nodiscard]] uint32_t banner() const { return tls_->banner(); }

 private:
  /// Wraps the next step of an operation, to run only if that succeeded and the stream is still open.
  template <typename Step>
  auto then(Step step);

  void limit_handshake_time();
  void resolve();
  void connect(std::vector<Tcp::endpoint> addresses);
  void begin_handshake();
  void continue_handshake();
  [[nodiscard]] std::optional<size_t> handshake_piece_bytes() const;
  void trickle(size_t piece_bytes, bool last_flight, Nanos wait);
  void identify_peer();
  void begin_messages();
  void watch_peers_key();

  void receive();
  void take_received(size_t size);
  void deliver_messages();
  void encrypt_queue();
  void flush();
  [[nodiscard]] bool is_thin() const;
  size_t look_at_flight();
  void watch_flight();

  /// True if the stream has ended.
  bool end_if_tls_failed();
  void end_with(const boost::system::error_code& error);
  void end_with(std::string cause);

  Tcp::socket socket_;
  std::unique_ptr<TlsEngine> tls_;
  std::shared_ptr<ReplacedKeys> replaced_;
  std::shared_ptr<SegmentSize> segment_size_;  // Set at the client's end.
  int segment_bytes_ = 0;
  boost::asio::steady_timer timer_;  // For the handshake's deadline, and then the checks of the peer's key.
  std::optional<Endpoint> target_;   // Set at the client's end.
  std::function<void(Result<>)> on_handshake_;
  std::shared_ptr<const ConnectionEvents> events_;  // Shared, so that an event may close the stream.
  Identity peer_;
  bool paced_ = false;
  bool is_between_collectors_ = false;
  bool ipv6_ = false;
  bool open_ = false;
  bool closed_ = false;
  bool distrusted_ = false;
  std::optional<uint64_t> rate_limit_;
  ResendGuard resend_guard_;
  std::optional<Nanos> queued_at_;  // The sender counts its turn from then, though a busy loop may write much later.
  boost::asio::steady_timer flight_timer_{socket_.get_executor()};
  uint64_t wire_bytes_ = 0;

  Bytes received_;
  size_t last_received_ = 0;
  std::function<bool()> may_read_;
  bool stopped_reading_ = false;
  std::array<uint8_t, sizeof(uint32_t)> length_{};
  std::optional<Bytes> incoming_;  // Unset while its length is being read.
  size_t filled_ = 0;              // Of the one or the other.

  std::deque<SharedBytes> queue_;
  size_t queue_bytes_ = 0;
  std::atomic<uint64_t> encrypted_bytes_ = 0;
  bool front_begun_ = false;  // Its length has been written, and it has shrunk to what is left.
  Bytes sending_;
  bool flushing_ = false;  // A write is under way, or a flush is posted.
};

}  // namespace sojourn::io
