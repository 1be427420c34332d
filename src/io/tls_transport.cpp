#include "io/tls_transport.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <boost/asio/io_context.hpp>
#include <map>

#include "io/certificate.h"
#include "io/far_connection.h"
#include "io/tcp_socket.h"

namespace sojourn::io {
namespace {

using boost::system::error_code;
using Tcp = TlsStream::Tcp;
using Banner = std::atomic<uint32_t>;

/// At the limit the oldest handshake is dropped, so strangers who connect and stay silent lock nobody out.
constexpr size_t most_handshakes = 1024;
/// About a second of handshakes. The kernel leaves further dials unanswered, which costs nothing. With a longer queue,
/// a busy collector would greet each probe just as it gives up.
constexpr int most_queued_dials = 512;
constexpr Nanos pause_after_failed_accept = 100ms;
constexpr Nanos least_time_between_warnings = 10s;

class TlsConnection final : public Connection {
 public:
  explicit TlsConnection(std::shared_ptr<TlsStream> stream) : stream_(std::move(stream)) {}
  ~TlsConnection() override { stream_->close(); }

  void start(ConnectionEvents events) override { stream_->start(std::move(events)); }
  void send(SharedBytes message) override { stream_->send(std::move(message)); }
  void limit_rate(uint64_t bytes_per_second) override { stream_->limit_rate(bytes_per_second); }
  [[nodiscard]] size_t queued_bytes() const override { return stream_->queued_bytes(); }
  [[nodiscard]] uint64_t wire_bytes_sent() const override { return stream_->wire_bytes_sent(); }
  [[nodiscard]] const Identity& peer() const override { return stream_->peer(); }
  [[nodiscard]] bool distrusted() const override { return stream_->distrusted(); }
  [[nodiscard]] uint32_t banner() const override { return stream_->banner(); }

 private:
  std::shared_ptr<TlsStream> stream_;
};

std::unique_ptr<Connection> connection_of(std::shared_ptr<TlsStream> stream, EventLoop& user, EventLoop& worker) {
  if (&user != &worker) return use_from(user, worker, std::move(stream));
  return std::make_unique<TlsConnection>(std::move(stream));
}

/// Once open, it runs on the loop for handshakes.
class Listener : public std::enable_shared_from_this<Listener> {
 public:
  using OnAccept = std::function<void(std::unique_ptr<Connection>)>;

  Listener(EventLoop& home, SideLoops loops, TlsContextSource contexts, std::shared_ptr<ReplacedKeys> replaced,
           std::shared_ptr<const Banner> banner, OnAccept on_accept)
      : home_(home),
        loop_(*loops.handshakes),
        sides_(loops),
        contexts_(std::move(contexts)),
        replaced_(std::move(replaced)),
        banner_(std::move(banner)),
        on_accept_(std::move(on_accept)),
        acceptor_(loop_.context()) {}
  ~Listener() {
    for (const auto& [number, stream] : handshakes_) stream->close();
  }

  Result<> open(const Endpoint& address) {
    try {
      const auto found = Tcp::resolver(loop_.context()).resolve(address.host, std::to_string(address.port));
      acceptor_ = Tcp::acceptor(loop_.context(), found.begin()->endpoint());
      acceptor_.listen(most_queued_dials);
    } catch (const boost::system::system_error& error) {
      return fail("cannot listen on {}: {}", format_endpoint(address), error.code().message());
    }
    accept_next();
    return {};
  }

 private:
  void accept_next() {
    acceptor_.async_accept([weak = weak_from_this()](const error_code& error, Tcp::socket socket) {
      const auto self = weak.lock();
      if (!self) return;
      if (error) {
        self->warn(fmt::format("cannot accept a connection: {}", error.message()));
        self->retry_ =
            self->loop_.after(pause_after_failed_accept, [listener = self.get()] { listener->accept_next(); });
        return;
      }
      self->greet(std::move(socket));
      self->accept_next();
    });
  }

  void greet(Tcp::socket socket) {
    // A dial that was given up while it queued still has its hello to read, and answering that is the costly part.
    if (has_hung_up(socket.native_handle())) return;
    if (handshakes_.size() == most_handshakes) handshakes_.extract(handshakes_.begin()).mapped()->close();
    error_code already_gone;
    const auto from = socket.remote_endpoint(already_gone).address();
    auto tls = std::make_unique<TlsEngine>(contexts_.current()->native_handle(), false);
    tls->set_banner(*banner_);
    const auto stream = std::make_shared<TlsStream>(std::move(socket), std::move(tls), replaced_);
    handshakes_[++accepted_] = stream;
    stream->accept([this, number = accepted_, from](Result<> outcome) {
      auto finished = std::move(handshakes_.extract(number).mapped());
      if (outcome) return hand_over(*finished);
      if (finished->distrusted()) warn(fmt::format("turned away {}: {}", from.to_string(), outcome.error().message));
    });
  }

  void hand_over(TlsStream& stream) {
    const Role role = stream.peer().role;
    EventLoop& user = role == Role::probe ? *sides_.probes : home_;
    EventLoop& worker = role == Role::collector ? *sides_.collectors : user;
    user.post([weak = weak_from_this(), moved = stream.move_to(worker.context()), &user, &worker] {
      if (const auto self = weak.lock()) self->on_accept_(connection_of(moved, user, worker));
    });
  }

  void warn(const std::string& message) {
    if (loop_.steady_now() < quiet_until_) return;
    quiet_until_ = loop_.steady_now() + least_time_between_warnings;
    spdlog::warn(message);
  }

  EventLoop& home_;
  EventLoop& loop_;
  SideLoops sides_;
  TlsContextSource contexts_;
  std::shared_ptr<ReplacedKeys> replaced_;
  std::shared_ptr<const Banner> banner_;
  OnAccept on_accept_;
  Tcp::acceptor acceptor_;
  std::map<uint64_t, std::shared_ptr<TlsStream>> handshakes_;  // By order of arrival.
  uint64_t accepted_ = 0;
  Timer retry_;
  Nanos quiet_until_{};
};

/// The usual limit of 1,024 is fewer than a large network's probes.
void raise_open_file_limit() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

class TlsTransport final : public Transport {
 public:
  TlsTransport(EventLoop& loop, SideLoops sides, TlsContextSource contexts, const std::filesystem::path& secrets,
               Role role, std::shared_ptr<SegmentSize> segment_size)
      : loop_(loop),
        sides_(sides),
        contexts_(std::move(contexts)),
        replaced_(std::make_shared<ReplacedKeys>(secrets)),
        role_(role),
        segment_size_(std::move(segment_size)) {}

  std::unique_ptr<Connection> connect(const Member& collector) override {
    auto stream = std::make_shared<TlsStream>(Tcp::socket(sides_.collectors->context()), contexts_.current(), collector,
                                              role_, replaced_, segment_size_);
    return connection_of(std::move(stream), loop_, *sides_.collectors);
  }

  Result<> listen(const Endpoint& address, std::function<void(std::unique_ptr<Connection>)> on_accept) override {
    raise_open_file_limit();
    return listeners_
        .emplace_back(std::make_shared<Listener>(loop_, sides_, contexts_, replaced_, banner_, std::move(on_accept)))
        ->open(address);
  }

  void set_banner(uint32_t banner) override { *banner_ = banner; }

 private:
  EventLoop& loop_;
  SideLoops sides_;
  TlsContextSource contexts_;
  std::shared_ptr<ReplacedKeys> replaced_;
  std::shared_ptr<Banner> banner_ = std::make_shared<Banner>();
  Role role_;
  std::shared_ptr<SegmentSize> segment_size_;
  std::vector<std::shared_ptr<Listener>> listeners_;
};

}  // namespace

Result<std::unique_ptr<Transport>> open_tls_transport(EventLoop& loop, const std::filesystem::path& secrets,
                                                      const Identity& self, SideLoops sides, Dates own_dates,
                                                      std::shared_ptr<SegmentSize> segment_size) {
  const Credentials credentials = credentials_of(secrets, self);
  auto contexts = TlsContextSource::open(credentials, own_dates);
  SOJOURN_TRY(contexts);
  if (identity_in(*SSL_CTX_get0_certificate(contexts->current()->native_handle())).value_or(Identity{}) != self) {
    return fail("the certificate {} was not issued to {} {}", credentials.certificate.string(), name_of(self.role),
                self.name);
  }
  SOJOURN_TRY(check_issued_keys(secrets));
  for (EventLoop** side : {&sides.handshakes, &sides.probes, &sides.collectors})
    *side = *side != nullptr ? *side : &loop;
  return std::make_unique<TlsTransport>(loop, sides, std::move(*contexts), secrets, self.role, std::move(segment_size));
}

}  // namespace sojourn::io
