#include "etcd/roll_call.h"

#include <spdlog/spdlog.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/ssl.hpp>
#include <random>
#include <set>

#include "io/certificate.h"
#include "io/lookup.h"
#include "io/tls_context.h"

namespace sojourn::etcd {
namespace {

namespace asio = boost::asio;
using asio::use_awaitable;
using Tcp = asio::ip::tcp;
using Stream = boost::beast::ssl_stream<boost::beast::tcp_stream>;

constexpr Nanos round_time = 250ms;
/// A member that misses the founding has to wait for an election, so calls under way get this long to finish.
constexpr Nanos time_for_the_rest = 100ms;
/// Longer than asking an unreachable cluster keeps either end from the exchange.
constexpr Nanos call_timeout = 20s;
constexpr int rounds_of_patience = 12;
constexpr std::string_view greeting = "sojourn-empty-2 ";
constexpr size_t token_size = 16;

std::string fresh_token() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}", random(), random());
}

/// The caller proposes a token, and each end then says which one it is bound to: the first that it heard. Calls go only
/// to later names, so three members never end up with three tokens.
class RollCall {
 public:
  RollCall(std::vector<Member> others, io::TlsContextSource tls) : others_(std::move(others)), tls_(std::move(tls)) {}

  asio::awaitable<void> call(Member other) {
    const auto addresses = or_throw(co_await io::look_up(other.address, call_timeout));
    Stream stream(co_await asio::this_coro::executor, *tls_.current());
    stream.next_layer().expires_after(call_timeout);
    co_await stream.next_layer().async_connect(addresses, use_awaitable);
    const std::string name = co_await identify(stream, asio::ssl::stream_base::client);
    co_await say(stream, token_);
    const std::string theirs = co_await hear(stream);
    bind_to(theirs);
    const std::string own = token_;
    co_await say(stream, own);
    count(name, theirs);
  }

  asio::awaitable<void> answer_all(Tcp::acceptor& acceptor) {
    for (;;) {
      Tcp::socket socket = co_await acceptor.async_accept(use_awaitable);
      asio::co_spawn(acceptor.get_executor(), answer(std::move(socket)), asio::detached);
    }
  }

  /// Five members, or fewer that were restarted, can be bound so that no token has most of them.
  void start_afresh_if_split() {
    if (!std::exchange(split_, false)) return;
    token_ = fresh_token();
    bound_ = false;
    agreed_.clear();
  }

  [[nodiscard]] bool most_agree() const { return 2 * (agreed_.size() + 1) > others_.size() + 1; }
  [[nodiscard]] bool all_agree() const { return agreed_.size() == others_.size(); }
  [[nodiscard]] const std::string& token() const { return token_; }

 private:
  asio::awaitable<void> answer(Tcp::socket socket) {
    Stream stream(std::move(socket), *tls_.current());
    stream.next_layer().expires_after(call_timeout);
    const std::string name = co_await identify(stream, asio::ssl::stream_base::server);
    bind_to(co_await hear(stream));
    co_await say(stream, token_);
    count(name, co_await hear(stream));
  }

  asio::awaitable<std::string> identify(Stream& stream, asio::ssl::stream_base::handshake_type side) const {
    stream.next_layer().socket().set_option(Tcp::no_delay(true));
    co_await stream.async_handshake(side, use_awaitable);
    const Identity peer = or_throw(io::identity_in(*SSL_get0_peer_certificate(stream.native_handle())));
    if (peer.role != Role::etcd || std::ranges::find(others_, peer.name, &Member::name) == others_.end())
      throw std::runtime_error("it is no member");
    co_return peer.name;
  }

  static asio::awaitable<void> say(Stream& stream, std::string token) {
    // The line's end makes a running etcd, which expects HTTP, refuse at once.
    const std::string line = fmt::format("{}{}\n", greeting, token);
    co_await asio::async_write(stream, asio::buffer(line), use_awaitable);
  }

  static asio::awaitable<std::string> hear(Stream& stream) {
    std::string line(greeting.size() + token_size + 1, '\0');
    co_await asio::async_read(stream, asio::buffer(line), use_awaitable);
    if (!line.starts_with(greeting)) throw std::runtime_error("it is not empty");
    co_return line.substr(greeting.size(), token_size);
  }

  void bind_to(const std::string& token) {
    if (!std::exchange(bound_, true)) token_ = token;
  }

  void count(const std::string& name, const std::string& their_token) {
    if (their_token == token_) {
      agreed_.insert(name);
    } else {
      split_ = true;
    }
  }

  std::vector<Member> others_;
  io::TlsContextSource tls_;
  std::string token_ = fresh_token();
  bool bound_ = false;
  bool split_ = false;
  std::set<std::string> agreed_;
};

}  // namespace

Result<std::optional<std::string>> hold_roll_call(const Member& listen, const std::vector<Member>& others,
                                                  const io::Credentials& credentials,
                                                  const std::function<bool()>& cluster_answers) {
  auto tls = io::TlsContextSource::open(credentials);
  SOJOURN_TRY(tls);
  RollCall roll(others, std::move(*tls));
  asio::io_context context;
  Tcp::acceptor acceptor(context);
  try {
    acceptor = Tcp::acceptor(context, {asio::ip::make_address(listen.address.host), listen.address.port});
  } catch (const boost::system::system_error& error) {
    return fail("cannot listen on {}: {}", format_endpoint(listen.address), error.code().message());
  }
  asio::co_spawn(context, roll.answer_all(acceptor), asio::detached);

  const auto run = [&](Nanos time, bool (RollCall::*until)() const) {
    const auto deadline = std::chrono::steady_clock::now() + time;
    while (!(roll.*until)() && context.run_one_until(deadline) > 0) continue;
  };
  for (int round = 1; !roll.most_agree(); ++round) {
    if (cluster_answers()) return std::optional<std::string>();
    if (round == rounds_of_patience)
      spdlog::warn("{} has no data, and waits until most members are running", listen.name);
    if (round % rounds_of_patience == 0) roll.start_afresh_if_split();
    for (const Member& other : others) {
      if (other.name > listen.name) asio::co_spawn(context, roll.call(other), asio::detached);
    }
    run(round_time, &RollCall::most_agree);
  }
  run(time_for_the_rest, &RollCall::all_agree);
  return std::optional(roll.token());
}

}  // namespace sojourn::etcd
