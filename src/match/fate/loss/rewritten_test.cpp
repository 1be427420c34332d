// Packets that arrive with their core under other headers, on the lane or off it.
#include <gmock/gmock.h>

#include "batch/traces.h"
#include "match/fate/loss/flows_test.h"

namespace sojourn::match::lab {
namespace {

/// What a NAT makes of it.
Bytes behind_nat(Bytes bytes) {
  bytes.host = 99;
  bytes.src_port += 20'000;
  return bytes;
}

void hear_at_port(Lab& lab, uint16_t port) {
  const FlowKey flow{.dst = or_throw(parse_address("10.2.0.1")), .dst_port = port, .proto = 6};
  lab.tamper("bh", [=](batch::Batch& batch) {
    batch.header.outside.ends = {{end_of(flow, packet::Side::destination), 25}};
  });
}

TEST(Rewritten, FlowsOfOnePacketKeepTheirOwnLoss) {
  for (const bool is_public : {false, true}) {
    for (const uint32_t one_in : {1, 16}) {
      Lab lab({"ah", "bh"}, one_in);
      std::vector<packet::Trace> traces;
      for (uint16_t n = 0; n < 800; ++n) {
        const Bytes bytes{.id = n, .src_port = static_cast<uint16_t>(1000 + n)};
        lab.see("ah", n * 10ms, bytes);
        if (n % 10 != 0 && is_public) traces.push_back({n * 10ms + 20ms, bytes.digest(), bytes.dst_port});
        if (n % 10 != 0 && !is_public) lab.see("bh", n * 10ms + 20ms, behind_nat(bytes));
      }
      add_traces(lab, traces);
      EXPECT_EQ(lab.sum().counts, is_public ? (Counts{.lost = 80, .unknown = 720}) : (Counts{720, 80}));
      EXPECT_EQ(lab.sum().causes, std::vector(is_public ? 1 : 0, Cause{Reason::packets_rewritten, "bh"}));
    }
  }
}

TEST(Rewritten, APacketThatComesAfterItsWaitIsLost) {
  for (const Nanos delay : {1900ms, 2700ms}) {
    Lab lab;
    lab.add_background();
    const Bytes on_lane{.id = 1, .src_port = 9};
    const Bytes off_lane{.id = 2, .src_port = 9};
    lab.see("ah", 3s, on_lane);
    lab.see("ah", 3s, off_lane);
    lab.see("bh", 3s + delay, behind_nat(on_lane));
    add_traces(lab, {{3s + delay, off_lane.digest()}});
    EXPECT_EQ(lab.sum().counts, delay < 2s ? (Counts{800, 0, 2}) : (Counts{800, 2}));
  }
}

TEST(Rewritten, OneServiceOfAHostIsNotLostThoughTheHostAndTheServerBothGetThrough) {
  for (const bool is_translated : {false, true}) {
    Lab lab({"ah", "bh"}, 16);
    lab.add_background();
    lab.see("ah", 3s, {1});
    hear_at_port(lab, 443);
    add_traces(lab, {{3020ms, Bytes{is_translated ? 1U : 2U}.digest(), 443}});
    EXPECT_EQ(lab.flow().counts, is_translated ? Counts{.unknown = 1} : Counts{.lost = 1});
  }
}

TEST(Rewritten, AnotherSenderOfTheSameDataHidesNoLoss) {
  Lab lab;
  std::vector<packet::Trace> traces;
  add_flow(lab, 1000, [&](Bytes bytes, uint64_t n) {
    traces.push_back({n * 10ms, bytes.digest(), bytes.dst_port});
    return lose_some(bytes, n);
  });
  add_traces(lab, traces);
  EXPECT_EQ(lab.sum().counts, (Counts{792, 8}));
}

TEST(Rewritten, ShedTracesHideOnlyTheFlowsThatMayBeAmongThem) {
  Lab lab;
  std::vector<packet::Trace> traces;
  add_flow(lab, 1000, [&](Bytes bytes, uint64_t n) {
    traces.push_back({n * 10ms + 20ms, bytes.digest(), bytes.dst_port});
    return std::nullopt;
  });
  add_flow(lab, 2000, lose_some);
  add_traces(lab, traces, 40);
  EXPECT_EQ(lab.flow(1000).counts, (Counts{.unknown = 800}));
  EXPECT_THAT(lab.flow(1000).causes, testing::Contains(Cause{Reason::inconclusive, "bh"}));
  EXPECT_EQ(lab.flow(2000).counts, (Counts{792, 8}));
}

TEST(Rewritten, AWatchedPacketThatLeavesNoTraceIsLostUnlessItsServerHeardFromOutside) {
  for (const uint16_t port : {Lab::watched_port, uint16_t{80}}) {
    Lab lab({"ah", "bh"}, 16);
    lab.add_background();
    lab.see("ah", 3s, {.id = 1, .dst_port = Lab::watched_port, .watch_only = true});
    hear_at_port(lab, port);
    EXPECT_EQ(lab.flow().counts, port == 80 ? Counts{.lost = 1} : Counts{.unknown = 1});
  }
}

TEST(Rewritten, BatchesWithoutTracesGiveLossOnlyToFlowsThatCross) {
  Lab lab({"ah", "bh"}, 16);
  add_flow(lab, 1000, lose_all);
  add_flow(lab, 2000, lose_some);
  // It fails over into a public NAT, and back.
  add_flow(lab, 3000, [](Bytes bytes, uint64_t n) { return n / 100 == 4 ? std::nullopt : std::optional(bytes); });
  hear_at_port(lab, 3001);
  lab.tamper("bh", [](batch::Batch& batch) { batch.header.traces = batch::traces_not_kept(); });
  EXPECT_EQ(lab.flow(1000).counts, (Counts{.unknown = 800}));
  EXPECT_EQ(lab.flow(2000).counts, (Counts{792, 8}));
  EXPECT_EQ(lab.flow(3000).counts, (Counts{700, 0, 100}));
}

/// Half of the lane is disguised, which is enough for the balance to be thinned.
TEST(Rewritten, ABusyLaneKeepsItsLoss) {
  for (const bool keeps_cores : {true, false}) {
    Lab lab;
    for (uint64_t n = 0; n < 200'000; ++n) {
      const Bytes bytes{
          .id = n, .src_port = static_cast<uint16_t>(1000 + n % 2), .dst_port = static_cast<uint16_t>(80 + n % 2)};
      lab.see("ah", n * 20us, bytes);
      if (n % 1000 < 2) continue;
      lab.see("bh", n * 20us + 20ms, n % 2 == 1 ? bytes : keeps_cores ? behind_nat(bytes) : *translate(bytes, n));
    }
    EXPECT_EQ(lab.sum().counts, keeps_cores ? (Counts{199'600, 400}) : (Counts{99'800, 200, 100'000}));
  }
}

}  // namespace
}  // namespace sojourn::match::lab
