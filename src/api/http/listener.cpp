#include "api/http/listener.h"

#include <netinet/tcp.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/url/parse.hpp>
#include <set>

namespace sojourn::api {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using Tcp = asio::ip::tcp;

constexpr std::array<std::pair<const char*, const char*>, 4> usual_headers{{
    {"Cache-Control", "no-store"},
    {"Content-Security-Policy",
     "default-src 'self'; img-src 'self' data:; object-src 'none'; base-uri 'none'; form-action 'self'; "
     "frame-ancestors 'none'"},
    {"Referrer-Policy", "no-referrer"},
    {"X-Content-Type-Options", "nosniff"},
}};

/// A reader that only shut its sending side looks as if it had left, so work that starts this soon is done regardless.
constexpr Nanos half_close_grace = 250ms;

/// The kernel would otherwise take megabytes for each connection, and hide for as long whether its reader reads.
constexpr int most_unsent_in_a_socket = 128 << 10;

Result<asio::ssl::context> load_tls(const TlsFiles& files) {
  try {
    asio::ssl::context context(asio::ssl::context::tls_server);
    SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
    context.use_certificate_chain_file(files.certificate);
    // OpenSSL would otherwise ask the terminal for a pass phrase, and accept any key of another type.
    SSL_CTX_set_default_passwd_cb(context.native_handle(), [](char*, int, int, void*) { return -1; });
    context.use_private_key_file(files.key, asio::ssl::context::pem);
    if (SSL_CTX_check_private_key(context.native_handle()) != 1) {
      ERR_clear_error();
      return fail("the key {} does not belong to the certificate {}", files.key.string(), files.certificate.string());
    }
    return context;
  } catch (const boost::system::system_error& error) {
    return fail("the API cannot use the certificate {} with the key {}: {}", files.certificate.string(),
                files.key.string(), error.code().message());
  }
}

Address address_of(const asio::ip::address& address) {
  return (address.is_v4() ? asio::ip::make_address_v6(asio::ip::v4_mapped, address.to_v4()) : address.to_v6())
      .to_bytes();
}

class Session;

}  // namespace

class Listener::State {
 public:
  State(io::EventLoop& loop, ListenerLimits limits, Handler handler)
      : loop(loop), limits(limits), handler(std::move(handler)), acceptor(loop.context()) {}

  [[nodiscard]] Result<> use_tls(TlsFiles files);
  void accept();
  /// Closes sessions until the limits hold.
  void shed(const Session* spared);

  io::EventLoop& loop;
  const ListenerLimits limits;
  const Handler handler;
  Tcp::acceptor acceptor;
  std::set<std::shared_ptr<Session>> sessions;
  size_t unsent_bytes = 0;

 private:
  asio::ssl::context* current_tls();

  std::optional<TlsFiles> tls_files_;
  std::optional<asio::ssl::context> tls_;
  std::filesystem::file_time_type certificate_written_;
  Timer retry_;
  Timer next_shedding_;
  bool will_shed_ = false;
};

namespace {

class Session : public std::enable_shared_from_this<Session> {
 public:
  Session(Listener::State& listener, Tcp::socket socket, asio::ssl::context* tls)
      : listener_(listener), tcp_(std::move(socket)) {
    beast::error_code gone;
    peer_ = address_of(tcp_.socket().remote_endpoint(gone).address());
    tcp_.socket().set_option(Tcp::no_delay(true), gone);  // NOLINT(bugprone-unused-return-value)
    ::setsockopt(tcp_.socket().native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &most_unsent_in_a_socket, sizeof(int));
    if (tls != nullptr) tls_.emplace(tcp_, *tls);
  }

  void start() {
    const Nanos patience = listener_.limits.first_request;
    if (!tls_) return read(patience);
    allow(patience);
    tls_->async_handshake(asio::ssl::stream_base::server, [self = shared_from_this(), patience](auto error) {
      error ? self->close() : self->read(patience);
    });
  }

  void close() {
    const auto self = shared_from_this();
    listener_.unsent_bytes -= std::exchange(unsent_bytes_, 0);
    listener_.sessions.erase(self);
    sink_.reset();
    deadline_.reset();
    tcp_.close();
  }

  [[nodiscard]] size_t unsent_bytes() const { return unsent_bytes_; }
  [[nodiscard]] Nanos since() const { return since_; }
  /// A reader that has made room in its socket is waiting for the loop, which may have been busy for any time.
  void note_if_reading() {
    pollfd socket{.fd = tcp_.socket().native_handle(), .events = POLLOUT};
    if (unsent_bytes_ > 0 && ::poll(&socket, 1, 0) > 0) since_ = listener_.loop.steady_now();
  }

 private:
  /// Begins the next step.
  void allow(Nanos patience) {
    since_ = listener_.loop.steady_now();
    tcp_.expires_after(patience);
  }

  void read(Nanos patience) {
    allow(patience);
    parser_.emplace();
    parser_->header_limit(listener_.limits.request_bytes);
    parser_->body_limit(listener_.limits.request_bytes);
    auto done = [self = shared_from_this()](beast::error_code error, size_t) { self->on_read(error); };
    tls_ ? http::async_read(*tls_, buffer_, *parser_, done) : http::async_read(tcp_, buffer_, *parser_, done);
  }

  void on_read(beast::error_code error) {
    if (!tcp_.socket().is_open()) return close();
    keep_alive_ = !error && parser_->keep_alive();
    if (!error) return serve(parser_->get());
    const bool malformed = error.category() == make_error_code(http::error::bad_target).category() &&
                           error != http::error::end_of_stream && error != http::error::partial_message;
    if (!malformed) return close();
    if (error == http::error::header_limit || error == http::error::body_limit) {
      return write(error_response(error == http::error::body_limit ? 413 : 431,
                                  fmt::format("a request may have at most {} bytes", listener_.limits.request_bytes)));
    }
    write(error_response(400, fmt::format("this is not an HTTP request: {}", error.message())));
  }

  void serve(const http::request<http::string_body>& message) {
    if (message.method() != http::verb::get && message.method() != http::verb::head) {
      Response refusal = error_response(405, "the API only reads: use GET");
      refusal.headers.emplace_back("Allow", "GET, HEAD");
      return write(std::move(refusal));
    }
    const auto url = boost::urls::parse_origin_form(message.target());
    if (!url) return write(error_response(400, "the URL is malformed: percent-encode its special characters"));
    Request request{.path = url->path(),
                    .peer = peer_,
                    .host = message[http::field::host],
                    .authorization = message[http::field::authorization],
                    .proxy_user = message["Remote-User"]};
    for (const auto& parameter : url->encoded_params()) {
      const boost::urls::encoding_opts form(/*space_as_plus=*/true);
      if (!parameter.key.empty()) request.parameters.emplace_back(parameter.key.decode(), parameter.value.decode(form));
    }

    allow(listener_.limits.answer);
    sink_ = std::make_shared<Reply::Sink>([this](Response response) { write(std::move(response)); });
    deadline_ = std::make_unique<asio::steady_timer>(tcp_.get_executor(), listener_.limits.answer);
    deadline_->async_wait([reply = Reply(sink_)](beast::error_code cancelled) {
      if (!cancelled) reply(error_response(504, "the cluster did not answer in time; ask for less, or try again"));
    });
    listener_.handler(request, Reply(
                                   sink_, [this] { return has_left(); }, peer_));
  }

  /// Nothing reads the socket while an answer is worked out, so the kernel has to be asked.
  bool has_left() {
    if (listener_.loop.steady_now() - since_ < half_close_grace) return false;
    pollfd socket{.fd = tcp_.socket().native_handle(), .events = POLLRDHUP};
    if (::poll(&socket, 1, 0) <= 0) return false;
    close();
    return true;
  }

  void write(Response response) {
    sink_.reset();
    deadline_.reset();
    allow(listener_.limits.answer);
    body_ = std::move(response.body);
    answer_ = {};
    answer_.result(response.status);
    answer_.set(http::field::content_type, response.content_type);
    for (const auto& [name, value] : usual_headers) answer_.set(name, value);
    for (const auto& [name, value] : response.headers) answer_.set(name, value);
    answer_.version(parser_->get().version() == 10 ? 10 : 11);
    answer_.keep_alive(keep_alive_);
    answer_.content_length(body_->size());
    if (parser_->get().method() != http::verb::head) answer_.body() = {body_->data(), body_->size()};

    unsent_bytes_ = body_->size();
    listener_.unsent_bytes += unsent_bytes_;
    serializer_.emplace(answer_);
    write_some();
    listener_.shed(this);
  }

  void write_some() {
    auto done = [self = shared_from_this()](beast::error_code error, size_t) {
      self->since_ = self->listener_.loop.steady_now();
      error || self->serializer_->is_done() ? self->on_written(error) : self->write_some();
    };
    tls_ ? http::async_write_some(*tls_, *serializer_, done) : http::async_write_some(tcp_, *serializer_, done);
  }

  void on_written(beast::error_code error) {
    listener_.unsent_bytes -= std::exchange(unsent_bytes_, 0);
    body_.reset();
    if (error) return close();
    if (keep_alive_) return read(listener_.limits.next_request);
    allow(1s);
    const auto finish = [self = shared_from_this()](beast::error_code error) {
      self->tcp_.socket().shutdown(Tcp::socket::shutdown_send, error);  // NOLINT(bugprone-unused-return-value)
      self->drain();
    };
    tls_ ? tls_->async_shutdown(finish) : finish({});
  }

  /// Closing with input unread would reset the connection, and the reader might never see the answer.
  void drain() {
    buffer_.clear();
    tcp_.async_read_some(buffer_.prepare(16 << 10), [self = shared_from_this()](beast::error_code error, size_t) {
      error ? self->close() : self->drain();
    });
  }

  Listener::State& listener_;
  beast::tcp_stream tcp_;
  std::optional<asio::ssl::stream<beast::tcp_stream&>> tls_;
  Address peer_{};
  Nanos since_{};
  beast::flat_buffer buffer_{size_t{64} << 10};
  std::optional<http::request_parser<http::string_body>> parser_;
  bool keep_alive_ = false;
  std::shared_ptr<Reply::Sink> sink_;
  std::unique_ptr<asio::steady_timer> deadline_;
  std::shared_ptr<const std::string> body_;
  http::response<http::span_body<const char>> answer_;
  std::optional<http::response_serializer<http::span_body<const char>>> serializer_;
  size_t unsent_bytes_ = 0;
};

}  // namespace

Result<> Listener::State::use_tls(TlsFiles files) {
  std::error_code absent;
  const auto written = std::filesystem::last_write_time(files.certificate, absent);
  auto context = load_tls(files);
  SOJOURN_TRY(context);
  tls_ = std::move(*context);
  tls_files_ = std::move(files);
  certificate_written_ = written;
  return {};
}

asio::ssl::context* Listener::State::current_tls() {
  if (!tls_) return nullptr;
  std::error_code absent;
  if (std::filesystem::last_write_time(tls_files_->certificate, absent) != certificate_written_) {
    // Halfway through a renewal the files do not match, and the old certificate serves until they do.
    if (const auto renewed = use_tls(*tls_files_); !renewed) spdlog::debug("{}", renewed.error().message);
  }
  return &*tls_;
}

void Listener::State::accept() {
  acceptor.async_accept([this](beast::error_code error, Tcp::socket socket) {
    if (error) {
      spdlog::warn("the API cannot accept a connection: {}", error.message());
      retry_ = loop.after(1s, [this] { accept(); });
      return;
    }
    const auto session = std::make_shared<Session>(*this, std::move(socket), current_tls());
    sessions.insert(session);
    session->start();
    shed(session.get());
    accept();
  });
}

void Listener::State::shed(const Session* spared) {
  const Nanos now = loop.steady_now();
  for (const auto& session : sessions) {
    if (unsent_bytes <= limits.unsent_bytes) break;
    if (now - session->since() >= limits.stall) session->note_if_reading();
  }
  while (sessions.size() > limits.connections || unsent_bytes > limits.unsent_bytes) {
    const bool too_many = sessions.size() > limits.connections;
    Session* victim = nullptr;
    for (const auto& session : sessions) {
      if (session.get() == spared || !(too_many || session->unsent_bytes() > 0)) continue;
      if (victim == nullptr || session->since() < victim->since()) victim = session.get();
    }
    // The newest answer may be over the limit by itself.
    const size_t newest = spared != nullptr ? spared->unsent_bytes() : 0;
    const bool is_urgent = too_many || (spared != nullptr && unsent_bytes - newest > limits.most_unsent_bytes);
    if (victim == nullptr || (!is_urgent && now - victim->since() < limits.stall)) {
      if (!std::exchange(will_shed_, true)) {
        next_shedding_ = loop.after(100ms, [this] {
          will_shed_ = false;
          shed(nullptr);
        });
      }
      return;
    }
    victim->close();
  }
}

Result<std::unique_ptr<Listener>> Listener::open(io::EventLoop& loop, const Endpoint& address,
                                                 std::optional<TlsFiles> tls, ListenerLimits limits, Handler handler) {
  auto state = std::make_unique<State>(loop, limits, std::move(handler));
  if (tls) SOJOURN_TRY(state->use_tls(std::move(*tls)));
  try {
    const auto found =
        Tcp::resolver(loop.context()).resolve(address.host, std::to_string(address.port), Tcp::resolver::passive);
    state->acceptor = Tcp::acceptor(loop.context(), *found.begin());
  } catch (const boost::system::system_error& error) {
    return fail("the API cannot listen on {}: {}", format_endpoint(address), error.code().message());
  }
  state->accept();
  return std::unique_ptr<Listener>(new Listener(std::move(state)));
}

Listener::Listener(std::unique_ptr<State> state) : state_(std::move(state)) {}
Listener::~Listener() = default;

uint16_t Listener::port() const { return state_->acceptor.local_endpoint().port(); }

bool Listener::has_room() const { return state_->unsent_bytes <= state_->limits.unsent_bytes; }

}  // namespace sojourn::api
