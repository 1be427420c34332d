// A tap is named only where it must have missed packets, and one that may have vouches for nothing.
#include <gmock/gmock.h>

#include "match/lab_test.h"

namespace sojourn::match::lab {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;
using testing::Not;

auto blames_no_tap() { return Not(Contains(Field(&Cause::reason, Reason::tap_missed_packets))); }

TEST(Blame, NotForSlowPacketsThatLeftWhileTheTapSaidItWasBlind) {
  Lab lab;
  lab.blind("ah", -5s, -3s);
  for (int64_t n = -500; n < 800; ++n) {
    const Bytes bytes{.id = static_cast<uint64_t>(1000 + n)};
    if (n >= -300) lab.see("ah", n * 10ms, bytes);
    lab.see("bh", n * 10ms + (n % 20 == 0 ? 9s : 20ms), bytes);
  }
  EXPECT_THAT(lab.sum().causes, blames_no_tap());
}

TEST(Blame, NotForWhatTheEdgeSawWhileTheProbeWasRestarted) {
  for (const Reason reason : {Reason::not_capturing, Reason::spool_lost}) {
    Lab lab({"ah", "bh", "be"});
    lab.blind("bh", 1s, 4s, reason);
    for (uint64_t n = 0; n < 160; ++n) {
      const Nanos at = n * 62500us + 10ms;
      lab.see("ah", at, {n});
      if (n % 8 == 3) continue;
      if (at < 1s || at > 4s) lab.see("bh", at + 12ms, {n});
      lab.see("be", at + 12200us, {n});
    }
    EXPECT_THAT(lab.sum(Segment::wan, {}, 4, 6).causes, blames_no_tap()) << name_of(reason);
  }
}

TEST(Blame, NotForSlowPacketsAmongAMiddleboxsStrangers) {
  Lab lab;
  for (int64_t n = -800; n < 800; ++n) {
    const auto id = static_cast<uint64_t>(1000 + n);
    lab.cross(n * 10ms, n % 50 == 0 ? 10s : 20ms, {id});
    lab.see("ah", n * 10ms, {.id = id, .src_port = 7, .dst_port = 80, .host = 2});
    if (n % 2 == 0) lab.see("bh", n * 10ms + 20ms, {.id = ~id, .src_port = 8, .dst_port = 80, .host = 3});
  }
  EXPECT_THAT(lab.sum().causes, blames_no_tap());
}

TEST(Blame, NotForRewrittenStragglersOfTrafficThatHasEnded) {
  Lab lab;
  for (uint64_t n = 0; n < 4000; ++n) {
    lab.see("ah", n * 1ms, {n});
    lab.see("bh", n * 1ms + (n % 50 == 0 ? 7s : 20ms), {.id = ~n, .src_port = 7});
  }
  EXPECT_THAT(lab.sum(Segment::wan, {}, 7, 12).causes, IsEmpty());
}

TEST(Blame, ATapThatLosesSightOfOneDirectionStillGetsRows) {
  Lab lab;
  for (uint64_t n = 0; n < 1200; ++n) {
    if (n < 200) lab.see("ah", n * 10ms, {n});
    lab.see("bh", n * 10ms + 20ms, {n});
  }
  EXPECT_THAT(lab.sum(Segment::wan, {}, 8, 9).causes, ElementsAre(Field(&Cause::probe, "ah")));
}

TEST(Blame, AProbeIsNamedAloneOnlyIfFlowsKeepToOne) {
  for (const bool sprays : {false, true}) {
    Lab lab({"ah", "ah2", "bh"});
    for (uint64_t n = 0; n < 1600; ++n) {
      const Bytes bytes{.id = n, .src_port = static_cast<uint16_t>(1000 + n % 2)};
      const bool takes_first = (sprays ? n / 2 : n) % 2 == 0;
      if (!takes_first || n % 5 != 0) lab.see(takes_first ? "ah" : "ah2", n * 5ms, bytes);
      lab.see("bh", n * 5ms + 20ms, bytes);
    }
    Matcher matcher = lab.matcher();
    const Verdict verdict = Lab::judge(matcher, 4);
    for (const Entry& entry : verdict.segments.at(0).entries) {
      const std::vector<Cause>& causes = entry.circumstances.at(entry.path.circumstances).unknown_because;
      std::vector<Cause> expected;
      if (sprays || entry.from == "ah") expected.push_back({Reason::tap_missed_packets, "ah"});
      if (sprays) expected.push_back({Reason::tap_missed_packets, "ah2"});
      EXPECT_EQ(causes, expected) << entry.from;
    }
  }
}

TEST(Blame, HopSamplesThatCanBeComparedOnlyOneWayShowNothing) {
  Lab lab({"ah", "bh", "be"});
  for (const char* probe : {"ah", "bh"}) lab.see(probe, 5s, {1});
  lab.blind("bh", 0s, 12s);
  for (const uint64_t rewritten : {0, 1}) {
    lab.tamper(rewritten != 0 ? "bh" : "be", [=](batch::Batch& batch) {
      for (uint64_t n = 0; n < 4; ++n)
        batch.header.hop_samples.push_back(
            {.digest = (2 * n + rewritten) << 16 | batch.header.slot % 256, .source = 1});
    });
  }
  EXPECT_EQ(lab.sum(Segment::ingress).counts, (Counts{.lost = 1}));
}

TEST(Suspicion, AFewMissesCountHoweverManyPacketsAreTrulyLost) {
  Lab lab;
  for (uint64_t n = 0; n < 800; ++n) {
    lab.see("ah", n * 10ms, {n});
    if (n % 5 != 0 && n != 401) lab.see("bh", n * 10ms + 20ms, {n});
    if (n != 330 && n != 400 && n != 470) lab.see("bh", n * 10ms, {.id = n, .backwards = true});
    if (n % 10 != 5) lab.see("ah", n * 10ms + 20ms, {.id = n, .backwards = true});
  }
  EXPECT_EQ(lab.sum(Segment::wan, {}, 4, 5).counts, (Counts{.delivered = 79, .unknown = 21}));
}

TEST(Suspicion, SlowPacketsExplainNoStrangerThatComesLongAfterABlindSpell) {
  Lab lab;
  lab.blind("bh", -1s, 0s);
  for (uint64_t n = 0; n < 800; ++n) {
    lab.see("ah", n * 10ms, {n});
    if (n != 450) lab.see("bh", n * 10ms + 20ms, {n});
    if (n != 440 && n != 460) lab.see("bh", n * 10ms, {.id = ~n, .backwards = true});
    lab.see("ah", n * 10ms + (n % 10 == 5 ? 1500ms : 20ms), {.id = ~n, .backwards = true});
  }
  EXPECT_EQ(lab.sum().counts, (Counts{.delivered = 799, .unknown = 1}));
}

TEST(Suspicion, TheHopWithinTheFarSiteShowsALeakWhileTheWayBackIsCut) {
  Lab lab({"ah", "bh", "be"});
  for (uint64_t n = 0; n < 800; ++n) {
    const bool leaks = n / 100 == 4 && n % 10 == 0;
    lab.see("ah", n * 10ms, {n});
    for (const bool backwards : {false, true}) {
      lab.see("bh", n * 10ms + 20ms, {.id = backwards ? ~n : n, .backwards = backwards});
      if (!leaks) lab.see("be", n * 10ms + 20ms, {.id = backwards ? ~n : n, .backwards = backwards});
    }
  }
  for (const char* probe : {"bh", "be"}) lab.tamper(probe, [](batch::Batch& batch) { batch.header.hop_samples = {}; });
  EXPECT_EQ(lab.sum(Segment::end_to_end).counts, (Counts{.delivered = 790, .unknown = 10}));
  EXPECT_THAT(lab.sum(Segment::end_to_end).causes, ElementsAre(Cause{Reason::tap_missed_packets, "be"}));
}

TEST(Suspicion, TwoHopSamplesOfAKnownHostCountBesideLossWithinTheSite) {
  Lab lab({"ah", "bh", "be"});
  for (const char* probe : {"ah", "bh"}) lab.see(probe, 5s, {1});
  for (const uint64_t host_lacked : {1, 2}) {
    lab.tamper(host_lacked == 1 ? "be" : "bh", [=](batch::Batch& batch) {
      const uint64_t slot = batch.header.slot - first_slot_of(start);
      for (uint64_t n = 0; n < 16; ++n) {
        if (n != host_lacked || slot < 20 || slot > 20 + host_lacked)
          batch.header.hop_samples.push_back({.digest = n << 16 | slot % 256, .source = static_cast<uint16_t>(1 + n)});
      }
    });
  }
  EXPECT_THAT(lab.sum(Segment::ingress).causes, ElementsAre(Cause{Reason::inconclusive, "be"}));
}

TEST(Suspicion, AHandOffThatListsNothingOneWayHidesNoHopSample) {
  Lab lab({"ah", "bh", "bh2", "be"});
  for (const char* probe : {"ah", "bh"}) lab.see(probe, 5s, {1});
  const auto list = [&](const std::string& probe, batch::Direction direction, uint64_t shift) {
    lab.tamper(probe, [=](batch::Batch& batch) {
      batch.header.records += 1000;
      for (uint64_t n = 0; n < 16; ++n)
        batch.header.hop_samples.push_back({(2 * n + shift) << 16 | batch.header.slot % 256, 0, direction, 1});
    });
  };
  list("be", batch::Direction::outbound, 0);
  list("bh", batch::Direction::outbound, 1);
  list("bh2", batch::Direction::inbound, 100);
  EXPECT_THAT(lab.sum(Segment::ingress).causes, IsEmpty());
  EXPECT_EQ(lab.sum(Segment::ingress).counts, (Counts{.lost = 1}));
}

TEST(Blame, NotForALostPacketWhoseSlowTwinReachesALaterStage) {
  Lab lab({"ae", "ah", "bh"});
  for (uint64_t n = 0; n < 800; ++n) {
    lab.see("ae", n * 10ms, {10 + n, 9});
    if (n != 450) lab.cross(n * 10ms + 50us, 20ms, {10 + n, 9});
  }
  lab.see("ae", 1300ms, {1});
  lab.cross(1300ms + 50us, 3400ms, {1});
  lab.see("ae", 4200ms, {1});
  EXPECT_EQ(lab.sum(Segment::egress, 9).counts, (Counts{.delivered = 799, .lost = 1}));
}

TEST(Blame, NotForRewrittenHopSamplesThatTwoHandOffsList) {
  Lab lab({"ah", "bh", "bh2", "be"});
  for (const char* probe : {"ah", "bh"}) lab.see(probe, 5s, {1});
  for (const std::string probe : {"bh", "bh2", "be"}) {
    lab.tamper(probe, [=](batch::Batch& batch) {
      const uint64_t slot = batch.header.slot % 256;
      const auto list = [&](uint64_t n, uint16_t source) {
        batch.header.hop_samples.push_back({n << 16 | slot, 0, batch::Direction::outbound, source});
      };
      for (uint64_t n = 0; n < 8; ++n) list(n, 1);
      // The edge lists a third as many of the rewritten host's packets.
      for (uint64_t n = 0; n < (probe == "be" ? 1 : 3); ++n) list(n + (probe == "be" ? 10 : 20), 2);
    });
  }
  EXPECT_EQ(lab.sum(Segment::ingress).counts, (Counts{.lost = 1}));
}

TEST(Blame, NoMoveIsProvedByOneStrangerThatCameBeforeTheQuestion) {
  Lab lab;
  lab.add_background();
  lab.see("ah", 3500ms, {.id = 1, .backwards = true, .server = 9});
  lab.see("ah", 3501ms, {.id = 2, .server = 9});
  EXPECT_THAT(lab.sum().causes, ElementsAre(Cause{Reason::inconclusive, "bh"}));
}

}  // namespace
}  // namespace sojourn::match::lab
