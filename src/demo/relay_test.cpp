#include "demo/relay.h"

#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <set>

namespace sojourn::demo {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

TEST(LinkMeter, ChargesHeadersAndFindsTheBusiestWindowWhereverItStarts) {
  LinkMeter meter;
  meter.add(0ms, 0ms, 100, 1);
  meter.add(190ms, 190ms, 1449, 1);
  meter.add(210ms, 210ms, 30, 3);
  meter.add(320ms, 320ms, 100, 1);
  EXPECT_EQ(meter.wire_bytes(), 152 + 1553 + 186 + 152);
  EXPECT_EQ(meter.peak_bits_per_second(), (1553 + 186) * 80);
}

TEST(LinkMeter, BytesReadAfterAStallNeedNotBeABurst) {
  LinkMeter meter;
  meter.add(0ms, 300ms, 1000, 1);
  meter.add(299ms, 310ms, 100, 1);
  EXPECT_EQ(meter.wire_bytes(), 1052 + 152);
  EXPECT_EQ(meter.peak_bits_per_second(), (1052 + 152) * 80);
  EXPECT_EQ(meter.least_peak_bits_per_second(), 152 * 80);
  EXPECT_EQ(meter.peak_lateness(), 300ms);
}

class Relaying : public testing::Test {
 protected:
  static emulator::EmulationPtr slow_links() {
    return or_throw(
        emulator::Emulation::create({.sites = {.least_report_round_trip_ms = 60, .most_report_round_trip_ms = 60}}, 1));
  }

  /// The probe's end, and the collector's.
  std::pair<tcp::socket, tcp::socket> connect() {
    tcp::socket probe(context);
    probe.connect({asio::ip::address_v4::loopback(), relay.collectors_for(0).front().address.port});
    return {std::move(probe), collector.accept()};
  }

  static std::string read_to_end(tcp::socket& socket) {
    std::string text;
    boost::system::error_code ended;
    asio::read(socket, asio::dynamic_buffer(text), ended);
    return text;
  }

  asio::io_context context;
  tcp::acceptor collector{context, {asio::ip::address_v4::loopback(), 0}};
  Relay relay{slow_links(), {{"c1", {"127.0.0.1", collector.local_endpoint().port()}}}};
};

TEST_F(Relaying, DelaysAndMetersAndPassesOnTheEnd) {
  auto [probe, far_end] = connect();
  const auto sent_at = std::chrono::steady_clock::now();
  asio::write(probe, asio::buffer("hello", 5));
  probe.close();
  EXPECT_EQ(read_to_end(far_end), "hello");
  EXPECT_GE(std::chrono::steady_clock::now() - sent_at, 29ms);
  EXPECT_EQ(relay.meters()[0].wire_bytes(), 5 + 52);
  EXPECT_EQ(relay.meters()[1].wire_bytes(), 0);
}

TEST_F(Relaying, NothingCrossesACutLink) {
  relay.set_cut(0, true);
  auto [probe, far_end] = connect();
  asio::write(probe, asio::buffer("lost", 4));
  relay.set_cut(0, false);
  EXPECT_EQ(read_to_end(far_end), "");

  auto [returned, new_far_end] = connect();
  asio::write(returned, asio::buffer("back", 4));
  returned.close();
  EXPECT_EQ(read_to_end(new_far_end), "back");
}

TEST(Relay, ASitesProbesSharePortsUnlessARuleCutsThemApart) {
  emulator::Scenario scenario;
  scenario.cut.emplace_back().probe = "north-e1";
  const emulator::EmulationPtr emulation = or_throw(emulator::Emulation::create(scenario, 1));
  const Relay relay(emulation, {{"c1", {"127.0.0.1", 1}}});
  std::set<uint16_t> ports;
  for (size_t tap = 0; tap < emulation->taps().size(); ++tap)
    ports.insert(relay.collectors_for(tap).front().address.port);
  EXPECT_EQ(ports.size(), emulation->sites().size() + 1);
}

}  // namespace
}  // namespace sojourn::demo
