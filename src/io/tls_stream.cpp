#include "io/tls_stream.h"

#include <boost/asio/post.hpp>
#include <boost/asio/read.hpp>
#include <boost/container/static_vector.hpp>

#include "base/time.h"
#include "io/certificate.h"
#include "io/tcp_socket.h"

namespace sojourn::io {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

constexpr Nanos handshake_limit = 10s;
constexpr size_t length_bytes = sizeof(uint32_t);

/// The peer sent an alert that blames our certificate.
bool is_certificate_alert(const error_code& error) {
  if (error.category() != asio::error::get_ssl_category()) return false;
  const int alert = ERR_GET_REASON(error.value()) - SSL_AD_REASON_OFFSET;
  return (alert >= SSL_AD_BAD_CERTIFICATE && alert <= SSL_AD_CERTIFICATE_UNKNOWN) || alert == SSL_AD_UNKNOWN_CA ||
         alert == SSL_AD_DECRYPT_ERROR || alert == SSL_AD_CERTIFICATE_REQUIRED;
}

}  // namespace

template <typename Step>
auto TlsStream::then(Step step) {
  return [self = shared_from_this(), step = std::move(step)](const error_code& error, const auto&... outcome) {
    if (self->closed_) return;
    if (error) return self->end_with(error);
    step(outcome...);
  };
}

TlsStream::TlsStream(Tcp::socket socket, const TlsContext& context)
    : tls_(std::move(socket), *context), handshake_deadline_(tls_.get_executor()), resolver_(tls_.get_executor()) {
  SSL_set_min_proto_version(tls_.native_handle(), TLS1_3_VERSION);
}

void TlsStream::aim_at(const Member& collector, bool paced) {
  target_ = collector.address;
  peer_ = {Role::collector, collector.name};
  paced_ = paced;
}

void TlsStream::accept(std::function<void(Result<>)> done) {
  on_handshake_ = std::move(done);
  limit_handshake_time();
  shake_hands(asio::ssl::stream_base::server);
}

void TlsStream::start(ConnectionEvents events) {
  events_ = std::make_shared<const ConnectionEvents>(std::move(events));
  asio::post(tls_.get_executor(), [self = shared_from_this()] {
    if (self->closed_) return;
    if (self->target_) return self->resolve();
    self->begin_messages();
  });
}

void TlsStream::limit_handshake_time() {
  handshake_deadline_.expires_after(handshake_limit);
  handshake_deadline_.async_wait([self = shared_from_this()](const error_code& cancelled) {
    if (!cancelled && !self->open_) self->end_with("the handshake timed out");
  });
}

void TlsStream::resolve() {
  limit_handshake_time();
  error_code not_numeric;
  const auto address = asio::ip::make_address(target_->host, not_numeric);
  if (!not_numeric) return connect(Tcp::resolver::results_type::create({address, target_->port}, {}, {}).begin());
  resolver_.async_resolve(target_->host, std::to_string(target_->port),
                          then([this](const Tcp::resolver::results_type& addresses) { connect(addresses.begin()); }));
}

// Not Asio's own walk through the addresses, which leaves no moment to set options on a socket before it connects.
void TlsStream::connect(const Tcp::resolver::results_type::const_iterator& address) {
  error_code error;
  std::ignore = socket().close(error);
  std::ignore = socket().open(address->endpoint().protocol(), error);
  if (!error && paced_) prepare_for_pacing(socket().native_handle());
  if (!error && rate_limit_) limit_rate(*rate_limit_);
  socket().async_connect(address->endpoint(), [self = shared_from_this(), address](const error_code& failure) {
    if (self->closed_) return;
    if (!failure) return self->shake_hands(asio::ssl::stream_base::client);
    if (const auto next = std::next(address); next != Tcp::resolver::results_type::const_iterator()) {
      return self->connect(next);
    }
    self->end_with(failure);
  });
}

void TlsStream::shake_hands(asio::ssl::stream_base::handshake_type side) {
  error_code already_gone;  // The handshake reports that.
  std::ignore = socket().set_option(Tcp::no_delay(true), already_gone);
  ipv6_ = socket().local_endpoint(already_gone).address().is_v6();
  tls_.async_handshake(side, then([this] { identify_peer(); }));
}

void TlsStream::identify_peer() {
  handshake_deadline_.cancel();
  const auto proved = identity_in(*SSL_get0_peer_certificate(tls_.native_handle()));
  distrusted_ = !proved || (target_ && *proved != peer_);
  if (!proved) return end_with(proved.error().message);
  if (distrusted_) {
    return end_with(fmt::format("its certificate is that of {} {}, not of collector {}", name_of(proved->role),
                                proved->name, peer_.name));
  }
  peer_ = *proved;
  open_ = true;
  if (target_) return begin_messages();
  std::exchange(on_handshake_, nullptr)({});
}

void TlsStream::begin_messages() {
  if (const auto events = events_; events->on_open) events->on_open();
  if (closed_) return;
  if (!writing_) write_queue();
  read_message();
}

void TlsStream::read_message() {
  asio::async_read(tls_, asio::buffer(&incoming_size_, length_bytes), then([this](size_t) {
                     if (incoming_size_ > events_->largest_message) {
                       return end_with(fmt::format("a message of {} bytes is over the limit of {}", incoming_size_,
                                                   events_->largest_message));
                     }
                     incoming_.resize(incoming_size_);
                     asio::async_read(tls_, asio::buffer(incoming_), then([this](size_t) {
                                        const auto events = events_;
                                        events->on_message(std::exchange(incoming_, {}));
                                        if (!closed_) read_message();
                                      }));
                   }));
}

void TlsStream::send(SharedBytes message) {
  if (closed_) return;
  queue_bytes_ += length_bytes + message.size();
  queue_.push_back({static_cast<uint32_t>(message.size()), std::move(message)});
  if (writing_ || !open_) return;
  // Not at once, so that the messages of one turn of the loop share a record.
  writing_ = true;
  asio::post(tls_.get_executor(), [self = shared_from_this()] { self->write_queue(); });
}

void TlsStream::write_queue() {
  writing_ = !closed_ && !queue_.empty();
  if (!writing_) return;
  boost::container::static_vector<asio::const_buffer, 32> pieces;
  size_t skip = front_written_;
  for (auto next = queue_.begin(); next != queue_.end() && pieces.size() + 2 <= pieces.capacity(); ++next) {
    for (const asio::const_buffer piece :
         {asio::const_buffer(&next->size, length_bytes), asio::const_buffer(next->message.view().data(), next->size)}) {
      if (piece.size() > skip) pieces.push_back(piece + skip);
      skip -= std::min(skip, piece.size());
    }
  }
  tls_.async_write_some(pieces, [self = shared_from_this()](const error_code& error, size_t written) {
    // The read that is always pending fails too, and may first find an alert that names the cause.
    if (error || self->closed_) return;
    self->queue_bytes_ -= written;
    self->front_written_ += written;
    while (!self->queue_.empty() && self->front_written_ >= length_bytes + self->queue_.front().size) {
      self->front_written_ -= length_bytes + self->queue_.front().size;
      self->queue_.pop_front();
    }
    self->write_queue();
  });
}

void TlsStream::end_with(const error_code& error) {
  if (const long verdict = SSL_get_verify_result(tls_.native_handle()); verdict != X509_V_OK) {
    distrusted_ = true;
    return end_with(fmt::format("its certificate is not valid under this machine's authority ({})",
                                X509_verify_cert_error_string(verdict)));
  }
  distrusted_ = is_certificate_alert(error);
  if (distrusted_) return end_with(fmt::format("it refused this machine's certificate ({})", error.message()));
  const bool ended = error == asio::error::eof || error == asio::ssl::error::stream_truncated;
  end_with(ended ? "the far end closed the connection" : error.message());
}

void TlsStream::end_with(std::string cause) {
  const auto on_handshake = on_handshake_;
  const auto events = events_;
  close();
  if (on_handshake) return on_handshake(fail(Error{std::move(cause)}));
  if (events) events->on_close(Error{std::move(cause)});
}

void TlsStream::close() {
  std::ignore = wire_bytes_sent();  // Notes the total while the socket can still tell it.
  closed_ = true;
  events_.reset();
  on_handshake_ = nullptr;
  handshake_deadline_.cancel();
  resolver_.cancel();
  error_code ignored;
  std::ignore = socket().close(ignored);
}

void TlsStream::limit_rate(uint64_t bytes_per_second) {
  rate_limit_ = bytes_per_second;
  if (socket().is_open()) set_pacing_rate(socket().native_handle(), bytes_per_second);
}

size_t TlsStream::queued_bytes() {
  return closed_ ? 0 : queue_bytes_ + (open_ ? unsent_bytes(socket().native_handle()) : 0);
}

uint64_t TlsStream::wire_bytes_sent() {
  if (socket().is_open()) wire_bytes_ = std::max(wire_bytes_, io::wire_bytes_sent(socket().native_handle(), ipv6_));
  return wire_bytes_;
}

}  // namespace sojourn::io
