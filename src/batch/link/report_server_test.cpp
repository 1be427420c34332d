#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "batch/link/report_client.h"
#include "fakes/world.h"

namespace sojourn::batch {
namespace {

using testing::HasSubstr;

class ReportServerTest : public testing::Test, public ReportSink {
 protected:
  ReportServerTest() {
    spdlog::set_level(spdlog::level::off);
    or_throw(collector.listen({}, [this](std::unique_ptr<Connection> accepted) { server.serve(std::move(accepted)); }));
    connection = probe.connect({"c1", {}});
    connection->start({.on_message = [this](const SharedBytes& bytes) { note(bytes); },
                       .on_close = [this](const Error&) { closed = true; },
                       .largest_message = largest_directory_bytes});
  }

  void save(Report report, std::function<void(Result<>)> done) override {
    saved.push_back(std::move(report));
    answering ? done({}) : owed.push_back(std::move(done));
  }
  void hear(config::ProbeId /*probe*/, uint64_t /*incarnation*/, const ProbeStatus& /*status*/) override {}
  [[nodiscard]] Allowance allowance() const override { return {.trickles = behind}; }
  void note_live_save(Nanos took) override { save_times.push_back(took); }
  [[nodiscard]] std::shared_ptr<const Directory> directory() const override { return nullptr; }
  [[nodiscard]] ReignId welcome(config::ProbeId /*probe*/, const ProbeStatus& /*status*/) const override { return 1; }

  void note(const SharedBytes& bytes) {
    const auto message = or_throw(unpack<CollectorMessage>(link_format, bytes));
    if (!std::holds_alternative<Pong>(message)) receipts.push_back(std::get<Receipt>(message));
  }
  void send(const ProbeMessage& message) { connection->send(pack(link_format, message)); }
  void hello() { send(Hello{1, 1'000'000}); }
  void report(const Report& content) { send(Chunk{Channel::live, true, or_throw(encoder.encode(content))}); }
  static Report batch_at(Nanos time, const std::string& author = "p1") {
    return Batch{{.probe = config::id_of(author), .slot = slot_at(time)}};
  }
  /// Twenty batches of about this age as backlog, and then eight live ones.
  void report_behind_a_backlog(Nanos age) {
    WireEncoder backlog;
    for (int slot = 0; slot < 20; ++slot)
      send(Chunk{Channel::backlog, true, or_throw(backlog.encode(batch_at(world.now() - age - slot_length * slot)))});
    for (int slot = 0; slot < 8; ++slot) report(batch_at(world.now() + slot_length * slot));
  }
  /// Closed, with nothing saved.
  bool turned_away() {
    world.run_for(1s);
    return closed && saved.empty();
  }

  fakes::World world{1};
  fakes::Host& collector = world.boot({Role::collector, "c1"});
  fakes::Host& probe = world.boot({Role::probe, "p1"});
  ReportServer server{collector, *this};
  std::unique_ptr<Connection> connection;
  WireEncoder encoder;
  std::vector<Report> saved;
  std::vector<Receipt> receipts;
  std::vector<std::function<void(Result<>)>> owed;
  std::vector<Nanos> save_times;
  bool answering = true;
  bool behind = false;
  bool closed = false;
};

TEST_F(ReportServerTest, ALiveBatchOvertakesTheBacklog) {
  const Report old = batch_at(world.now() - 1h);
  const Report fresh = batch_at(world.now());
  const SharedBytes bytes = or_throw(WireEncoder().encode(old));
  hello();
  send(Chunk{Channel::backlog, false, bytes.share(bytes.view().first(5))});
  report(fresh);
  world.run_for(1s);
  send(Chunk{Channel::backlog, true, bytes.share(bytes.view().subspan(5))});
  world.run_for(1s);
  EXPECT_EQ(saved, (std::vector{fresh, old}));
  ASSERT_EQ(receipts.size(), 2);
  EXPECT_EQ(receipts[1].slots, slots_of(old));
}

TEST_F(ReportServerTest, OnAVeryThinLinkAReceiptWaitsAWhileForAPong) {
  send(Hello{1, 2000});
  world.run_for(2s);
  report(batch_at(world.now()));
  world.run_for(200ms);
  EXPECT_EQ(std::pair(saved.size(), receipts.size()), std::pair(size_t{1}, size_t{0}));
  send(Ping{});
  world.run_for(100ms);
  EXPECT_EQ(receipts.size(), 1);
  report(batch_at(world.now()));
  world.run_for(600ms);
  EXPECT_EQ(receipts.size(), 2);
}

TEST_F(ReportServerTest, ASlowSinkGetsLiveBatchesAtOnceAndTheBacklogLaterWithNoRefusal) {
  answering = false;
  hello();
  WireEncoder backlog;
  for (int age = 100; age > 0; --age) {
    Report old = batch_at(world.now() - 1min - slot_length * age);
    std::get<Batch>(old).slices.push_back({1, Direction::outbound, Bytes(60'000)});
    send(Chunk{Channel::backlog, true, or_throw(backlog.encode(old))});
  }
  const Report fresh = batch_at(world.now());
  report(fresh);
  world.run_for(1s);
  EXPECT_LT(saved.size(), 70);
  EXPECT_EQ(saved.back(), fresh);
  answering = true;
  for (const auto& done : std::exchange(owed, {})) done({});
  world.run_for(1s);
  EXPECT_EQ(saved.size(), 101);
  EXPECT_EQ(std::ranges::count_if(receipts, [](const Receipt& receipt) { return !receipt.refusal; }), 101);
}

TEST_F(ReportServerTest, TellsOfSlowSavesAndTricklesUntilASecondAfterItIsToldTo) {
  behind = true;
  answering = false;
  hello();
  report(batch_at(world.now() - slot_length));
  report(batch_at(world.now()));
  for (const size_t index : {0, 1}) {
    world.run_for(600ms);
    owed.at(index)({});
  }
  ASSERT_EQ(save_times.size(), 2);
  EXPECT_GT(save_times[0], 500ms);
  EXPECT_GT(save_times[1], 1100ms);
  behind = false;
  answering = true;
  report_behind_a_backlog(1min);
  world.run_for(500ms);
  EXPECT_EQ(saved.size(), 2 + 8 + 2);
  world.run_for(2s);
  EXPECT_EQ(saved.size(), 2 + 8 + 20);
}

TEST_F(ReportServerTest, AnOldBacklogTricklesWhileTheClusterIsBehind) {
  behind = true;
  hello();
  report(batch_at(world.now() - slot_length));
  report_behind_a_backlog(1min);
  world.run_for(3s);
  EXPECT_EQ(saved.size(), 1 + 8 + 2);
}

TEST_F(ReportServerTest, ARecentBacklogKeepsStepWithLiveBatchesWhileTheClusterIsBehind) {
  behind = true;
  hello();
  for (int slot = 4; slot > 0; --slot) report(batch_at(world.now() - slot_length * slot));
  report_behind_a_backlog(3s);
  world.run_for(3s);
  EXPECT_EQ(saved.size(), 4 + 8 + (1 + 8));
}

TEST_F(ReportServerTest, APauseInLiveBatchesDoesNotLetTheWholeBacklogIn) {
  hello();
  report(batch_at(world.now()));
  world.run_for(3s);
  answering = false;
  WireEncoder backlog;
  for (int age = 20; age > 0; --age)
    send(Chunk{Channel::backlog, true, or_throw(backlog.encode(batch_at(world.now() - 1min * age)))});
  world.run_for(100ms);
  EXPECT_EQ(saved.size(), 1 + 1);
}

TEST_F(ReportServerTest, RefusesTheFutureButTakesAnOpenEndedGap) {
  const config::ProbeId id = config::id_of("p1");
  hello();
  report(batch_at(world.now() + 7s));
  report(Gap{id, {earliest_slot, slot_at(world.now() + 1h)}});
  report(Gap{id, {slot_at(world.now()), latest_slot}});
  world.run_for(1s);
  ASSERT_EQ(receipts.size(), 3);
  EXPECT_THAT(receipts[0].refusal.value_or(""), HasSubstr("future"));
  EXPECT_THAT(receipts[1].refusal.value_or(""), HasSubstr("future"));
  EXPECT_EQ(saved.size(), 1);
}

TEST_F(ReportServerTest, TurnsAwayABatchInAnotherProbesName) {
  hello();
  report(batch_at(world.now(), "p2"));
  EXPECT_TRUE(turned_away());
}

TEST_F(ReportServerTest, TurnsAwayAGapInAnotherProbesName) {
  hello();
  report(Gap{config::id_of("p2"), {0, 1}});
  EXPECT_TRUE(turned_away());
}

TEST_F(ReportServerTest, TurnsAwayAReportBeforeHello) {
  report(batch_at(world.now()));
  EXPECT_TRUE(turned_away());
}

TEST_F(ReportServerTest, TurnsAwayAnUnknownChannel) {
  hello();
  send(Chunk{static_cast<Channel>(channel_count), true, or_throw(encoder.encode(batch_at(world.now())))});
  EXPECT_TRUE(turned_away());
}

TEST_F(ReportServerTest, TurnsAwayADamagedReport) {
  hello();
  send(Chunk{Channel::live, true, Bytes(50, 0xff)});
  EXPECT_TRUE(turned_away());
}

TEST_F(ReportServerTest, TurnsAwayAReportWithoutEnd) {
  hello();
  const SharedBytes chunk = pack(link_format, ProbeMessage(Chunk{Channel::live, false, Bytes(largest_chunk_bytes)}));
  for (size_t sent = 0; sent <= largest_report_bytes; sent += largest_chunk_bytes) connection->send(chunk);
  EXPECT_TRUE(turned_away());
}

TEST_F(ReportServerTest, ClosesOnAProbeThatIgnoresTheWindow) {
  answering = false;
  hello();
  for (size_t count = 0; count < 2 * window_reports; ++count) report(batch_at(world.now() - slot_length * count));
  world.run_for(1s);
  EXPECT_TRUE(closed);
  EXPECT_LE(saved.size(), window_reports + channel_count);
}

TEST_F(ReportServerTest, ClosesOnSilence) {
  hello();
  world.run_for(14s);
  EXPECT_FALSE(closed);
  world.run_for(3s);
  EXPECT_TRUE(closed);
}

TEST(ChunkSize, NeverCostsMoreThanAllowed) {
  for (size_t wire_bytes = 2 * chunk_cost(0); wire_bytes < 100'000; wire_bytes += 7) {
    ASSERT_LE(chunk_cost(chunk_bytes_within(wire_bytes)), wire_bytes);
  }
}

}  // namespace
}  // namespace sojourn::batch
