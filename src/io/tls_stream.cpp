#include "io/tls_stream.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/write.hpp>
#include <charconv>

#include "base/codec.h"
#include "base/thin_link.h"
#include "base/time.h"
#include "io/lookup.h"
#include "io/tcp_socket.h"

namespace sojourn::io {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

constexpr Nanos handshake_limit = 10s;
constexpr Nanos key_check_period = 3s;
constexpr const char* key_was_replaced = "its key has been replaced by a newer one";
/// The kernel does not pace a connection's first segments. Where a handshake is over what the rate limit allows in this
/// time, it goes in pieces this far apart.
constexpr Nanos trickle_gap = 110ms;
constexpr Nanos look_period = 20ms;
constexpr uint64_t handshake_bytes = 2100;
constexpr uint64_t least_piece_bytes = 64;
constexpr uint64_t piece_header_bytes = 2 * 66;  // Its own, and those of an acknowledgement.
/// A probe names its pieces' size in its hello, as a server name with this ending, and the collector answers in kind.
constexpr std::string_view piece_name_ending = ".invalid";
constexpr size_t tcp_option_bytes = 12;  // Timestamps.
constexpr size_t record_bytes = 16 << 10;
/// The most that one system call carries. A connection's buffer grows towards it only as it needs to.
constexpr size_t largest_transfer_bytes = 256 << 10;
constexpr size_t first_buffer_bytes = 4 << 10;

Nanos steady_now() { return std::chrono::steady_clock::now().time_since_epoch(); }

}  // namespace

template <typename Step>
auto TlsStream::then(Step step) {
  return [self = shared_from_this(), step = std::move(step)](const error_code& error, const auto&... outcome) {
    if (self->closed_) return;
    if (error) return self->end_with(error);
    step(outcome...);
  };
}

TlsStream::TlsStream(Tcp::socket unopened, const TlsContext& context, const Member& collector, Role own_role,
                     std::shared_ptr<ReplacedKeys> replaced, std::shared_ptr<SegmentSize> segment_size)
    : socket_(std::move(unopened)),
      tls_(std::make_unique<TlsEngine>(context->native_handle(), true)),
      replaced_(std::move(replaced)),
      segment_size_(std::move(segment_size)),
      segment_bytes_(segment_size_->bytes()),
      timer_(socket_.get_executor()),
      target_(collector.address),
      peer_{Role::collector, collector.name},
      paced_(own_role == Role::probe),
      is_between_collectors_(own_role == Role::collector) {}

TlsStream::TlsStream(Tcp::socket accepted, std::unique_ptr<TlsEngine> tls, std::shared_ptr<ReplacedKeys> replaced)
    : socket_(std::move(accepted)),
      tls_(std::move(tls)),
      replaced_(std::move(replaced)),
      timer_(socket_.get_executor()) {}

void TlsStream::accept(std::function<void(Result<>)> done) {
  on_handshake_ = std::move(done);
  limit_handshake_time();
  begin_handshake();
}

// Nothing is being written: the client's last word of the handshake answers all that the server had to send.
std::shared_ptr<TlsStream> TlsStream::move_to(asio::io_context& context) {
  Tcp::socket socket(context);
  error_code already_gone;  // The first read reports that.
  std::ignore = socket.assign(ipv6_ ? Tcp::v6() : Tcp::v4(), socket_.release(already_gone), already_gone);
  std::ignore = socket.non_blocking(true, already_gone);
  auto moved = std::make_shared<TlsStream>(std::move(socket), std::move(tls_), replaced_);
  moved->peer_ = peer_;
  moved->ipv6_ = ipv6_;
  moved->open_ = true;
  moved->received_ = std::move(received_);  // The engine may not have read all of it.
  close();
  return moved;
}

void TlsStream::start(ConnectionEvents events) {
  events_ = std::make_shared<const ConnectionEvents>(std::move(events));
  asio::post(socket_.get_executor(), [self = shared_from_this()] {
    if (self->closed_) return;
    self->target_ ? self->resolve() : self->begin_messages();
  });
}

void TlsStream::limit_handshake_time() {
  timer_.expires_after(handshake_limit);
  timer_.async_wait([self = shared_from_this()](const error_code& cancelled) {
    if (!cancelled && !self->open_) self->end_with("the handshake timed out");
  });
}

void TlsStream::resolve() {
  limit_handshake_time();
  asio::co_spawn(socket_.get_executor(), look_up(*target_, handshake_limit),
                 [self = shared_from_this()](const std::exception_ptr&, const Result<Addresses>& addresses) {
                   if (self->closed_) return;
                   addresses ? self->connect(*addresses) : self->end_with(addresses.error().message);
                 });
}

// Not Asio's own walk through the addresses, which leaves no moment to set options on a socket before it connects.
void TlsStream::connect(Addresses addresses) {
  const Tcp::endpoint address = addresses.front();
  addresses.erase(addresses.begin());
  error_code error;
  std::ignore = socket_.close(error);
  std::ignore = socket_.open(address.protocol(), error);
  if (!error && paced_) prepare_for_pacing(socket_.native_handle(), segment_bytes_);
  if (!error && is_between_collectors_) watch_for_silence(socket_.native_handle());
  if (!error && rate_limit_) limit_rate(*rate_limit_);
  socket_.async_connect(address,
                        [self = shared_from_this(), address, others = std::move(addresses)](const error_code& failure) {
                          if (failure) note_failed_dial(address);
                          if (self->closed_) return;
                          if (!failure) return self->begin_handshake();
                          others.empty() ? self->end_with(failure) : self->connect(others);
                        });
}

void TlsStream::begin_handshake() {
  error_code already_gone;  // The first read reports that.
  std::ignore = socket_.set_option(Tcp::no_delay(true), already_gone);
  std::ignore = socket_.non_blocking(true, already_gone);
  ipv6_ = socket_.local_endpoint(already_gone).address().is_v6();
  received_.resize(first_buffer_bytes);
  if (const auto piece = handshake_piece_bytes()) tls_->set_server_name(fmt::format("{}{}", *piece, piece_name_ending));
  continue_handshake();
}

void TlsStream::continue_handshake() {
  const bool done = tls_->shake_hands();
  if (end_if_tls_failed()) return;
  if (const auto piece = handshake_piece_bytes(); piece && !tls_->output().empty())
    return trickle(*piece, done, trickle_gap);
  flush();
  done ? identify_peer() : receive();
}

/// Nothing if the handshake may go whole.
std::optional<size_t> TlsStream::handshake_piece_bytes() const {
  if (!target_) {
    const std::string_view name = tls_->server_name();
    uint64_t asked = 0;
    if (!name.ends_with(piece_name_ending) || std::from_chars(name.begin(), name.end(), asked).ec != std::errc())
      return std::nullopt;
    return std::max(asked, least_piece_bytes);
  }
  const uint64_t allowed = paced_ && rate_limit_ ? *rate_limit_ * trickle_gap / 1s : UINT64_MAX;
  if (allowed >= handshake_bytes) return std::nullopt;
  return std::max(allowed, least_piece_bytes + piece_header_bytes) - piece_header_bytes;
}

void TlsStream::trickle(size_t piece_bytes, bool last_flight, Nanos wait) {
  auto pause = std::make_shared<asio::steady_timer>(socket_.get_executor(), wait);
  pause->async_wait(then([this, pause, piece_bytes, last_flight] {
    Bytes& flight = tls_->output();
    if (resend_guard_.look(flight_of(socket_.native_handle()), piece_bytes * 1s / trickle_gap, steady_now()) > 0)
      return trickle(piece_bytes, last_flight, look_period);
    if (flight.empty()) return identify_peer();
    error_code error;  // A handshake is far too small to fill the socket's buffer.
    const size_t sent = socket_.send(asio::buffer(flight, piece_bytes), Tcp::socket::message_end_of_record, error);
    if (error) return end_with(error);
    resend_guard_.note_write(sent, steady_now());
    flight.erase(flight.begin(), flight.begin() + sent);
    flight.empty() && !last_flight ? receive() : trickle(piece_bytes, last_flight, trickle_gap);
  }));
}

void TlsStream::identify_peer() {
  timer_.cancel();
  const auto proved = replaced_->contains(tls_->peer_certificate()) ? fail(Error{key_was_replaced}) : tls_->peer();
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
  watch_peers_key();
  flush();
  deliver_messages();
}

/// Whoever stole a key would otherwise just keep its connection open.
void TlsStream::watch_peers_key() {
  timer_.expires_after(key_check_period);
  timer_.async_wait(then([this] {
    distrusted_ = replaced_->contains(tls_->peer_certificate());
    if (distrusted_) return end_with(key_was_replaced);
    // A probe leaves this to the collectors. Its own clock may be far off, and it must still be able to say so.
    const bool has_expired = !paced_ && X509_cmp_current_time(X509_get0_notAfter(&tls_->peer_certificate())) < 0;
    has_expired ? end_with("its certificate has expired") : watch_peers_key();
  }));
}

void TlsStream::read_on() {
  if (std::exchange(stopped_reading_, false) && !closed_) receive();
}

void TlsStream::receive() {
  stopped_reading_ = may_read_ && !may_read_();
  if (stopped_reading_) return;
  if (last_received_ == received_.size()) received_.resize(std::min(2 * received_.size(), largest_transfer_bytes));
  socket_.async_read_some(asio::buffer(received_), then([this](size_t size) { take_received(size); }));
}

void TlsStream::take_received(size_t size) {
  last_received_ = size;
  // A delayed acknowledgement would look like a loss to the probe's guard.
  if (!target_ && is_thin()) acknowledge_now(socket_.native_handle());
  tls_->feed(ByteView(received_).first(size));
  open_ ? deliver_messages() : continue_handshake();
}

void TlsStream::deliver_messages() {
  const auto events = events_;
  while (!closed_) {
    const std::span<uint8_t> whole = incoming_ ? std::span<uint8_t>(*incoming_) : length_;
    if (filled_ < whole.size()) {
      const size_t got = tls_->read(whole.subspan(filled_));
      if (got == 0) return end_if_tls_failed() ? void() : receive();
      filled_ += got;
      continue;
    }
    filled_ = 0;
    if (incoming_) {
      events->on_message(*std::exchange(incoming_, std::nullopt));
    } else if (const auto size = std::bit_cast<uint32_t>(length_); size <= events->largest_message) {
      incoming_.emplace(size);
    } else {
      end_with(fmt::format("a message of {} bytes is over the limit of {}", size, events->largest_message));
    }
  }
}

void TlsStream::send(SharedBytes message) {
  if (closed_) return;
  queue_bytes_ += message.size();
  queue_.push_back(std::move(message));
  if (flushing_ || !open_) return;
  if (paced_) queued_at_ = steady_now();
  // Not at once, so that the messages of one turn of the loop share a record.
  flushing_ = true;
  asio::post(socket_.get_executor(), [self = shared_from_this()] {
    self->flushing_ = false;
    self->flush();
  });
}

/// Lengths and short pieces are gathered into a record. Whole records are encrypted from where they lie.
void TlsStream::encrypt_queue() {
  ByteWriter gathered;
  gathered.reserve(std::min(record_bytes, queue_bytes_) + 64);
  while (!queue_.empty() && tls_->output().size() < largest_transfer_bytes && !tls_->failure()) {
    SharedBytes& message = queue_.front();
    if (!std::exchange(front_begun_, true)) gathered.fixed(static_cast<uint32_t>(message.size()));
    const ByteView piece = message.view().first(std::min(message.size(), record_bytes - gathered.view().size()));
    piece.size() == record_bytes ? tls_->write(piece) : gathered.raw(piece);
    if (gathered.view().size() + length_.size() >= record_bytes) {
      tls_->write(gathered.view());
      gathered.clear();
    }
    queue_bytes_ -= piece.size();
    encrypted_bytes_ += piece.size();
    message = message.share(message.view().subspan(piece.size()));
    front_begun_ = !message.empty();
    if (!front_begun_) queue_.pop_front();
  }
  tls_->write(gathered.view());
}

void TlsStream::flush() {
  if (closed_ || flushing_) return;
  if (open_) encrypt_queue();
  if (tls_->output().empty()) return;
  flushing_ = true;
  std::swap(sending_, tls_->output());
  asio::const_buffer unsent = asio::buffer(sending_);
  if (paced_ && is_thin()) {
    resend_guard_.note_write(unsent.size(), std::exchange(queued_at_, {}).value_or(steady_now()));
    watch_flight();
  }
  // The mark keeps TCP from joining several writes into one resend, or small segments into one packet that is split
  // only after this machine's own filter has dropped it.
  const bool is_shrunk = paced_ && segment_bytes_ < SegmentSize::usual_bytes;
  for (error_code left_to_the_next; (is_shrunk || (paced_ && is_thin())) && unsent.size() > 0 && !left_to_the_next;) {
    const size_t piece = is_shrunk ? segment_bytes_ - tcp_option_bytes : unsent.size();
    unsent += socket_.send(asio::buffer(unsent, piece), Tcp::socket::message_end_of_record, left_to_the_next);
  }
  asio::async_write(socket_, unsent, [self = shared_from_this()](const error_code& error, size_t) {
    // The next read fails too, and may first find an alert that names the cause.
    if (error) return;
    self->sending_.clear();
    self->flushing_ = false;
    self->flush();
  });
}

bool TlsStream::end_if_tls_failed() {
  if (!tls_->failure()) return false;
  error_code unheard;  // The alert tells the peer why, if it can go at once.
  if (sending_.empty()) std::ignore = socket_.write_some(asio::buffer(tls_->output()), unheard);
  distrusted_ = tls_->failure()->distrust;
  end_with(tls_->failure()->cause);
  return true;
}

void TlsStream::end_with(const error_code& error) {
  end_with(error == asio::error::eof ? "the far end closed the connection" : error.message());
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
  if (paced_ && open_ && socket_.is_open()) segment_size_->note_end(segment_bytes_, flight_of(socket_.native_handle()));
  closed_ = true;
  events_.reset();
  on_handshake_ = nullptr;
  timer_.cancel();
  flight_timer_.cancel();
  error_code ignored;
  std::ignore = socket_.close(ignored);
}

void TlsStream::limit_rate(uint64_t bytes_per_second) {
  rate_limit_ = bytes_per_second;
  if (socket_.is_open())
    set_pacing_rate(socket_.native_handle(), bytes_per_second / (is_thin() ? resend_guard_.slowdown() : 1));
}

size_t TlsStream::look_at_flight() {
  const uint64_t rate = rate_limit_.value_or(0);
  const size_t overdue = resend_guard_.look(flight_of(socket_.native_handle()), rate, steady_now());
  limit_rate(rate);
  return overdue;
}

/// The kernel must be slowed before the first of several resends, even if the sender has nothing more to ask about.
void TlsStream::watch_flight() {
  flight_timer_.expires_after(look_period);
  flight_timer_.async_wait([self = shared_from_this()](const error_code& cancelled) {
    if (cancelled || self->closed_) return;
    self->look_at_flight();
    if (self->resend_guard_.awaits_acknowledgement()) self->watch_flight();
  });
}

bool TlsStream::is_thin() const { return rate_limit_.value_or(UINT64_MAX) < thin_bytes_per_second; }

size_t TlsStream::queued_bytes() {
  if (closed_) return 0;
  size_t in_kernel = open_ ? unsent_bytes(socket_.native_handle()) : 0;
  if (open_ && paced_ && is_thin()) in_kernel = std::max(in_kernel, look_at_flight());
  return queue_bytes_ + sending_.size() + in_kernel;
}

uint64_t TlsStream::wire_bytes_sent() {
  if (socket_.is_open()) wire_bytes_ = std::max(wire_bytes_, io::wire_bytes_sent(socket_.native_handle(), ipv6_));
  return wire_bytes_;
}

}  // namespace sojourn::io
