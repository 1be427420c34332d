// The CPU that both ends of a loopback connection take together, kernel included, for messages of one size.
#include <benchmark/benchmark.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "io/scratch_folder_test.h"
#include "io/tls_transport.h"

namespace sojourn::io {
namespace {

/// Each message arrives before the next is sent, as on a link that is far from full.
void send_one_by_one(benchmark::State& state) {
  const ScratchFolder secrets;
  const Identity self{Role::collector, "c1"};
  or_throw(create_secrets(secrets.path));
  or_throw(issue_certificate(secrets.path, self, {}));
  EventLoop loop(1);
  using boost::asio::ip::tcp;
  const Endpoint address{
      "127.0.0.1", tcp::acceptor(loop.context(), {boost::asio::ip::address_v4::loopback(), 0}).local_endpoint().port()};
  const auto transport = or_throw(open_tls_transport(loop, secrets.path, self));

  const SharedBytes message = Bytes(state.range(0), 1);
  bool arrived = false;
  const ConnectionEvents events{
      .on_message = [&](const SharedBytes& bytes) { arrived = bytes.size() == message.size(); },
      .on_close = [](const Error& why) { throw std::runtime_error(why.message); },
      .largest_message = message.size()};
  std::unique_ptr<Connection> receiver;
  or_throw(transport->listen(address, [&](std::unique_ptr<Connection> accepted) {
    receiver = std::move(accepted);
    receiver->start(events);
  }));
  const auto sender = transport->connect({self.name, address});
  sender->start(events);
  for ([[maybe_unused]] const auto round : state) {
    sender->send(message);
    for (arrived = false; !arrived;) loop.context().run_one();
  }
  state.SetBytesProcessed(state.iterations() * state.range(0));
}
BENCHMARK(send_one_by_one)->Arg(100)->Arg(2830)->Arg(130'000)->Arg(1 << 20)->MeasureProcessCPUTime();

}  // namespace
}  // namespace sojourn::io

BENCHMARK_MAIN();
