// A probe and a collector of different releases.
#include <gtest/gtest.h>

#include "batch/link/messages.h"
#include "fakes/world.h"

namespace sojourn::batch {
namespace {

struct Sink : ReportSink {
  void save(Report /*report*/, std::function<void(Result<>)> /*done*/) override {}
  void hear(config::ProbeId /*probe*/, uint64_t /*incarnation*/, const ProbeStatus& status) override { heard = status; }
  [[nodiscard]] std::shared_ptr<const Directory> directory() const override { return published; }
  [[nodiscard]] ReignId welcome(config::ProbeId /*probe*/, const ProbeStatus& /*status*/) const override { return 1; }

  std::shared_ptr<const Directory> published;
  ProbeStatus heard;
};

/// The level at which the probe is welcome, if any. It must be able to read the pong, and be heard, either way.
std::optional<Level> greet(Level in_force, Levels collector, Levels probe) {
  fakes::World world{1};
  fakes::Host& host = world.boot({Role::collector, "c1"});
  Sink sink;
  sink.published = std::make_shared<const Directory>(Directory{.level = in_force});
  ReportServer server{host, sink, collector};
  or_throw(host.listen({}, [&](std::unique_ptr<Connection> accepted) { server.serve(std::move(accepted)); }));
  const auto connection = world.boot({Role::probe, "p1"}).connect({"c1", {}});
  SharedBytes reply;
  connection->start({.on_message = [&](const SharedBytes& bytes) { reply = bytes; },
                     .on_close = [](const Error& error) { ADD_FAILURE() << error.message; },
                     .largest_message = largest_directory_bytes});
  connection->send(pack(link_format, ProbeMessage(Hello{1, 1'000'000, probe, "9.9"})));
  connection->send(pack(link_format, ProbeMessage(Ping{ProbeStatus{.levels = probe}})));
  world.run_for(1s);
  EXPECT_EQ(sink.heard.levels, probe);
  EXPECT_EQ(sink.heard.release, "9.9");
  const auto pong = std::get<Pong>(or_throw(unpack<CollectorMessage>(link_format, reply, probe.newest)));
  return pong.reign != 0 ? std::optional(pong.level) : std::nullopt;
}

TEST(LinkLevels, AreNeverAboveTheOneInForce) {
  EXPECT_EQ(greet(1, {1, 1}, {1, 2}), 1);
  EXPECT_EQ(greet(1, {1, 2}, {1, 2}), 1);
  EXPECT_EQ(greet(2, {1, 2}, {2, 3}), 2);
}

TEST(LinkLevels, AProbeThatMissedTheRaiseReportsAtItsOwn) { EXPECT_EQ(greet(3, {2, 3}, {1, 2}), 2); }

TEST(LinkLevels, AProbeTwoLevelsAwayIsHeardButKeepsItsReports) {
  EXPECT_EQ(greet(1, {1, 2}, {2, 3}), std::nullopt);
  EXPECT_EQ(greet(2, {2, 3}, {1, 1}), std::nullopt);
}

}  // namespace
}  // namespace sojourn::batch
