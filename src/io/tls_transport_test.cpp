#include "io/tls_transport.h"

#include <dlfcn.h>
#include <gmock/gmock.h>
#include <netdb.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>
#include <fstream>
#include <set>
#include <thread>

#include "io/issued_keys.h"
#include "io/scratch_folder_test.h"
#include "io/tls_context.h"
#include "io/tls_engine.h"

namespace {
std::atomic<bool> name_server_hangs = false;
}

/// Stands in for the C library's. Names under .test are the loopback address, and those of "slow.test" wait while the
/// name server hangs. "two.test" has 127.0.0.2 before it.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* host, const char* port, const addrinfo* hints, addrinfo** found) {
  const std::string_view name = host != nullptr ? host : "";
  if (name.ends_with("slow.test")) name_server_hangs.wait(true);
  const auto real = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  if (name == "two.test")
    return real("127.0.0.2", port, hints, found) != 0 ? EAI_FAIL : real("127.0.0.1", port, hints, &(*found)->ai_next);
  return real(name.ends_with(".test") ? "127.0.0.1" : host, port, hints, found);
}

namespace sojourn::io {
namespace {

namespace fs = std::filesystem;
using boost::asio::ip::tcp;
using testing::HasSubstr;

const Identity collector{Role::collector, "c1"};
const Identity probe{Role::probe, "north-h1"};

struct Client {
  std::unique_ptr<Connection> connection;
  std::vector<SharedBytes> received;
  std::optional<std::string> closed;
};

/// Runs a collector that echoes every message.
class TlsTransportTest : public testing::Test {
 protected:
  static constexpr size_t largest_message = 3 << 20;

  void SetUp() override {
    or_throw(create_secrets(secrets));
    for (const Identity& identity : {collector, probe}) or_throw(issue_certificate(secrets, identity, {"127.0.0.1"}));
    address = {"127.0.0.1", tcp::acceptor(loop.context(), loopback(0)).local_endpoint().port()};
    server = or_throw(open_tls_transport(loop, secrets, collector));
    or_throw(server->listen(address, [this](std::unique_ptr<Connection> connection) {
      Connection& echo = *accepted.emplace_back(std::move(connection));
      echo.start({.on_message = [&echo](SharedBytes message) { echo.send(std::move(message)); },
                  .on_close = [this](const Error& error) { server_closed = error.message; },
                  .largest_message = largest_message});
    }));
  }

  void TearDown() override {
    name_server_hangs = false;
    name_server_hangs.notify_all();
  }

  static tcp::endpoint loopback(uint16_t port) { return {boost::asio::ip::address_v4::loopback(), port}; }

  void connect(Client& client, Transport& transport, const std::string& name = collector.name) {
    client.connection = transport.connect({name, address});
    client.connection->start({.on_message = [&client](SharedBytes message) { client.received.push_back(message); },
                              .on_close = [&client](const Error& error) { client.closed = error.message; },
                              .largest_message = largest_message});
  }

  bool run_until(const std::function<bool()>& done) {
    const Nanos deadline = loop.steady_now() + 20s;
    while (!done() && loop.steady_now() < deadline) loop.context().run_one_for(10ms);
    return done();
  }

  /// Why the connection failed, or nothing if an echo came back.
  std::optional<std::string> try_echo(Transport& transport, const std::string& name = collector.name) {
    Client client;
    connect(client, transport, name);
    client.connection->send(Bytes{1});
    EXPECT_TRUE(run_until([&] { return client.closed || !client.received.empty(); }));
    distrusted = client.connection->distrusted();
    return client.closed;
  }

  std::unique_ptr<Transport> open_probe() { return or_throw(open_tls_transport(loop, secrets, probe)); }

  ScratchFolder scratch;
  fs::path secrets = scratch.path / "secrets";
  EventLoop loop{1};
  Endpoint address;
  std::unique_ptr<Transport> server;
  std::vector<std::unique_ptr<Connection>> accepted;
  std::optional<std::string> server_closed;
  bool distrusted = false;
};

TEST_F(TlsTransportTest, TheBannerComesWithTheHandshake) {
  const auto transport = open_probe();
  for (const uint32_t banner : {0xf1020304U, 0U, 7U}) {
    server->set_banner(banner);
    std::optional<uint32_t> seen;
    const auto connection = transport->connect({collector.name, address});
    connection->start({.on_open = [&] { seen = connection->banner(); }, .on_close = [](const Error&) {}});
    ASSERT_TRUE(run_until([&] { return seen.has_value(); }));
    EXPECT_EQ(seen, banner);
  }
}

TEST_F(TlsTransportTest, CarriesMessagesOfEverySizeInOrder) {
  Client client;
  connect(client, *open_probe());
  std::vector<SharedBytes> sent;
  for (const size_t size : {0, 1, 0, 3, 8188, 8192, 16380, 16384, 16385, 100, 3 << 20, 7}) {
    for (int copy = 0; copy < (size < 1000 ? 40 : 2); ++copy) {
      Bytes message(size);
      std::ranges::generate(message, [&] { return loop.random(); });
      client.connection->send(sent.emplace_back(std::move(message)));
    }
  }
  ASSERT_TRUE(run_until([&] { return client.received.size() == sent.size(); }));
  EXPECT_TRUE(client.received == sent);
  EXPECT_EQ(accepted.at(0)->peer(), probe);
  EXPECT_EQ(client.connection->peer(), collector);
  EXPECT_EQ(client.connection->queued_bytes(), 0);
  EXPECT_GT(client.connection->wire_bytes_sent(), (6 << 20) * 1.03);
}

TEST_F(TlsTransportTest, ALookupThatHangsHoldsUpNoOther) {
  const auto transport = open_probe();
  name_server_hangs = true;
  address.host = "unknown.slow.test";
  Client stuck;
  connect(stuck, *transport);
  address.host = "quick.test";
  EXPECT_EQ(try_echo(*transport), std::nullopt);
}

TEST_F(TlsTransportTest, UsesTheLastAddressWhileALookupHangs) {
  const auto transport = open_probe();
  address.host = "known.slow.test";
  EXPECT_EQ(try_echo(*transport), std::nullopt);
  name_server_hangs = true;
  EXPECT_EQ(try_echo(*transport), std::nullopt);
}

TEST_F(TlsTransportTest, AfterADialThatWasNotAnsweredTheNextBeginsAtTheNamesOtherAddress) {
  // The kernel drops the dials that a listener has no room for.
  const tcp::endpoint silent(boost::asio::ip::make_address("127.0.0.2"), address.port);
  tcp::acceptor full(loop.context(), silent);
  full.listen(0);
  tcp::socket filler(loop.context());
  filler.connect(silent);
  const auto transport = open_probe();
  address.host = "two.test";
  Client abandoned;
  connect(abandoned, *transport);
  ASSERT_TRUE(run_until([&] { return abandoned.connection->wire_bytes_sent() > 0; }));
  abandoned.connection.reset();
  EXPECT_EQ(try_echo(*transport), std::nullopt);
  EXPECT_EQ(try_echo(*transport), std::nullopt);
}

TEST_F(TlsTransportTest, ServesProbesWhileItsOwnLoopIsBusy) {
  server.reset();
  EventLoop busy(1);
  const SideLoops loops{&busy.add_loop("handshakes", {.gives_way = true}), &busy.add_loop("probes", {.beat = 1ms})};
  const auto transport = or_throw(open_tls_transport(busy, secrets, collector, loops));
  std::unique_ptr<Connection> echo;
  or_throw(transport->listen(address, [&echo](std::unique_ptr<Connection> connection) {
    echo = std::move(connection);
    echo->start({.on_message = [&echo](SharedBytes message) { echo->send(std::move(message)); },
                 .on_close = [](const Error&) {},
                 .largest_message = 1});
  }));
  busy.post([&] {
    EXPECT_EQ(try_echo(*open_probe()), std::nullopt);
    busy.stop();
  });
  busy.run();
}

TEST_F(TlsTransportTest, CarriesAllThroughAFarLoopThatHasHadToStopReading) {
  constexpr size_t messages = 30;
  EventLoop far(1);
  std::thread thread([&far] { far.run(); });
  EventLoop slow(1);
  const auto transport = or_throw(open_tls_transport(slow, secrets, probe, {.collectors = &far}));
  Client client;
  connect(client, *transport);
  for (size_t number = 0; number < messages; ++number) client.connection->send(Bytes(1 << 20, number));
  EXPECT_EQ(client.connection->queued_bytes(), messages << 20);
  slow.context().poll();
  EXPECT_TRUE(run_until([&] { return client.connection->queued_bytes() == 0; }));
  const auto with_slow = [&](const std::function<bool()>& done) {
    return run_until([&] {
      slow.context().restart();
      slow.context().poll();
      return done();
    });
  };
  EXPECT_TRUE(with_slow([&] { return client.received.size() == messages; }));
  for (size_t number = 0; number < client.received.size(); ++number)
    EXPECT_TRUE(client.received[number] == SharedBytes(Bytes(1 << 20, number)));
  accepted.clear();
  EXPECT_TRUE(with_slow([&] { return client.closed.has_value(); }));
  far.stop();
  thread.join();
}

TEST_F(TlsTransportTest, ClosesOnAnOversizedMessage) {
  Client client;
  connect(client, *open_probe());
  client.connection->send(Bytes(largest_message + 1));
  ASSERT_TRUE(run_until([&] { return client.closed.has_value(); }));
  EXPECT_THAT(server_closed.value_or(""), HasSubstr("over the limit"));
  EXPECT_FALSE(client.connection->distrusted());
}

TEST_F(TlsTransportTest, ReadsAPacedTrickleToItsEndAndNoticesAClose) {
  Client client;
  connect(client, *open_probe());
  client.connection->limit_rate(500'000);
  for (const size_t size : {100'000, 1, 3000}) {
    const size_t before = client.received.size();
    client.connection->send(Bytes(size, 7));
    ASSERT_TRUE(run_until([&] { return client.received.size() > before; }));
    EXPECT_TRUE(client.received.back() == SharedBytes(Bytes(size, 7)));
  }
  client.connection.reset();
  EXPECT_TRUE(run_until([&] { return server_closed.has_value(); }));
}

TEST_F(TlsTransportTest, SendsAHandshakeInPiecesUnderAVeryLowRate) {
  const auto transport = open_probe();
  Client client;
  connect(client, *transport);
  client.connection->limit_rate(4000);
  client.connection->send(Bytes{1});
  uint64_t sent = 0;
  uint64_t largest_step = 0;
  ASSERT_TRUE(run_until([&] {
    const uint64_t before = std::exchange(sent, client.connection->wire_bytes_sent());
    largest_step = std::max(largest_step, sent - before);
    return !client.received.empty();
  }));
  EXPECT_GT(sent, 1200);
  EXPECT_LT(largest_step, 500);
}

TEST_F(TlsTransportTest, ClosesAtOnceOnWhatIsNotTls) {
  tcp::socket stranger(loop.context());
  stranger.connect(loopback(address.port));
  boost::asio::write(stranger, boost::asio::buffer("GET / HTTP/1.1\r\n\r\n"));
  bool closed = false;
  stranger.async_wait(tcp::socket::wait_read, [&](const boost::system::error_code&) { closed = true; });
  const Nanos began = loop.steady_now();
  EXPECT_TRUE(run_until([&] { return closed; }));
  EXPECT_LT(loop.steady_now() - began, 9s) << "it waited for the handshake's deadline";
}

TEST_F(TlsTransportTest, RefusesTheWrongCollector) {
  EXPECT_THAT(try_echo(*open_probe(), "c2").value_or(""), HasSubstr("that of collector c1, not of collector c2"));
  EXPECT_TRUE(distrusted);
}

TEST_F(TlsTransportTest, TurnsAwayAStrangerWhoTrustsUs) {
  const fs::path other = scratch.path / "other";
  or_throw(create_secrets(other));
  or_throw(issue_certificate(other, probe, {}));
  EXPECT_THAT(try_echo(*or_throw(open_tls_transport(loop, other, probe))).value_or(""), HasSubstr("not valid under"));
  EXPECT_TRUE(distrusted);

  std::ofstream(other / "ca.pem", std::ios::app) << std::ifstream(secrets / "ca.pem").rdbuf();
  EXPECT_THAT(try_echo(*or_throw(open_tls_transport(loop, other, probe))).value_or(""), HasSubstr("it refused"));
  EXPECT_TRUE(distrusted);
  EXPECT_TRUE(accepted.empty());
}

TEST_F(TlsTransportTest, TurnsAwayAnExpiredCertificateUntilItIsRenewed) {
  or_throw(issue_certificate(secrets, probe, {}, 2s));
  const auto transport = open_probe();
  const Nanos expired = loop.steady_now() + 2100ms;
  run_until([&] { return loop.steady_now() > expired; });
  EXPECT_THAT(try_echo(*transport).value_or(""), HasSubstr("certificate expired"));
  EXPECT_THAT(open_tls_transport(loop, secrets, probe).error().message, HasSubstr("has expired"));
  const auto restarted = or_throw(open_tls_transport(loop, secrets, probe, {}, Dates::ignored));
  EXPECT_THAT(try_echo(*restarted).value_or(""), HasSubstr("certificate expired"));

  or_throw(issue_certificate(secrets, probe, {}));
  EXPECT_EQ(try_echo(*transport), std::nullopt);
  EXPECT_EQ(try_echo(*restarted), std::nullopt);
}

TEST_F(TlsTransportTest, ClosesAnOpenConnectionOnceItsCertificateHasExpired) {
  or_throw(issue_certificate(secrets, probe, {}, 5s));
  const auto transport = open_probe();
  Client connected;
  connect(connected, *transport);
  connected.connection->send(Bytes(1));
  ASSERT_TRUE(run_until([&] { return !connected.received.empty(); }));
  or_throw(issue_certificate(secrets, probe, {}));
  const auto is_closed = [&] { return connected.closed.has_value(); };
  EXPECT_TRUE(run_until(is_closed) || run_until(is_closed));
  EXPECT_EQ(try_echo(*transport), std::nullopt);
}

TEST_F(TlsTransportTest, ShutsOutAReplacedKeyButNotARenewedOne) {
  const fs::path stolen = scratch.path / "stolen";
  fs::copy(secrets, stolen, fs::copy_options::recursive);
  const auto thief = or_throw(open_tls_transport(loop, stolen, probe));
  or_throw(issue_certificate(secrets, probe, {}));
  EXPECT_EQ(try_echo(*thief), std::nullopt);

  Client connected;
  connect(connected, *thief);
  connected.connection->send(Bytes(1));
  ASSERT_TRUE(run_until([&] { return !connected.received.empty(); }));
  fs::remove(issued_keys_file(secrets));  // As in a folder that is older than the list.
  fs::remove(credentials_of(secrets, probe).key);
  or_throw(issue_certificate(secrets, probe, {}));
  EXPECT_TRUE(run_until([&] { return connected.closed.has_value(); }));
  EXPECT_NE(try_echo(*thief), std::nullopt);
  EXPECT_EQ(try_echo(*open_probe()), std::nullopt);

  const auto written = fs::last_write_time(issued_keys_file(secrets));
  fs::resize_file(issued_keys_file(secrets), 0);
  fs::last_write_time(issued_keys_file(secrets), written + 1s);
  EXPECT_NE(try_echo(*thief), std::nullopt);
}

TEST_F(TlsTransportTest, ADamagedListOfKeysShutsNobodyOut) {
  const auto client = open_probe();
  const fs::path list = issued_keys_file(secrets);
  std::ifstream whole(list);
  const std::string text(std::istreambuf_iterator<char>(whole), {});
  std::ofstream(list) << text << text;
  EXPECT_EQ(try_echo(*client), std::nullopt);
}

TEST_F(TlsTransportTest, KeepsTheOldCertificateWhenTheNewIsDamaged) {
  std::ofstream(credentials_of(secrets, collector).certificate) << "not a certificate";
  EXPECT_EQ(try_echo(*open_probe()), std::nullopt);
}

TEST_F(TlsTransportTest, TakesUpARenewalThatBecomesReadableOnlyLater) {
  const Credentials files = credentials_of(secrets, probe);
  auto source = or_throw(TlsContextSource::open(files));
  const TlsContext old = source.current();
  or_throw(issue_certificate(secrets, probe, {}));
  const fs::path renewed = scratch.path / "renewed";
  const auto written = fs::last_write_time(files.certificate) + 1s;
  fs::rename(files.certificate, renewed);
  std::ofstream(files.certificate) << "unreadable, as it is before chown";
  fs::last_write_time(files.certificate, written);
  EXPECT_EQ(source.current(), old);

  fs::rename(renewed, files.certificate);
  fs::last_write_time(files.certificate, written);
  EXPECT_NE(source.current(), old);
}

TEST_F(TlsTransportTest, ChangesItsKeyBeforeTheCipherWearsOut) {
  const TlsContext context = or_throw(make_tls_context(credentials_of(secrets, probe)));
  TlsEngine sender(context->native_handle(), true);
  TlsEngine receiver(context->native_handle(), false);
  Bytes wire;
  const auto carry = [&](TlsEngine& from, TlsEngine& to) { to.feed(wire = std::exchange(from.output(), {})); };
  for (int flight = 0; flight < 2; ++flight) {
    std::ignore = sender.shake_hands();
    carry(sender, receiver);
    std::ignore = receiver.shake_hands();
    carry(receiver, sender);
  }
  std::set<size_t> sizes_on_wire;
  for (uint32_t write = 0; write < TlsEngine::writes_per_key + 2; ++write) {
    const std::array<uint8_t, 1> sent{static_cast<uint8_t>(write)};
    std::array<uint8_t, 1> received{};
    sender.write(sent);
    carry(sender, receiver);
    sizes_on_wire.insert(wire.size());
    ASSERT_TRUE(receiver.read(received) == 1 && received == sent);
  }
  EXPECT_EQ(sizes_on_wire.size(), 2) << "one write carries a key update as well";
}

TEST_F(TlsTransportTest, RefusesToStartUnderAnotherProbesCertificate) {
  const Identity other{Role::probe, "south-h1"};
  fs::copy(credentials_of(secrets, probe).certificate, credentials_of(secrets, other).certificate);
  fs::copy(credentials_of(secrets, probe).key, credentials_of(secrets, other).key);
  EXPECT_THAT(open_tls_transport(loop, secrets, other).error().message, HasSubstr("not issued to probe south-h1"));
}

TEST_F(TlsTransportTest, SilentAndBabblingStrangersLockNobodyOut) {
  std::vector<tcp::socket> strangers;
  for (int count = 0; count < 1100; ++count) {
    strangers.emplace_back(loop.context()).connect(loopback(address.port));
    if (count % 50 == 0) boost::asio::write(strangers.back(), boost::asio::buffer("GET / HTTP/1.1\r\n\r\n"));
    loop.context().poll();
  }
  EXPECT_EQ(try_echo(*open_probe()), std::nullopt);
  EXPECT_EQ(accepted.size(), 1);
}

TEST_F(TlsTransportTest, DoesNotAnswerADialThatWasGivenUpWhileItQueued) {
  auto contexts = or_throw(TlsContextSource::open(credentials_of(secrets, probe)));
  for (const bool gives_up : {false, true}) {
    TlsEngine tls(contexts.current()->native_handle(), true);
    ASSERT_FALSE(tls.shake_hands());
    tcp::socket dialler(loop.context());
    dialler.connect(loopback(address.port));
    boost::asio::write(dialler, boost::asio::buffer(tls.output()));
    if (gives_up) dialler.shutdown(tcp::socket::shutdown_send);
    std::optional<size_t> answered;
    std::array<uint8_t, 1> first{};
    dialler.async_read_some(boost::asio::buffer(first), [&](const auto&, size_t size) { answered = size; });
    ASSERT_TRUE(run_until([&] { return answered.has_value(); }));
    EXPECT_EQ(answered, gives_up ? 0 : 1);
  }
}

TEST_F(TlsTransportTest, NamesAPortInUseAndAnAbsentCollector) {
  const auto transport = open_probe();
  EXPECT_THAT(transport->listen(address, nullptr).error().message, HasSubstr("Address already in use"));
  server.reset();
  EXPECT_THAT(try_echo(*transport).value_or(""), HasSubstr("Connection refused"));
  EXPECT_FALSE(distrusted);
}

TEST_F(TlsTransportTest, OnlyCollectorsAndMembersCanOpenEtcd) {
  Credentials credentials = etcd_client_credentials(secrets, collector.name);
  EXPECT_TRUE(make_tls_context(credentials));
  credentials.certificate = credentials_of(secrets, probe).certificate;
  credentials.key = credentials_of(secrets, probe).key;
  EXPECT_THAT(make_tls_context(credentials).error().message, HasSubstr("is not valid under"));
}

TEST_F(TlsTransportTest, SecretsArePrivateAndSurviveASecondRun) {
  const auto secret = or_throw(load_hash_secret(secrets));
  or_throw(create_secrets(secrets));
  EXPECT_EQ(or_throw(load_hash_secret(secrets)), secret);
  for (const auto& entry : fs::recursive_directory_iterator(secrets)) {
    if (entry.is_directory() || entry.path().extension() == ".pem") continue;
    EXPECT_EQ(entry.status().permissions(), fs::perms::owner_read | fs::perms::owner_write) << entry.path();
  }
  EXPECT_FALSE(issue_certificate(secrets, {Role::probe, "../ca"}, {}));
  EXPECT_FALSE(issue_certificate(secrets, probe, {"a,IP:10.0.0.1"}));
}

}  // namespace
}  // namespace sojourn::io
