// Sums of seconds that were final under 0.6.0 must never change, so neither may these tests.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "results/timeline.h"

namespace sojourn::results {
namespace {

constexpr Second start = 1'767'225'590;

/// A letter a second: g is good, 1 to 9 are that many lost of as many, ? is unknown, b is blind, and a dot is silence.
/// At v one unsampled packet vanished, and at V several.
Timeline::Fates counts_of(char letter) {
  if (letter == 'g') return {.sent = 10, .delivered = 9, .lost = 1};
  if (letter == '?') return {.sent = 10, .delivered = 2};
  if (letter == 'v' || letter == 'V') return {.vanished = letter == 'v' ? 1U : 5U};
  if (letter == '.' || letter == 'b') return {.blind = letter == 'b'};
  const auto lost = static_cast<uint64_t>(letter - '0');
  return {.sent = lost, .lost = lost};
}

Timeline::Fates fates_of(char letter) {
  Timeline::Fates fates = counts_of(letter);
  fates.is_old = true;
  return fates;
}

Availability availability_of(std::string_view seconds, uint32_t one_in = 1, const RangeSet& left_out = {}) {
  Timeline timeline;
  for (Second time = start; const char letter : seconds) timeline.add(time++, fates_of(letter));
  timeline.settle();
  return timeline.reckon(start + std::ssize(seconds), {one_in}, left_out).sum;
}

TEST(OldTime, AnOutageLastsThroughTheSilenceOfSendersThatBackOff) {
  EXPECT_EQ(availability_of("ggg31.1..1.....1...........ggg"),
            (Availability{.available = 6, .unavailable = 13, .suspect = 11, .outages = 1}));
  EXPECT_EQ(availability_of("g..9g9..."), (Availability{.available = 2, .unavailable = 2, .suspect = 5, .outages = 2}));
}

using Lengths = std::vector<Second>;

/// Of the parts that are shown of one outage.
Lengths lengths_in(std::string_view seconds) {
  Timeline timeline;
  for (Second time = start; const char letter : seconds) timeline.add(time++, fates_of(letter));
  EXPECT_EQ(timeline.outages().size(), 1);
  Lengths lengths;
  for (const Outage& part : timeline.reckon().shown) lengths.push_back(part.quiet_until - part.begin);
  return lengths;
}

std::string every(size_t seconds, std::string_view what, int times) {
  std::string all;
  for (int n = 0; n < times; ++n) all.append(seconds - what.size(), '.').append(what);
  return all;
}

TEST(OldTime, AnOutageIsNotShownForLongTimeThatNobodySaw) {
  for (const char unseen : {'.', '?', 'b'})
    EXPECT_EQ(lengths_in("g999" + std::string(3000, unseen) + "99..g"), (Lengths{3, 4})) << unseen;
  EXPECT_EQ(lengths_in("g999" + std::string(60, '?') + "1g"), Lengths{3});
  EXPECT_EQ(lengths_in("g999???99g"), Lengths{8});
  const std::string usual = "1" + std::string(39, '.');
  EXPECT_EQ(lengths_in("g" + usual + usual + usual + std::string(200, '.') + usual + "1g"), Lengths{361})
      << "seldom sampled";
}

TEST(OldTime, PacketsThatVanishShowAnOutageFromOneLostSampleToTheNext) {
  const std::string tries = every(2, "v", 300);
  EXPECT_EQ(lengths_in("g999" + tries + "1" + tries + "1g"), Lengths{1205});
  EXPECT_EQ(lengths_in("g999" + every(10, "v", 60) + "1g"), Lengths{604});
  EXPECT_EQ(lengths_in("g999" + tries + std::string(200, '.') + tries + "1g"), Lengths{3});
  EXPECT_EQ(lengths_in("g999" + tries + std::string(60, '?') + tries + "1g"), Lengths{3});
}

TEST(OldTime, PacketsThatVanishOnlyNowAndThenJoinNoOutages) {
  EXPECT_EQ(lengths_in("g999" + every(20, "v", 30) + "99g"), (Lengths{3, 2}));
  EXPECT_EQ(lengths_in("g999" + every(2, "v", 300) + "9" + every(20, "v", 300) + "99g"), (Lengths{604, 2}));
}

TEST(OldTime, PollsThatFailInARowShowOneOutage) {
  EXPECT_EQ(lengths_in("g" + every(150, "3", 24) + every(150, "g", 1)), Lengths{23 * 150 + 1});
  EXPECT_EQ(lengths_in("g" + every(900, "99999", 2)), Lengths{905});
  EXPECT_EQ(lengths_in("g" + every(150, "9", 1) + every(900, "9", 1)), (Lengths{1, 1})) << "no rhythm";
  EXPECT_EQ(lengths_in("g" + every(3600, "9", 2)), (Lengths{1, 1})) << "too seldom to show the time between";
  EXPECT_EQ(lengths_in("g" + every(150, "9", 1) + "???" + every(147, "9", 1)), (Lengths{1, 1}));
}

TEST(OldTime, LoneLossesOnAThinPathAreNoOutage) {
  EXPECT_EQ(availability_of("g..1.g.1.1g"), (Availability{.available = 6, .suspect = 5}));
}

TEST(OldTime, NorSurelyIsARunThatScatteredLossWouldGiveASampledPath) {
  const auto sure_outages = [](std::string_view usual, std::string_view run, uint32_t one_in) {
    Timeline timeline;
    Second time = start;
    for (int turn = 0; turn < 200; ++turn) {
      for (const char letter : turn == 100 ? run : usual) timeline.add(time++, fates_of(letter));
    }
    const Availability sure = timeline.reckon(time, {one_in, true}).sum;
    EXPECT_EQ(sure.seconds(), timeline.availability(time, one_in).seconds());
    EXPECT_EQ(sure.unavailable > 0, sure.outages > 0);
    return sure.outages;
  };
  EXPECT_EQ(sure_outages("g.g.1.g.g.", "g1.1.1.1g", 16), 0);
  EXPECT_EQ(sure_outages("g.g.1.g.g.", "g1.1.1.1g", 1), 1);
  EXPECT_EQ(sure_outages("g.g.1.g.g.", "g1.1.1.1.1.1.1.1.1.1g", 16), 1);
  EXPECT_EQ(sure_outages("g.g.g.g.g.", "g1.1.1g", 16), 1);
  const std::string busy(70, 'g');
  EXPECT_EQ(sure_outages("g.g.1.g.g.", busy + "9" + busy, 16), 1);
  const std::string pause(130, '.');
  EXPECT_EQ(sure_outages(".", "1" + pause + "1" + pause + "1.1.1", 16), 1) << "a dead path, seldom sampled";
}

TEST(OldTime, AFewSecondsDoNotShowThatASampledPathSeldomLosesASample) {
  const auto sure_outages = [](std::string_view seconds) {
    Timeline timeline;
    Second time = start;
    for (const char letter : seconds) timeline.add(time++, fates_of(letter));
    return timeline.reckon(time, {16, true}).sum.outages;
  };
  EXPECT_EQ(sure_outages("g.1.1..1.g"), 0);
  EXPECT_EQ(sure_outages("ggggg.1.1..1.ggggg"), 1);
  EXPECT_EQ(sure_outages("1.11.1.111"), 1);
  EXPECT_EQ(sure_outages("9"), 1);
}

TEST(OldTime, FewMinutesOfHeavyScatteredLossHaveAnOutage) {
  std::mt19937_64 random(1);
  uint64_t outages = 0;
  for (int round = 0; round < 10'000; ++round) {
    Timeline timeline;
    for (Second time = start; time < start + 60; ++time)
      timeline.add(time, fates_of(random() % 10 >= 4 ? '.' : random() % 10 < 3 ? '1' : 'g'));
    outages += timeline.reckon(start + 60, {16, true}).sum.outages;
  }
  EXPECT_LT(outages, 150);
}

TEST(OldTime, WhatTheTapsCouldNotTellIsNeitherUpNorDown) {
  EXPECT_EQ(availability_of("g??.bg"), (Availability{.available = 2, .unknown = 4}));
  EXPECT_EQ(availability_of("9??9g"), (Availability{.available = 1, .unavailable = 2, .unknown = 2, .outages = 1}));
}

TEST(OldTime, ALongSilenceIsNoTrafficUnlessLossBeganIt) {
  const std::string night(30'000, '.');
  EXPECT_EQ(availability_of(night + "gg" + night + "g" + night), (Availability{.available = 3}));
  EXPECT_EQ(availability_of("g9" + night + "9g"),
            (Availability{.available = 2, .unavailable = 2, .suspect = 30'000, .outages = 1}));
}

TEST(OldTime, ABusySampledPathThatFallsSilentAndResumesMayHaveBeenDown) {
  const std::string busy(20, 'g');
  for (const uint64_t length : {5, 24, 600, 30'000}) {
    const std::string gap(length, '.');
    EXPECT_EQ(availability_of(fmt::format("{0}{1}{0}", busy, gap), 16),
              (Availability{.available = 40, .suspect = length}));
    EXPECT_EQ(availability_of(fmt::format("{0}{1}g{1}g", busy, gap), 16),
              (Availability{.available = 22, .suspect = 2 * length}));
    EXPECT_EQ(availability_of(fmt::format("{0}{1}1{0}", busy, gap), 16),
              (Availability{.available = 40, .suspect = length + 1}));
    EXPECT_EQ(availability_of(fmt::format("{0}{1}{0}", busy, gap), 1).suspect, 0);
  }
}

TEST(OldTime, UnsampledPacketsThatVanishMakeTimeSuspectAndNeverUnavailable) {
  EXPECT_EQ(availability_of("g...v.v..v.....v....g", 16), (Availability{.available = 5, .suspect = 16}));
  EXPECT_EQ(availability_of("V....g", 16), (Availability{.available = 1, .suspect = 5}));
  EXPECT_EQ(availability_of("g..vV....", 16), (Availability{.available = 3, .suspect = 6}));
  EXPECT_EQ(availability_of("gV.9g", 16), (Availability{.available = 2, .unavailable = 1, .suspect = 2, .outages = 1}));
}

TEST(OldTime, LonePacketsThatVanishCastNoDoubtOnTheSilenceAroundThem) {
  EXPECT_EQ(availability_of("g..v...v..g..v....g", 16), (Availability{.available = 16, .suspect = 3}));
}

TEST(OldTime, MaintenanceIsNoSuchSilence) {
  const std::string seconds = std::string(20, 'g') + std::string(600, '.') + "g";
  EXPECT_EQ(availability_of(seconds, 16, SlotRange{start + 20, start + 620}), (Availability{.available = 21}));
  EXPECT_EQ(availability_of(seconds, 16, SlotRange{start + 20, start + 600}).suspect, 20);
}

TEST(OldTime, TheGapsThatChanceLeavesOnAThinPathAreSeldomDoubted) {
  std::mt19937_64 random(1);
  for (const uint64_t percent : {2, 20, 50, 80, 95, 99}) {
    std::string seconds;
    while (seconds.size() < 1'000'000) seconds += random() % 100 < percent ? 'g' : '.';
    EXPECT_LT(availability_of(seconds, 16).suspect, 200) << percent;
  }
}

TEST(OldTime, NorThoseAfterALuckyStart) {
  std::mt19937_64 random(1);
  const auto suspect_in = [](const auto& has_a_sample) {
    Timeline timeline;
    for (Second time = 0; time < 180; ++time) timeline.add(start + time, fates_of(has_a_sample(time) ? 'g' : '.'));
    return timeline.reckon(start + 180, {256, true}).sum.suspect;
  };
  int doubted = 0;
  for (int round = 0; round < 20'000; ++round)
    doubted += suspect_in([&](Second) { return random() % 9 == 0; }) > 0 ? 1 : 0;
  EXPECT_EQ(doubted, 0);
  EXPECT_EQ(suspect_in([](Second time) { return time < 6 || time >= 30; }), 24) << "a busy path";
}

TEST(OldTime, PacketsThatVanishCloseTogetherAreASpellAndStraysAreNot) {
  const auto spells_of = [](std::string_view seconds) {
    Timeline timeline;
    for (Second time = start; const char letter : seconds) timeline.add(time++, fates_of(letter));
    std::string text;
    for (const SlotRange& spell : timeline.reckon().vanishings)
      text += fmt::format("{}-{} ", spell.begin - start, spell.end - start);
    return text;
  };
  EXPECT_EQ(spells_of("g.Vv.v..v.....v............v....g"), "2-28 ");
  EXPECT_EQ(spells_of("g.1v.v..v.....v.g"), "2-15 ");
  EXPECT_EQ(spells_of("VVgVV"), "0-2 3-5 ");
  EXPECT_EQ(spells_of("v...v...v...v...v...v...v...v"), "");
  EXPECT_EQ(spells_of("Vgvv99g99"), "2-6 ");
  EXPECT_EQ(spells_of("Vgvvgvv"), "");
}

TEST(OldTime, SecondsThatAreLeftOutCountInNoState) {
  const std::string window(600, '.');
  const RangeSet left_out({start + 3, start + 603});
  EXPECT_EQ(availability_of("g99" + window + "99g", 1, left_out),
            (Availability{.available = 2, .unavailable = 4, .outages = 1}));
  EXPECT_EQ(availability_of("g99" + window, 1, left_out),
            (Availability{.available = 1, .unavailable = 2, .outages = 1}));
  EXPECT_EQ(availability_of("g......g", 1, RangeSet({start + 2, start + 6})), (Availability{.available = 4}));
  EXPECT_EQ(availability_of("g.gg.g", 1, RangeSet({start + 1, start + 5})), (Availability{.available = 4}));
}

}  // namespace
}  // namespace sojourn::results
