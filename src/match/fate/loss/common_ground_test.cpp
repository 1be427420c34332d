#include <gmock/gmock.h>

#include "match/fate/loss/flows_test.h"

namespace sojourn::match::lab {
namespace {

using testing::ElementsAre;

/// Its far probe has another fingerprint, and the flow from port 2000 loses 8 packets.
Lab with_other_settings(uint32_t one_in = 1) {
  Lab lab({"ah", "bh"}, one_in);
  lab.tamper("bh", [](batch::Batch& batch) { batch.header.fingerprint = 5; });
  add_flow(lab, 2000, lose_some);
  return lab;
}

void count_packets_of(Lab& lab, uint64_t bytes) {
  lab.tamper("bh", [=](batch::Batch& batch) {
    edit_slices(batch, [&](batch::Slice& slice) {
      const uint64_t packets = slice.records.size() * lab.network->one_in;
      slice.evidence.traffic = {packets, packets * bytes};
    });
  });
}

TEST(CommonGround, OtherSettingsHideNoLossOfFlowsThatMatch) {
  EXPECT_EQ(with_other_settings().sum().counts, (Counts{.delivered = 792, .lost = 8}));
}

TEST(CommonGround, WhatTheFarEndMayLeaveOutIsNotLost) {
  const Bytes to_a_collector{.src_port = 40'000, .dst_port = 7400};
  const Bytes from_a_collector{.src_port = 7400, .dst_port = 40'000};
  const Bytes from_a_new_subnet{.src_port = 40'000, .dst_port = 2001, .host = 2};
  const Bytes to_a_new_subnet{.src_port = 2000, .dst_port = 2001, .server = 2};
  for (Bytes bytes : {to_a_collector, from_a_collector, from_a_new_subnet, to_a_new_subnet}) {
    Lab lab = with_other_settings();
    for (bytes.id = 0; bytes.id < 50; ++bytes.id) lab.see("ah", bytes.id * 100ms, bytes);
    EXPECT_EQ(lab.sum().counts, (Counts{.delivered = 792, .lost = 8, .unknown = 50}));
    EXPECT_THAT(lab.sum().causes, ElementsAre(Cause{Reason::settings_differ, "bh"}));
  }
}

TEST(CommonGround, ALongPacketThatIsHashedOtherwiseIsNotLost) {
  Lab lab = with_other_settings();
  add_flow(lab, 3000, [](Bytes bytes, uint64_t n) {
    if (n == 400) bytes.id = 1;
    return bytes;
  });
  EXPECT_EQ(lab.flow(3000).counts, (Counts{.delivered = 799, .unknown = 1}));
  EXPECT_THAT(lab.flow(3000).causes, ElementsAre(Cause{Reason::settings_differ, "bh"}));
}

TEST(CommonGround, OnASampledLaneLongPacketsMustBeSeenToMatch) {
  for (const uint64_t bytes : {120, 700}) {
    Lab lab = with_other_settings(16);
    count_packets_of(lab, bytes);
    EXPECT_EQ(lab.sum().counts.lost, bytes == 700 ? 8 : 0);
  }
}

TEST(CommonGround, AWatchThatTheFarEndLacksIsNotLoss) {
  Lab lab = with_other_settings(16);
  count_packets_of(lab, 700);
  for (uint64_t n = 0; n < 800; ++n) {
    const Bytes bytes{.id = n, .dst_port = Lab::watched_port, .watch_only = n % 16 != 0};
    lab.see("ah", n * 10ms, bytes);
    if (!bytes.watch_only) lab.see("bh", n * 10ms + 20ms, bytes);
  }
  lab.tamper("bh", [](batch::Batch& batch) {
    edit_slices(batch, [](batch::Slice& slice) {
      for (auto& run : slice.runs) run.one_in_log2 = 4;
    });
  });
  EXPECT_EQ(lab.flow().counts, (Counts{.delivered = 50, .unknown = 750}));
}

TEST(CommonGround, NorIsWhatALowerRateLeavesOut) {
  Lab lab = with_other_settings();
  lab.tamper("bh", [](batch::Batch& batch) { batch.header.one_in_log2 = 1; });
  EXPECT_EQ(lab.sum().counts.lost, 0);
}

TEST(CommonGround, AFarTapThatLeaksIsStillCaught) {
  Lab lab = with_other_settings();
  for (uint64_t n = 0; n < 800; ++n) {
    const Bytes answer{.id = n, .backwards = true};
    if (n % 50 != 0) lab.see("bh", n * 10ms, answer);
    lab.see("ah", n * 10ms + 20ms, answer);
  }
  EXPECT_EQ(lab.sum().counts, (Counts{.delivered = 792, .unknown = 8}));
}

TEST(CommonGround, NorDoesItsSilencePassForAPause) {
  Lab lab;
  lab.tamper("bh", [](batch::Batch& batch) { batch.header.fingerprint = 5; });
  lab.blind("bh", 3s, 3500ms, Reason::tap_silent);
  const auto is_silent = [](Nanos time) { return time >= 3s && time < 3500ms; };
  for (uint64_t n = 0; n < 800; ++n) {
    const Nanos time = n * 10ms;
    // Each answer is a flow of its own, so that nothing else shows the leak.
    const Bytes answer{.id = 1000 + n, .src_port = static_cast<uint16_t>(n), .backwards = true};
    lab.see("ah", time - 20ms, {.id = n});
    lab.see("ah", time + 20ms, answer);
    if (is_silent(time)) continue;
    lab.see("bh", time, {.id = n});
    lab.see("bh", time, answer);
  }
  EXPECT_EQ(lab.sum().counts, (Counts{.delivered = 750, .unknown = 50}));
}

}  // namespace
}  // namespace sojourn::match::lab
