#include "io/lookup.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <map>
#include <mutex>
#include <thread>

namespace sojourn::io {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

constexpr Nanos wait_for_fresher_answer = 100ms;
/// A lookup may outlive the loop that asked, so it cannot post its answer there.
constexpr Nanos poll_period = 2ms;

struct Knowledge {
  bool asking = false;
  error_code error;
  Addresses addresses;
};

/// Has at most one thread for each name.
class Directory : public std::enable_shared_from_this<Directory> {
 public:
  void ask(const Endpoint& endpoint) {
    const std::scoped_lock lock(mutex_);
    Knowledge& known = known_[endpoint];
    if (known.asking) return;
    std::thread([self = shared_from_this(), endpoint] { self->await_answer(endpoint); }).detach();
    known.asking = true;
  }

  Knowledge about(const Endpoint& endpoint) {
    const std::scoped_lock lock(mutex_);
    Knowledge known = known_[endpoint];
    std::ranges::stable_sort(known.addresses, {}, [this](const auto& address) { return last_failure_[address]; });
    return known;
  }

  void note_failure(const asio::ip::tcp::endpoint& address) {
    const std::scoped_lock lock(mutex_);
    last_failure_[address] = ++failures_;
  }

 private:
  void await_answer(const Endpoint& endpoint) {
    asio::io_context context;
    error_code error;
    const auto found = asio::ip::tcp::resolver(context).resolve(endpoint.host, std::to_string(endpoint.port), error);
    const std::scoped_lock lock(mutex_);
    Knowledge& known = known_[endpoint];
    known = {false, error, error ? known.addresses : Addresses(found.begin(), found.end())};
  }

  std::mutex mutex_;
  std::map<Endpoint, Knowledge> known_;
  std::map<asio::ip::tcp::endpoint, uint64_t> last_failure_;
  uint64_t failures_ = 0;
};

std::shared_ptr<Directory> the_directory() {
  static const auto directory = std::make_shared<Directory>();
  return directory;
}

}  // namespace

void note_failed_dial(const asio::ip::tcp::endpoint& address) { the_directory()->note_failure(address); }

asio::awaitable<Result<Addresses>> look_up(Endpoint endpoint, Nanos patience) {
  error_code not_numeric;
  const auto address = asio::ip::make_address(endpoint.host, not_numeric);
  if (!not_numeric) co_return Addresses(1, asio::ip::tcp::endpoint(address, endpoint.port));

  const auto directory = the_directory();
  directory->ask(endpoint);
  asio::steady_timer pause(co_await asio::this_coro::executor);
  for (const auto began = std::chrono::steady_clock::now();;) {
    pause.expires_after(poll_period);
    co_await pause.async_wait(asio::use_awaitable);
    const Knowledge known = directory->about(endpoint);
    const Nanos waited = std::chrono::steady_clock::now() - began;
    if (known.asking && waited < (known.addresses.empty() ? patience : wait_for_fresher_answer)) continue;
    if (!known.addresses.empty()) co_return known.addresses;
    co_return fail("cannot look up {}: {}", endpoint.host, known.asking ? "no answer in time" : known.error.message());
  }
}

}  // namespace sojourn::io
