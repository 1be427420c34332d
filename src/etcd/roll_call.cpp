#include "etcd/roll_call.h"

#include <spdlog/spdlog.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/ssl.hpp>
#include <fstream>
#include <random>
#include <set>

#include "etcd/dial.h"
#include "io/certificate.h"
#include "io/replace_file.h"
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
constexpr Nanos dial_timeout = 5s;
constexpr int opening_rounds = 3;
constexpr int rounds_before_warning = 12;
constexpr std::string_view greeting = "sojourn-empty-2 ";
constexpr size_t token_size = 16;

/// That of a member which came earlier mostly sorts first.
std::string fresh_token() {
  const auto millis = std::chrono::system_clock::now().time_since_epoch() / 1ms;
  return fmt::format("{:011x}{:05x}", millis & ((int64_t{1} << 44) - 1), std::random_device()() >> 12);
}

/// The caller says its token, the other says its own, and the caller confirms. Each takes over a token that sorts
/// before its own, unless most members may be counting on that. Both ends count an exchange or neither does, since one
/// that has counted enough answers no more.
class RollCall {
 public:
  RollCall(std::vector<Member> others, io::TlsContextSource tls, std::function<Result<>(const std::string&)> promise)
      : others_(std::move(others)), tls_(std::move(tls)), promise_(std::move(promise)) {}

  asio::awaitable<void> call(Member other) {
    Stream stream(co_await asio::this_coro::executor, *tls_.current());
    co_await dial(stream.next_layer(), other.address, dial_timeout);
    stream.next_layer().expires_after(call_timeout);
    const std::string name = co_await identify(stream, asio::ssl::stream_base::client);
    co_await say(stream, token_);
    const std::string theirs = co_await hear(stream);
    consider(theirs);
    const std::string own = token_;
    const auto promise = own == theirs ? promise_to(name) : nullptr;
    co_await say(stream, own);
    count(name, own, theirs);
  }

  asio::awaitable<void> answer_all(Tcp::acceptor& acceptor) {
    for (;;) {
      Tcp::socket socket = co_await acceptor.async_accept(use_awaitable);
      asio::co_spawn(acceptor.get_executor(), answer(std::move(socket)), asio::detached);
    }
  }

  /// Among more than three, a member may count two that then give way to an earlier token, and be left alone with its
  /// own. So no majority holds until those that came earlier have had time to call.
  void end_opening() { opening_ = false; }

  [[nodiscard]] bool most_agree() const { return all_agree() || are_most_with(agreed_); }
  [[nodiscard]] bool all_agree() const { return agreed_.size() == others_.size(); }
  [[nodiscard]] const std::string& token() const { return token_; }

 private:
  asio::awaitable<void> answer(Tcp::socket socket) {
    Stream stream(std::move(socket), *tls_.current());
    stream.next_layer().expires_after(call_timeout);
    const std::string name = co_await identify(stream, asio::ssl::stream_base::server);
    const std::string proposed = co_await hear(stream);
    consider(proposed);
    const std::string own = token_;
    const auto promise = own <= proposed ? promise_to(name) : nullptr;
    co_await say(stream, own);
    count(name, own, co_await hear(stream));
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

  [[nodiscard]] bool are_most_with(const std::set<std::string>& names) const {
    return !opening_ && 2 * (names.size() + 1) > others_.size() + 1;
  }

  /// While it is held, that member may count this one.
  std::shared_ptr<void> promise_to(const std::string& name) {
    or_throw(promise_(token_));
    return {nullptr, [this, place = promised_.insert(name)](void*) { promised_.erase(place); }};
  }

  void consider(const std::string& token) {
    std::set<std::string> counting = agreed_;
    counting.insert(promised_.begin(), promised_.end());
    if (token >= token_ || are_most_with(counting)) return;
    token_ = token;
    agreed_.clear();
  }

  void count(const std::string& name, const std::string& said, const std::string& heard) {
    if (said == token_ && heard == token_) agreed_.insert(name);
  }

  std::vector<Member> others_;
  io::TlsContextSource tls_;
  std::function<Result<>(const std::string&)> promise_;
  std::string token_ = fresh_token();
  bool opening_ = others_.size() > 2;
  std::multiset<std::string> promised_;
  std::set<std::string> agreed_;
};

}  // namespace

Result<std::optional<std::string>> hold_roll_call(const Member& listen, const std::vector<Member>& others,
                                                  const io::Credentials& credentials,
                                                  const std::function<bool()>& has_begun,
                                                  std::function<Result<>(const std::string&)> promise,
                                                  const std::filesystem::path& token_file) {
  if (std::string token; std::ifstream(token_file) >> token) return std::optional(token);
  auto tls = io::TlsContextSource::open(credentials);
  SOJOURN_TRY(tls);
  RollCall roll(others, std::move(*tls), std::move(promise));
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
    if (has_begun()) return std::optional<std::string>();
    if (round == rounds_before_warning)
      spdlog::warn(
          "{} has no data, and waits until most members are running; if they are, give all of them the same --member "
          "list",
          listen.name);
    for (const Member& other : others) {
      if (other.name > listen.name) asio::co_spawn(context, roll.call(other), asio::detached);
    }
    run(round_time, &RollCall::most_agree);
    if (round == opening_rounds) roll.end_opening();
  }
  SOJOURN_TRY(io::replace_file(token_file, roll.token() + "\n"));
  run(time_for_the_rest, &RollCall::all_agree);
  return std::optional(roll.token());
}

}  // namespace sojourn::etcd
