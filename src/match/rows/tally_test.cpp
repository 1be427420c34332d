#include <gtest/gtest.h>

#include "match/lab_test.h"

namespace sojourn::match::lab {
namespace {

TEST(Tallies, AFlowHasARowForEachOfItsDscps) {
  Lab lab;
  for (uint64_t id = 0; id < 90; ++id) {
    const auto dscp = static_cast<uint8_t>(id % 3 * 20);
    lab.cross(id * 10ms, 20ms + Micros(dscp), {.id = id, .dscp = dscp});
  }
  lab.see("ah", 500ms, {.id = 1000, .dscp = 40});
  Matcher matcher = lab.matcher();
  const Verdict verdict = Lab::judge(matcher, 0);
  const Entry& entry = verdict.segments.at(0).entries.at(0);
  ASSERT_EQ(entry.flows.size(), 3);
  for (const Tally& tally : entry.flows) {
    const uint8_t dscp = verdict.flows.at(tally.flow).dscp;
    Sum row;
    row.add(entry, tally);
    EXPECT_EQ(row.counts, (Counts{.delivered = 30, .lost = dscp == 40 ? 1U : 0U}));
    EXPECT_EQ(row.delays_us, std::vector<int32_t>(30, 20'000 + dscp));
  }
}

TEST(Tallies, RowsAreExactForEveryNumberOfPackets) {
  // Loops take 8, 16 or 64 packets at a time, and each of these sizes leaves a different remainder.
  for (uint64_t packets = 1; packets < 140; ++packets) {
    Lab lab({"ah", "bh1", "bh2"});
    std::map<std::pair<uint16_t, uint8_t>, Sum> truth;
    for (uint64_t id = 0; id < packets; ++id) {
      const Bytes bytes{.id = id, .src_port = static_cast<uint16_t>(id % 5), .dscp = static_cast<uint8_t>(id % 7 / 5)};
      Sum& row = truth[{bytes.src_port, bytes.dscp}];
      const Nanos sent = id * 7ms;
      const Micros delay(100'000 + id);
      lab.see("ah", sent, bytes);
      if (id % 29 == 28) {
        ++row.counts.lost;
        continue;
      }
      const std::string far = id % 3 == 0 ? "bh1" : "bh2";
      lab.see(far, sent + delay, bytes);
      ++row.counts.delivered;
      row.delays_us.push_back(static_cast<int32_t>(delay.count()));
      if (id % 11 != 10) continue;
      lab.see(far, sent + delay + 10us, bytes);
      ++row.counts.duplicates;
    }
    Matcher matcher = lab.matcher();
    const Verdict verdict = Lab::judge(matcher, 0);
    const Entry& entry = verdict.segments.at(0).entries.at(0);
    ASSERT_EQ(entry.flows.size(), truth.size()) << packets;
    for (const Tally& tally : entry.flows) {
      const FlowKey& flow = verdict.flows.at(tally.flow);
      const Sum& expected = truth.at({flow.src_port, flow.dscp});
      Sum row;
      row.add(entry, tally);
      EXPECT_EQ(row.counts, expected.counts) << packets;
      EXPECT_EQ(row.delays_us, expected.delays_us) << packets;
    }
  }
}

TEST(Tallies, AWatchsFurtherPacketsCountInItsFlowButNotInThePathOrItsClasses) {
  Lab lab({"ah", "bh1", "bh2"}, 16);
  config::Network network = *lab.network;
  network.watches.push_back({.name = "all"});
  lab.network = std::make_shared<const config::Network>(std::move(network));
  for (uint64_t id = 0; id < 160; ++id) {
    const bool is_further = id % 16 > 1;
    const Bytes bytes =
        id % 16 == 0
            ? Bytes{.id = id}
            : Bytes{.id = id, .src_port = 7, .dst_port = Lab::watched_port, .watch_only = is_further, .dscp = 46};
    lab.see("ah", id * 5ms, bytes);
    lab.see(is_further ? "bh2" : "bh1", id * 5ms + (is_further ? 21ms : 20ms), bytes);
    if (id % 16 == 1 || id % 16 == 2)
      lab.see(is_further ? "bh2" : "bh1", id * 5ms + (is_further ? 21ms : 20ms) + 10us, bytes);
  }
  Matcher matcher = lab.matcher();
  const Entry entry = Lab::judge(matcher, 0).segments.at(0).entries.at(0);
  Sum path;
  path.add(entry, entry.path);
  EXPECT_EQ(path.counts, (Counts{.delivered = 20, .duplicates = 10}));
  EXPECT_EQ(path.delays_us, std::vector<int32_t>(20, 20'000));
  EXPECT_EQ(entry.circumstances.at(entry.path.circumstances).to, std::vector<std::string>{"bh1"});
  ASSERT_EQ(entry.classes.size(), 2);
  EXPECT_EQ(entry.classes[1].counts, (Counts{.delivered = 10, .duplicates = 10}));
  EXPECT_EQ(entry.classes[1].timed, 10);
  EXPECT_EQ(lab.flow(7).counts, (Counts{.delivered = 150, .duplicates = 20}));
  EXPECT_EQ(lab.flow(7).delays_us.size(), 150);
}

TEST(Tallies, APathTimesAsManyPacketsAsItsFlowsThoughTheSendersClockRunsFree) {
  Lab lab({"ah", "bh1", "bh2"});
  for (uint64_t id = 0; id < 400; ++id) {
    const Bytes bytes{.id = id, .src_port = static_cast<uint16_t>(id % 2)};
    lab.see("ah", id * 10ms, bytes);
    lab.see(id % 2 == 0 ? "bh1" : "bh2", id * 10ms + (id % 2 == 0 ? 20ms : 35ms), bytes);
  }
  lab.tamper("ah", [](batch::Batch& batch) {
    batch.header.clock.anchor.reset();
    batch.header.clock.axis_error = 150ms;
  });
  Matcher matcher = lab.matcher();
  const Entry entry = Lab::judge(matcher, 2).segments.at(0).entries.at(0);
  Sum path;
  path.add(entry, entry.path);
  ASSERT_EQ(path.delays_us.size(), 100);
  EXPECT_EQ(entry.flows.at(0).timed + entry.flows.at(1).timed, 100);
  const Circumstances& circumstances = entry.circumstances.at(entry.path.circumstances);
  EXPECT_EQ(circumstances.delay_error, std::nullopt);
  EXPECT_LT(circumstances.variation_error, 2ms);
  EXPECT_NEAR(path.delays_us.back() - path.delays_us.front(), 15'000, 2);
}

TEST(Tallies, PacketsThatArriveInAnUntimedSlotAreCountedAndNotTimed) {
  Lab lab;
  for (uint64_t id = 0; id < 90; ++id)
    lab.cross(id * 10ms, 20ms, {.id = id, .src_port = static_cast<uint16_t>(id / 45)});
  lab.tamper("bh", [](batch::Batch& batch) { batch.header.clock.timed = batch.header.slot != first_slot_of(start); });
  EXPECT_EQ(lab.flow(0).counts, Counts{.delivered = 45});
  EXPECT_EQ(lab.flow(0).delays_us, std::vector<int32_t>(22, 20'000));
  EXPECT_EQ(lab.flow(1).delays_us, std::vector<int32_t>(45, 20'000));
  EXPECT_EQ(lab.sum().delays_us, std::vector<int32_t>(67, 20'000));
}

}  // namespace
}  // namespace sojourn::match::lab
