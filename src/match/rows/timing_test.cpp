#include <gtest/gtest.h>

#include "match/lab_test.h"

namespace sojourn::match::lab {
namespace {

TEST(Witnesses, ATwinThatABlindTapMissedDoesNotBoundAFreeClock) {
  Lab lab;
  for (uint64_t n = 0; n < 20; ++n) {
    lab.cross(n * 400ms + 10ms, 100ms, {.id = n});
    lab.cross(n * 400ms + 20ms, 100ms, {.id = 100 + n, .backwards = true});
  }
  const Bytes twin{.id = 500, .backwards = true};
  lab.blind("bh", 2200ms, 2230ms);
  lab.see("ah", 2310ms, twin);
  lab.see("bh", 2350ms, twin);
  for (const char* probe : {"ah", "bh"}) {
    lab.tamper(probe, [](batch::Batch& batch) {
      batch.header.clock.anchor.reset();
      batch.header.clock.axis_error = 150ms;
    });
  }
  const Sum sum = lab.sum(Segment::wan, {}, 2, 3);
  ASSERT_FALSE(sum.delays_us.empty());
  for (const int32_t delay_us : sum.delays_us) EXPECT_NEAR(delay_us, 100'000, 1000);
}

std::optional<Nanos> delay_error(const Lab& lab, Segment segment) {
  Matcher matcher = lab.matcher();
  const Verdict verdict = Lab::judge(matcher, 2, segment);
  const Entry& entry = verdict.segments.at(0).entries.at(0);
  return entry.circumstances.at(entry.path.circumstances).delay_error;
}

TEST(Witnesses, ARunWhoseHeadATapDroppedDoesNotBoundItsFreeClock) {
  Lab lab({"ah", "bh", "be"});
  for (uint64_t n = 0; n < 40; ++n) {
    const Nanos sent = n * 100ms;
    lab.cross(sent, 20ms, {n});
    lab.see("be", sent + 20200us, {n});
    const Bytes back{.id = 100 + n, .backwards = true};
    lab.see("be", sent, back);
    lab.cross(sent + 200us, 20ms, back);
  }
  lab.blind("bh", 2549ms, 2551ms);
  lab.see("bh", 2550380us, {500, 9});
  for (const Nanos passed : {2550200us, 2550580us}) lab.see("be", passed, {500, 9});
  lab.tamper("bh", [](batch::Batch& batch) {
    batch.header.clock.anchor.reset();
    batch.header.clock.axis_error = 150ms;
  });
  const std::vector<int32_t> delays_us = lab.sum(Segment::wan, 1000, 2, 3).delays_us;
  ASSERT_FALSE(delays_us.empty());
  EXPECT_NEAR(delays_us.front(), 20'000, delay_error(lab, Segment::wan).value() / 1us);
}

TEST(Witnesses, AnOverduePacketThatLandsBeforeItsTwinLeavesDoesNotDiscreditGoodClocks) {
  Lab lab;
  lab.cross(2100ms, 100ms, {1});
  lab.cross(2600ms, 100ms, {.id = 100, .backwards = true});
  const Bytes twin{.id = 500, .backwards = true};
  lab.cross(-500ms, 2400ms, twin);
  lab.see("bh", 2300ms, twin);
  EXPECT_LE(delay_error(lab, Segment::wan).value_or(1s), 60us);
}

TEST(Witnesses, AMissedTwinDoesNotDiscreditGoodClocksBehindAQueue) {
  Lab lab;
  for (uint64_t n = 0; n < 8; ++n) {
    lab.cross(1500ms + n * 150ms, 100ms, {.id = n});
    lab.cross(1500ms + n * 150ms, 100ms + n * 30ms, {.id = 100 + n, .backwards = true});
  }
  const Bytes twin{.id = 500, .backwards = true};
  lab.blind("bh", 2600ms, 2630ms);
  lab.see("ah", 2950ms, twin);
  lab.see("bh", 3100ms, twin);
  EXPECT_LT(delay_error(lab, Segment::wan).value_or(1s), 60us);
}

TEST(Witnesses, NorDoesOneAmongTheHopSamples) {
  Lab lab({"ae", "ah", "bh"});
  for (uint64_t n = 0; n < 20; ++n) {
    lab.see("ae", 1s + n * 100ms, {n});
    lab.see("ah", 1000030us + n * 100ms, {n});
  }
  for (const auto& [probe, offset_us] : {std::pair("ae", 10'000U), std::pair("ah", 10'500U)}) {
    lab.tamper(probe, [offset_us = offset_us](batch::Batch& batch) {
      if (batch.header.slot != first_slot_of(start + 2) + 1) return;
      for (uint32_t n = 0; n < 8; ++n)
        batch.header.hop_samples.push_back({n, offset_us + n * 20'000, batch::Direction::inbound});
    });
  }
  lab.blind("ah", 2250ms, 2500ms);
  EXPECT_LT(delay_error(lab, Segment::egress).value_or(1s), 60us);
}

TEST(Witnesses, TheOnlyOneAfterABlindSpellDoesNotBoundAFreeClock) {
  Lab lab;
  for (uint64_t n = 0; n < 20; ++n) lab.cross(n * 400ms + 10ms, 100ms, {.id = n});
  const Bytes twin{.id = 500, .backwards = true};
  lab.blind("bh", 2200ms, 2230ms);
  lab.see("ah", 2310ms, twin);
  lab.see("bh", 2350ms, twin);
  lab.tamper("bh", [](batch::Batch& batch) {
    batch.header.clock.anchor.reset();
    batch.header.clock.axis_error = 150ms;
  });
  EXPECT_EQ(delay_error(lab, Segment::wan), std::nullopt);
}

void expect_missed_copies_to_spare_good_clocks(bool is_declared) {
  Lab lab({"ah", "bh1", "bh2", "be"});
  for (uint64_t n = 0; n < 12; ++n) {
    lab.see("bh2", 2100ms + n * 70ms, {n});
    lab.see("be", 2100ms + n * 70ms + (n % 3 == 0 ? -500us : 30us), {n});
  }
  if (is_declared) lab.blind("bh1", 2000ms, 3000ms);
  Matcher matcher = lab.matcher();
  const Verdict verdict = Lab::judge(matcher, 2, Segment::ingress);
  const Entry& entry = *std::ranges::find(verdict.segments.at(0).entries, "bh2", &Entry::from);
  ASSERT_GT(entry.path.timed, 0);
  EXPECT_LT(entry.circumstances.at(entry.path.circumstances).delay_error.value_or(1s), 60us);
}

TEST(Witnesses, CopiesThatAHandOffMissedDoNotDiscreditGoodClocks) {
  expect_missed_copies_to_spare_good_clocks(true);
  expect_missed_copies_to_spare_good_clocks(false);
}

TEST(Copies, EitherMayBeTheFirstWhereTheFarClocksAreFree) {
  Lab lab({"ah", "bh1", "bh2"});
  for (uint64_t n = 0; n < 40; ++n) {
    lab.see("ah", n * 100ms, {n});
    // The second probe has each first, at a delay that varies by 5 ms. Its clock is 20 ms ahead.
    lab.see("bh1", n * 100ms + 100ms, {n});
    lab.see("bh2", n * 100ms + 90ms + n % 2 * 5ms + 20ms, {n});
  }
  for (const char* probe : {"bh1", "bh2"}) {
    lab.tamper(probe, [](batch::Batch& batch) {
      batch.header.clock.anchor.reset();
      batch.header.clock.axis_error = 150ms;
    });
  }
  Matcher matcher = lab.matcher();
  const Verdict verdict = Lab::judge(matcher, 2, Segment::end_to_end);
  const Entry& entry = verdict.segments.at(0).entries.at(0);
  ASSERT_GT(entry.path.timed, 0);
  EXPECT_GE(entry.circumstances.at(entry.path.circumstances).variation_error, 5ms);
}

}  // namespace
}  // namespace sojourn::match::lab
