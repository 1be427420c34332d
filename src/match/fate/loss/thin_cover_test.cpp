#include <gtest/gtest.h>

#include "batch/traces.h"
#include "match/lab_test.h"

namespace sojourn::match::lab {
namespace {

/// A sampled path whose far tap sees frames that it does not keep, from `from` on.
Lab with_unkept_frames(Nanos from = -20s, uint32_t one_in = 16) {
  Lab lab({"ah", "bh"}, one_in);
  lab.tamper("bh", [=](batch::Batch& batch) {
    if (batch.slices.empty() && start_of(batch.header.slot) >= std::chrono::seconds(start) + from)
      batch.slices.push_back({config::id_of("a"), batch::Direction::inbound, batch::encode_slice({})});
  });
  return lab;
}

TEST(ThinPath, APacketMayHavePassedAsAFrameThatAnEarlierReleaseDidNotKeep) {
  Lab lab = with_unkept_frames();
  lab.see("ah", 5s, {1});
  lab.tamper("bh", [](batch::Batch& batch) { batch.header.traces = batch::traces_not_kept(); });
  EXPECT_EQ(lab.sum().counts, (Counts{.unknown = 1}));
  EXPECT_EQ(lab.sum().causes, (std::vector<Cause>{{Reason::inconclusive, "bh"}}));
}

TEST(ThinPath, AnOutageIsLossUntilFramesComeAgain) {
  Lab lab = with_unkept_frames(6s);
  for (uint64_t n = 0; n < 6; ++n) lab.see("ah", n * 1s, {n});
  EXPECT_EQ(lab.sum().counts, (Counts{.lost = 6}));
}

TEST(ThinPath, NothingPassesUnkeptWhereEveryPacketIsKept) {
  Lab lab = with_unkept_frames(-20s, 1);
  lab.see("ah", 5s, {1});
  EXPECT_EQ(lab.sum().counts, (Counts{.lost = 1}));
}

TEST(ThinPath, OneMatchSecondsEarlierShowsThatNothingIsRewritten) {
  Lab lab = with_unkept_frames();
  lab.cross(-500ms, 20ms, {2, 9});
  lab.see("ah", 5s, {1});
  EXPECT_EQ(lab.flow().counts, (Counts{.lost = 1}));
}

TEST(ThinPath, ManyMissingPacketsWouldHaveLeftAStranger) {
  Lab lab = with_unkept_frames();
  for (uint64_t n = 0; n < 16; ++n) lab.see("ah", 5s + n * 10ms, {n});
  EXPECT_EQ(lab.sum().counts, (Counts{.lost = 16}));
}

TEST(ThinPath, ALonePacketAfterAnOutageIsLostOnlyIfItsCoreDoesNotArrive) {
  for (const bool has_nat : {true, false}) {
    Lab lab = with_unkept_frames(5250ms);
    for (uint64_t n = 0; n < 30; ++n) lab.see("ah", 4900ms + n * 10ms, {.id = 10 + n, .src_port = 9});
    lab.see("ah", 5400ms, {1});
    if (has_nat) lab.see("bh", 5420ms, {.id = 1, .src_port = 50'000, .host = 99});
    EXPECT_EQ(lab.flow().counts, has_nat ? Counts{.delivered = 1} : Counts{.lost = 1});
    EXPECT_EQ(lab.flow(9).counts, Counts{.lost = 30});
  }
}

TEST(LittleTraffic, AnAnswerSecondsEarlierShowsThatAHostIsElsewhere) {
  for (const bool answers : {true, false}) {
    Lab lab({"ah", "bh"}, 16);
    lab.add_background();
    lab.add_background(true);
    lab.see("ah", -3s, {.id = 1, .src_port = 7, .server = 9});
    if (answers) lab.see("ah", -2s, {.id = 2, .src_port = 443, .dst_port = 7, .backwards = true, .server = 9});
    lab.see("ah", 1s, {.id = 4, .src_port = 8, .server = 9});
    lab.see("ah", 5500ms, {.id = 3, .server = 9});
    EXPECT_EQ(lab.flow().counts, answers ? Counts{.unknown = 1} : Counts{.lost = 1});
  }
}

TEST(LittleTraffic, AStrangerSecondsEarlierShowsThatAQuietFlowGetsNewIds) {
  for (const bool is_renumbered : {true, false}) {
    Lab lab({"ah", "bh"}, 16);
    lab.add_background();
    if (is_renumbered) lab.see("bh", -1s, {1});
    lab.see("ah", 5200ms, {2});
    lab.see("ah", 6100ms, {3});
    for (const std::string probe : {"ah", "bh"}) {
      lab.tamper(probe, [](batch::Batch& batch) {
        edit_slices(batch, [](batch::Slice& slice) {
          for (batch::FlowRun& run : slice.runs) run.flow.proto = packet::protocol::udp;
        });
      });
    }
    const Counts counts = lab.sum().counts;
    EXPECT_EQ(counts.unknown, is_renumbered ? 2 : 0);
    EXPECT_EQ(counts.lost, is_renumbered ? 0 : 2);
  }
}

TEST(LittleTraffic, OneLostPacketWaitsForNoInputFromLongAgo) {
  Lab lab({"ah", "bh"}, 16);
  lab.add_background();
  lab.see("ah", 5500ms, {.id = 3, .host = 2, .server = 9});
  Matcher matcher = lab.matcher();
  matcher.forget({earliest_slot, reach(*lab.network, start + 5, 25us).begin});
  EXPECT_EQ(path_rows(matcher, 5, Segment::wan).counts, (Counts{100, 1}));
  EXPECT_TRUE(Lab::judge(matcher, 5).segments.at(0).settled);
}

TEST(LittleTraffic, ATunnelThatWasOnlyCountedSpeaksForAFlowThatNeverMatches) {
  constexpr packet::Place subnet = packet::places_of_a_kind + 5;
  constexpr packet::Place host = 2 * packet::places_of_a_kind + 5;
  for (const bool is_echo_reply : {false, true}) {
    Lab lab({"ah", "bh"}, 16);
    lab.add_background();
    lab.see("ah", 3s, {1});
    for (const std::string probe : {"ah", "bh"}) {
      lab.tamper(probe, [=](batch::Batch& batch) {
        std::vector<batch::PlaceCount> counts{{packet::places_of_a_kind, 400}};
        if (probe == "bh") counts.push_back({host, 1});
        if (probe == "bh") counts.push_back({is_echo_reply ? subnet : packet::tunnel_place, 1});
        edit_slices(batch, [&](batch::Slice& slice) { slice.evidence.places = batch::Places(counts); });
      });
    }
    EXPECT_EQ(lab.flow().counts, is_echo_reply ? Counts{.lost = 1} : Counts{.unknown = 1});
  }
}

}  // namespace
}  // namespace sojourn::match::lab
