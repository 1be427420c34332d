#include "demo/relay.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <map>
#include <mutex>
#include <thread>

#include "demo/usage.h"

namespace sojourn::demo {
namespace {

namespace asio = boost::asio;
using asio::awaitable;
using asio::use_awaitable;
using asio::ip::tcp;
using SteadyClock = std::chrono::steady_clock;

constexpr size_t sites_per_thread = 10;
/// Each wakes 2,000 times a second, even with nothing to relay.
constexpr size_t most_threads = 8;
constexpr size_t most_bytes_in_flight = 8 << 20;

/// One thread's work. When the thread is kept from running, bytes pile up unread and would look like a burst, so it
/// keeps track of when it last looked at its sockets.
struct Worker {
  asio::io_context context{1};
  Nanos latest_tick = SteadyClock::now().time_since_epoch();
  Nanos drained_at = latest_tick;  ///< What had arrived by then has been read.
};

awaitable<void> tick(Worker& worker) {
  for (asio::steady_timer timer(worker.context);;) {
    timer.expires_after(500us);
    co_await timer.async_wait(use_awaitable);
    worker.drained_at = std::exchange(worker.latest_tick, SteadyClock::now().time_since_epoch());
  }
}

struct Link {
  Link(Worker& worker, Nanos delay) : worker(worker), delay(delay) {}

  Worker& worker;
  Nanos delay;
  std::mutex mutex;
  LinkMeter meter;
};

/// One direction of a connection. An empty chunk stands for the end of the stream.
struct RelayLine {
  tcp::socket& from;
  tcp::socket& to;
  asio::steady_timer doorbell{from.get_executor(), SteadyClock::time_point::max()};
  std::deque<std::pair<SteadyClock::time_point, Bytes>> in_flight;
  size_t bytes_in_flight = 0;
};

struct Connection {
  tcp::socket probe;
  tcp::socket collector{probe.get_executor()};
  RelayLine up{probe, collector};
  RelayLine down{collector, probe};
  uint32_t segments_metered = 0;
  bool severed = false;

  explicit Connection(tcp::socket accepted) : probe(std::move(accepted)) {}

  void close() {
    probe.close();
    collector.close();
    up.doorbell.cancel();
    down.doorbell.cancel();
  }
};

using ConnectionPtr = std::shared_ptr<Connection>;

/// The way to the collectors for the probes of a site that are cut off together. One for each probe would take more
/// descriptors than a process may have.
struct Uplink {
  asio::io_context& context;
  Link& link;
  std::vector<Member> collectors;
  std::vector<std::weak_ptr<Connection>> connections;
  bool cut = false;
};

/// Segments with data since the last call. The C library's tcp_info stops short of this field of the kernel's.
uint32_t new_segments(Connection& connection) {
  constexpr size_t data_segments_in = 38;
  std::array<uint32_t, data_segments_in + 1> info{};
  socklen_t length = sizeof info;
  getsockopt(connection.probe.native_handle(), IPPROTO_TCP, TCP_INFO, info.data(), &length);
  return info[data_segments_in] - std::exchange(connection.segments_metered, info[data_segments_in]);
}

void meter(Link& link, Connection& connection, const RelayLine& line, size_t bytes) {
  const std::scoped_lock lock(link.mutex);
  const Nanos now = SteadyClock::now().time_since_epoch();
  // What a collector sends costs the link a bare TCP acknowledgement.
  const bool from_probe = &line == &connection.up;
  link.meter.add(link.worker.drained_at, now, from_probe ? bytes : 0, from_probe ? new_segments(connection) : 1);
}

awaitable<void> take_in(ConnectionPtr connection, RelayLine& line, Link& link) {
  thread_local std::array<uint8_t, 256 << 10> buffer;
  asio::steady_timer pause(line.from.get_executor());
  line.from.non_blocking(true);
  line.from.set_option(tcp::no_delay(true));
  for (boost::system::error_code error; !error;) {
    while (line.bytes_in_flight > most_bytes_in_flight && line.to.is_open()) {
      pause.expires_after(10ms);
      co_await pause.async_wait(use_awaitable);
    }
    const size_t bytes = line.from.read_some(asio::buffer(buffer), error);
    if (error == asio::error::would_block) {
      co_await line.from.async_wait(tcp::socket::wait_read, asio::redirect_error(use_awaitable, error));
      continue;
    }
    if (connection->severed) continue;
    if (bytes > 0) meter(link, *connection, line, bytes);
    line.in_flight.emplace_back(SteadyClock::now() + link.delay, Bytes(buffer.begin(), buffer.begin() + bytes));
    line.bytes_in_flight += bytes;
    line.doorbell.cancel();
  }
}

awaitable<void> let_out(ConnectionPtr connection, RelayLine& line) {
  asio::steady_timer wait(line.from.get_executor());
  boost::system::error_code error;
  while (line.to.is_open()) {
    if (line.in_flight.empty()) {
      co_await line.doorbell.async_wait(asio::redirect_error(use_awaitable, error));
      continue;
    }
    const auto [due, bytes] = std::move(line.in_flight.front());
    line.in_flight.pop_front();
    wait.expires_at(due);
    co_await wait.async_wait(use_awaitable);
    if (connection->severed) co_return;
    co_await asio::async_write(line.to, asio::buffer(bytes), asio::redirect_error(use_awaitable, error));
    line.bytes_in_flight -= bytes.size();
    if (error || bytes.empty()) connection->close();
  }
}

awaitable<void> carry(ConnectionPtr connection, Uplink& uplink, tcp::endpoint collector) {
  boost::system::error_code error;
  // TCP would try a collector whose queue is full for minutes after the probe has reset its dial.
  connection->probe.async_wait(tcp::socket::wait_error, [weak = std::weak_ptr(connection)](const auto& cancelled) {
    if (const ConnectionPtr abandoned = weak.lock(); abandoned && !cancelled) abandoned->close();
  });
  co_await connection->collector.async_connect(collector, asio::redirect_error(use_awaitable, error));
  if (error || !connection->probe.is_open()) co_return;
  connection->probe.cancel();
  for (RelayLine* line : {&connection->up, &connection->down}) {
    asio::co_spawn(uplink.context, take_in(connection, *line, uplink.link), asio::detached);
    asio::co_spawn(uplink.context, let_out(connection, *line), asio::detached);
  }
}

awaitable<void> accept(tcp::acceptor acceptor, Uplink& uplink, tcp::endpoint collector) {
  for (;;) {
    const auto connection = std::make_shared<Connection>(co_await acceptor.async_accept(use_awaitable));
    connection->severed = uplink.cut;
    std::erase_if(uplink.connections, [](const auto& old) { return old.expired(); });
    uplink.connections.push_back(connection);
    asio::co_spawn(uplink.context, carry(connection, uplink, collector), asio::detached);
  }
}

}  // namespace

struct Relay::State {
  std::deque<Link> links;
  std::map<std::pair<size_t, std::vector<bool>>, Uplink> uplinks;  // By site, and by the rules that cut them.
  std::vector<Uplink*> uplinks_by_tap;
  std::deque<Worker> workers;
  std::vector<std::jthread> threads;
};

Relay::Relay(emulator::EmulationPtr emulation, const std::vector<Member>& collectors)
    : state_(std::make_unique<State>()) {
  const size_t threads = std::min(most_threads, (emulation->sites().size() + sites_per_thread - 1) / sites_per_thread);
  while (state_->workers.size() < threads) state_->workers.emplace_back();
  // In turn, since the busiest sites come first.
  for (const emulator::Site& site : emulation->sites())
    state_->links.emplace_back(state_->workers[state_->links.size() % threads], site.report_round_trip / 2);
  for (const emulator::Tap& tap : emulation->taps()) {
    Link& link = state_->links[tap.site];
    std::vector<bool> cuts;
    for (const emulator::CutRule& rule : emulation->scenario().cut)
      cuts.push_back(emulator::name_matches(rule.probe, tap.name));
    const auto [place, is_new] = state_->uplinks.try_emplace({tap.site, cuts}, Uplink{link.worker.context, link});
    Uplink& uplink = *state_->uplinks_by_tap.emplace_back(&place->second);
    if (!is_new) continue;
    for (const Member& collector : collectors) {
      tcp::acceptor acceptor(uplink.context, {asio::ip::address_v4::loopback(), 0}, false);
      uplink.collectors.push_back({collector.name, {"127.0.0.1", acceptor.local_endpoint().port()}});
      const tcp::endpoint target(asio::ip::make_address(collector.address.host), collector.address.port);
      asio::co_spawn(uplink.context, accept(std::move(acceptor), uplink, target), asio::detached);
    }
  }
  for (Worker& worker : state_->workers) {
    asio::co_spawn(worker.context, tick(worker), asio::detached);
    state_->threads.emplace_back([&worker] { worker.context.run(); });
  }
}

Relay::~Relay() {
  for (Worker& worker : state_->workers) worker.context.stop();
  state_->threads.clear();
  for (auto& [key, uplink] : state_->uplinks) uplink.connections.clear();
}

const std::vector<Member>& Relay::collectors_for(size_t tap) const { return state_->uplinks_by_tap[tap]->collectors; }

void Relay::set_cut(size_t tap, bool cut) {
  Uplink& uplink = *state_->uplinks_by_tap[tap];
  asio::post(uplink.context, [&uplink, cut] {
    if (std::exchange(uplink.cut, cut) == cut) return;
    for (const auto& weak : uplink.connections) {
      const ConnectionPtr connection = weak.lock();
      if (!connection) continue;
      connection->severed = true;
      if (!cut) connection->close();
    }
  });
}

std::vector<LinkMeter> Relay::meters() const {
  std::vector<LinkMeter> meters;
  for (Link& link : state_->links) {
    const std::scoped_lock lock(link.mutex);
    meters.push_back(link.meter);
  }
  return meters;
}

Nanos Relay::cpu() const {
  Nanos total{};
  for (std::jthread& thread : state_->threads) total += cpu_of(thread.native_handle());
  return total;
}

}  // namespace sojourn::demo
