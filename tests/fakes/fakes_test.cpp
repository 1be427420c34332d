#include <gtest/gtest.h>

#include "base/record_file.h"
#include "fakes/fake_disk.h"
#include "fakes/world.h"

namespace sojourn::fakes {
namespace {

struct TwoHosts : testing::Test {
  TwoHosts() {
    or_throw(server.listen({}, [this](std::unique_ptr<Connection> connection) {
      accepted = std::move(connection);
      accepted->start({{}, [this](const SharedBytes& message) { heard += text_of(message.view()); }, [](auto) {}, 9});
    }));
    dialled->start({{}, [](auto) {}, [this](auto) { closed = true; }, 9});
  }
  void say(std::string_view text) { dialled->send(Bytes(text.begin(), text.end())); }

  World world{1};
  Host& server = world.boot({Role::collector, "c1"});
  Host& client = world.boot({Role::probe, "p"});
  std::unique_ptr<Connection> dialled = client.connect({"c1", {}});
  std::unique_ptr<Connection> accepted;
  std::string heard;
  bool closed = false;
};

TEST_F(TwoHosts, MessagesKeepTheirOrderThroughJitterAndACut) {
  world.link("p", "c1").jitter = 50ms;
  say("a");
  say("b");
  world.run_for(10ms);
  world.set_cut("p", "c1", true);
  say("c");
  world.run_for(5s);
  EXPECT_EQ(dialled->queued_bytes(), 1);
  world.heal_all();
  world.run_for(1s);
  EXPECT_EQ(heard, "abc");
}

TEST_F(TwoHosts, APowerLossIsSilentUntilTheMachineIsBack) {
  world.run_for(1s);
  server.crash(true);
  accepted.reset();
  say("a");
  world.run_for(1s);
  EXPECT_FALSE(closed);
  world.boot({Role::collector, "c1"});
  say("b");
  world.run_for(1s);
  EXPECT_TRUE(closed);
  EXPECT_EQ(heard, "");
}

TEST_F(TwoHosts, AllThatWaitedForAMachineDrawsOneReset) {
  world.run_for(1s);
  server.crash(true);
  accepted.reset();
  for (int count = 0; count < 50; ++count) say("a");
  world.run_for(500ms);
  size_t resets = 0;
  world.watch_wire([&](const std::string& from, const std::string&, size_t) { resets += from == "c1" ? 1 : 0; });
  world.boot({Role::collector, "c1"});
  world.run_for(2s);
  EXPECT_TRUE(closed);
  EXPECT_EQ(resets, 1);
}

TEST_F(TwoHosts, AnOversizedMessageClosesTheConnection) {
  say("0123456789");
  world.run_for(1s);
  EXPECT_TRUE(closed);
  EXPECT_EQ(heard, "");
}

TEST_F(TwoHosts, OnlyOneOfTwoRacingSwapsLands) {
  std::vector<bool> outcomes;
  for (Host* host : {&server, &client}) {
    host->swap({{{{"head", std::nullopt}}, {{"head", "x"}}}}, [&](auto landed) { outcomes.push_back(landed->at(0)); });
  }
  world.run_for(2s);
  EXPECT_EQ(outcomes, (std::vector{true, false}));
}

TEST(FakeDisk, SyncedRecordsSurviveACrashAndTornOnesAreNeverRead) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    FakeDisk disk;
    const auto file = or_throw(disk.create("log"));
    for (uint8_t value = 0; value < 6; ++value) {
      ByteWriter out;
      frame_record(out, Bytes(20, value));
      or_throw(file->append(out.view()));
      if (value == 2) or_throw(file->sync());
    }
    disk.crash(random);
    std::vector<uint8_t> values;
    or_throw(scan_records(*or_throw(disk.open("log")), [&](Extent, ByteView payload) {
      EXPECT_EQ(Bytes(payload.begin(), payload.end()), Bytes(20, payload[0]));
      values.push_back(payload[0]);
    }));
    ASSERT_GE(values.size(), 3);
    EXPECT_EQ(values[2], 2);
  }
}

}  // namespace
}  // namespace sojourn::fakes
