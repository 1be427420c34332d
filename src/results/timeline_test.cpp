#include "results/timeline.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

namespace sojourn::results {
namespace {

constexpr Second start = 1'767'225'590;

/// A letter a second: g is good, 1 to 9 are that many lost of as many, ? is unknown, b is blind, and a dot is silence.
/// With no sample: at p packets passed, at v one vanished, at V several, at h some inside a site, at u their fate is
/// untold, and at d traffic left. One sample was lost at P while other packets passed, and at U while they were untold.
/// At r, a good second, traffic came over from another carrier.
Fates fates_of(char letter) {
  if (letter == 'g') return {.sent = 10, .delivered = 9, .lost = 1};
  if (letter == 'r') return {.sent = 1, .delivered = 1, .relieves = true};
  if (letter == '?') return {.sent = 10, .delivered = 2};
  if (letter == 'v' || letter == 'V') return {.vanished = letter == 'v' ? 1U : 5U};
  if (letter == 'h') return {.vanished = 5, .is_inside_a_site = true};
  if (letter == 'P' || letter == 'U') return {.sent = 1, .lost = 1, .passed = letter == 'P', .untold = letter == 'U'};
  if (letter < '1' || letter > '9')
    return {.blind = letter == 'b', .passed = letter == 'p', .untold = letter == 'u', .deserted = letter == 'd'};
  const auto lost = static_cast<uint64_t>(letter - '0');
  return {.sent = lost, .lost = lost};
}

Timeline timeline_of(std::string_view seconds, Second old_seconds = 0) {
  Timeline timeline;
  for (Second time = start; const char letter : seconds) {
    Fates fates = fates_of(letter);
    fates.is_old = time < start + old_seconds;
    timeline.add(time++, fates);
  }
  timeline.settle();
  return timeline;
}

Availability availability_of(std::string_view seconds, uint32_t one_in = 16, const RangeSet& left_out = {}) {
  const Reckoning time = timeline_of(seconds).reckon(start + std::ssize(seconds), {one_in, true}, left_out);
  EXPECT_EQ(time.unavailable.size(), time.sum.unavailable);
  EXPECT_EQ(time.suspect.size(), time.sum.suspect);
  return time.sum;
}

using Lengths = std::vector<Second>;

/// Of the parts that are shown of one outage.
Lengths lengths_in(std::string_view seconds) {
  const Timeline timeline = timeline_of(seconds);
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

TEST(Timeline, AnOutageLastsThroughTheSilenceOfSendersThatBackOff) {
  EXPECT_EQ(availability_of("ggg31.1..1.....1...........ggg"),
            (Availability{.available = 6, .unavailable = 13, .suspect = 11, .outages = 1}));
  EXPECT_EQ(availability_of("g..9g9..."), (Availability{.available = 2, .unavailable = 2, .suspect = 5, .outages = 2}));
}

TEST(Timeline, LoneLossesOnAThinPathAreNoOutage) {
  EXPECT_EQ(availability_of("g..1.g.1.1g"), (Availability{.available = 6, .suspect = 5}));
}

TEST(Timeline, WhatTheTapsCouldNotTellIsNeitherUpNorDown) {
  EXPECT_EQ(availability_of("g??.bg"), (Availability{.available = 2, .unknown = 4}));
  EXPECT_EQ(availability_of("9??9g"), (Availability{.available = 1, .unavailable = 2, .unknown = 2, .outages = 1}));
}

TEST(Timeline, ALongSilenceIsNoTrafficUnlessLossBeganIt) {
  const std::string night(30'000, '.');
  EXPECT_EQ(availability_of(night + "gg" + night + "g" + night), (Availability{.available = 3}));
  EXPECT_EQ(availability_of("g9" + night + "9g"),
            (Availability{.available = 2, .unavailable = 2, .suspect = 30'000, .outages = 1}));
}

TEST(Timeline, SecondsThatAreLeftOutCountInNoState) {
  const std::string window(600, '.');
  const RangeSet left_out({start + 3, start + 603});
  EXPECT_EQ(availability_of("g99" + window + "99g", 1, left_out),
            (Availability{.available = 2, .unavailable = 4, .outages = 1}));
  EXPECT_EQ(availability_of("g99" + window, 1, left_out),
            (Availability{.available = 1, .unavailable = 2, .outages = 1}));
  EXPECT_EQ(availability_of("g......g", 1, RangeSet({start + 2, start + 6})), (Availability{.available = 4}));
  EXPECT_EQ(availability_of("g.gg.g", 1, RangeSet({start + 1, start + 5})), (Availability{.available = 4}));
}

TEST(Timeline, ReadsTheSameHoweverItsSecondsWereSplitAndStored) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 200; ++round) {
    std::string seconds;
    while (seconds.size() < 1000)
      seconds.append(1 + random() % (random() % 4 == 0 ? 300 : 4), "ggg..14?bvVphudPUr"[random() % 18]);
    const Second old_seconds = std::array{0, 500, 2000}.at(round % 3);
    std::array<Timeline, 3> parts;
    for (size_t at = 0, part = 0; at < seconds.size(); ++at) {
      if (random() % 100 == 0) part = random() % parts.size();
      Fates fates = fates_of(seconds[at]);
      fates.is_old = static_cast<Second>(at) < old_seconds;
      parts.at(part).add(start + static_cast<Second>(at), fates);
    }
    Timeline whole;
    for (Timeline& part : parts) {
      ByteWriter out;
      part.write(out, start);
      ByteReader in(out.view());
      part.read(in, start);
      ASSERT_TRUE(!in.failed() && in.rest().empty());
      whole.add(part);
    }
    whole.settle();
    for (const uint32_t one_in : {1, 16})
      ASSERT_EQ(whole.availability(start + std::ssize(seconds), one_in),
                timeline_of(seconds, old_seconds).availability(start + std::ssize(seconds), one_in))
          << seconds;
  }
}

TEST(Timeline, AnOutageIsNotShownForLongTimeThatNobodySaw) {
  for (const char unseen : {'.', '?', 'b', 'u'})
    EXPECT_EQ(lengths_in("g999" + std::string(3000, unseen) + "99..g"), (Lengths{3, 4})) << unseen;
  EXPECT_EQ(lengths_in("g999" + std::string(60, '?') + "1g"), Lengths{3});
  const std::string usual = "1" + std::string(39, '.');
  EXPECT_EQ(lengths_in("g" + usual + usual + usual + std::string(200, '.') + usual + "1g"), Lengths{361});
}

TEST(Timeline, AShortBreakLeavesOneIncidentButIsNoUnavailableTime) {
  EXPECT_EQ(lengths_in("g999???99g"), Lengths{8});
  EXPECT_EQ(timeline_of("g999???99g").reckon().unavailable,
            RangeSet({start + 1, start + 4}) | SlotRange({start + 7, start + 9}));
}

TEST(Timeline, TriesShowOneOutageHoweverFarApartWithinTheLongestSilence) {
  for (const int apart : {2, 10, 30, 120}) {
    const std::string seconds = "g999" + every(apart, "v", 600 / apart) + "1g";
    EXPECT_EQ(lengths_in(seconds), Lengths{604}) << apart;
    EXPECT_EQ(availability_of(seconds), (Availability{.available = 2, .unavailable = 604, .outages = 1})) << apart;
  }
}

TEST(Timeline, AnIncidentTakesInTheTriesAroundItsLostSamples) {
  const std::string seconds = "g" + every(4, "v", 5) + "1.v.1.v.1" + every(4, "v", 5) + "p";
  EXPECT_EQ(lengths_in(seconds), Lengths{46});
  EXPECT_EQ(availability_of(seconds), (Availability{.available = 2, .unavailable = 9, .suspect = 40, .outages = 1}));
}

TEST(Timeline, APacketThatPassesEndsAnOutage) {
  EXPECT_EQ(availability_of("g999" + every(20, "pvp", 30) + "99g"),
            (Availability{.available = 555, .unavailable = 5, .suspect = 47, .outages = 2}));
}

TEST(Timeline, LostSamplesAreNoOutageWhileOtherPacketsPass) {
  EXPECT_EQ(availability_of("gPpPPpPPPPg"), (Availability{.available = 11}));
}

TEST(Timeline, NorDoAFewProveOneWhereTheOthersCannotBeFollowed) {
  EXPECT_EQ(availability_of("gUUUuUg"), (Availability{.available = 2, .suspect = 4, .unknown = 1}));
}

TEST(Timeline, AChanceGapInTheSamplesIsNotSuspect) {
  std::string seconds = "gggggggggggggggggg..g..g.g...........g" + every(2, "g", 15) + every(3, "gg", 30);
  EXPECT_EQ(availability_of(seconds, 256).suspect, 0) << "nothing was sent";
  std::ranges::replace(seconds, '.', 'p');
  EXPECT_EQ(availability_of(seconds, 256), (Availability{.available = seconds.size()}));
}

TEST(Timeline, NorIsOneAvailableThatNoPacketIsKnownToHaveCrossed) {
  const std::string busy(20, 'g');
  EXPECT_EQ(availability_of(busy + "uu.u...u.." + busy), (Availability{.available = 40, .unknown = 10}));
  EXPECT_EQ(availability_of(busy + "vv.v...v.." + busy), (Availability{.available = 40, .suspect = 10}));
}

TEST(Timeline, PollsThatFailInARowShowOneOutage) {
  EXPECT_EQ(lengths_in("g" + every(150, "3", 24) + every(150, "g", 1)), Lengths{23 * 150 + 1});
  EXPECT_EQ(lengths_in("g" + every(900, "99999", 2)), Lengths{905});
  EXPECT_EQ(lengths_in("g" + every(3600, "9", 2)), (Lengths{1, 1})) << "too seldom to show the time between";
  EXPECT_EQ(lengths_in("g" + every(150, "9", 1) + "???" + every(147, "9", 1)), (Lengths{1, 1}));
}

TEST(Timeline, UnsampledPacketsThatVanishMakeTimeSuspectAndNeverUnavailable) {
  EXPECT_EQ(availability_of("g...v.v..v.....v....g"), (Availability{.available = 2, .suspect = 19}));
  EXPECT_EQ(availability_of("g..vV...."), (Availability{.available = 1, .suspect = 8}));
  EXPECT_EQ(availability_of("g..v.p"), availability_of("g..1.g")) << "as a lone lost sample does";
}

TEST(Timeline, InsideASiteTheyCountOnlyBetweenLostSamples) {
  EXPECT_EQ(availability_of("ghhhhhhg"), (Availability{.available = 2, .unknown = 6}));
  EXPECT_TRUE(timeline_of("ghhhhhhg").reckon().vanishings.empty());
  EXPECT_EQ(availability_of("gh1hh1hh1hg"),
            (Availability{.available = 2, .unavailable = 7, .unknown = 2, .outages = 1}));
}

TEST(Timeline, ACircuitThatTrafficHasLeftIsNotAvailableUntilItComesBack) {
  for (const uint64_t length : {30, 3000}) {
    const std::string away = "d" + std::string(length - 1, '.');
    EXPECT_EQ(availability_of("gg" + away + "g..g"), (Availability{.available = 6, .unknown = length}));
    EXPECT_EQ(availability_of("gg" + away), (Availability{.available = 2, .unknown = length}));
    EXPECT_EQ(availability_of("gg9" + away + "g"),
              (Availability{.available = 3, .unavailable = 1, .suspect = length, .outages = 1}));
  }
}

TEST(Timeline, AFlowThatIsSpreadOverTwoCarriersDesertsNeither) {
  std::string spread;
  while (spread.size() < 600) spread += "gdggd.gd...";
  EXPECT_EQ(availability_of(spread + "g"), (Availability{.available = spread.size() + 1}));
  EXPECT_EQ(availability_of(spread + std::string(56, '.') + spread).unknown, 60);
}

TEST(Timeline, AStandbyHasNoTrafficOnceWhatItTookOverHasGoneBack) {
  const std::string turn = "r" + std::string(199, 'g') + "d" + std::string(299, '.');
  EXPECT_EQ(availability_of(turn + turn), (Availability{.available = 400}));
  EXPECT_EQ(availability_of("ggd........." + turn), (Availability{.available = 202, .unknown = 310}))
      << "the traffic was its own";
}

TEST(Timeline, ACircuitThatTrafficLeftInAWindowIsNotAvailableWhenThatEnds) {
  const RangeSet window = SlotRange{start + 2, start + 10};
  const Timeline outside = timeline_of("gg" + std::string(38, '.') + "r");
  EXPECT_EQ(outside.after(window, timeline_of("..ggd")).reckon(start + 41, {}, window).sum,
            (Availability{.available = 3, .unknown = 30}));
}

TEST(Timeline, PacketsThatGoMissingInARowAreASpellAndStraysAreNot) {
  const auto spells_of = [](std::string_view seconds) {
    std::string text;
    for (const SlotRange& spell : timeline_of(seconds).reckon().vanishings)
      text += fmt::format("{}-{} ", spell.begin - start, spell.end - start);
    return text;
  };
  EXPECT_EQ(spells_of("g.Vv.v..v.....v............v....g"), "2-28 ");
  EXPECT_EQ(spells_of("g.1v.v..v.....v.g"), "2-15 ");
  EXPECT_EQ(spells_of("VVpVV"), "0-2 3-5 ");
  EXPECT_EQ(spells_of("vpppvpppvpppvpppvpppvpppv"), "");
  EXPECT_EQ(spells_of(every(30, "v", 5)), "29-150 ");
  EXPECT_EQ(spells_of("Vgvvgvv"), "");
}

Timeline stored(Timeline timeline) {
  ByteWriter out;
  timeline.write(out, start);
  ByteReader in(out.view());
  timeline.read(in, start);
  EXPECT_TRUE(!in.failed() && in.rest().empty());
  return timeline;
}

TEST(Timeline, OnlyOldTimeIsGuessedAt) {
  const std::string gap = std::string(20, 'g') + std::string(10, '.') + std::string(20, 'g');
  for (const Second old_seconds : {0, 50, 100}) {
    const auto guessed = static_cast<uint64_t>(old_seconds / 5);
    EXPECT_EQ(stored(timeline_of(gap + gap, old_seconds)).availability(start + 100, 16),
              (Availability{.available = 100 - guessed, .suspect = guessed}));
  }
}

Availability of_a_watch(std::string_view path, std::string_view watch, uint32_t one_in = 1) {
  Timeline timeline = timeline_of(path);
  for (Second time = start; const char letter : watch) {
    const Fates fates = fates_of(letter);
    timeline.add_watch(time++, {7, one_in, fates.sent, fates.delivered, fates.lost});
  }
  timeline = stored(timeline);
  return timeline.of(timeline.watches().front()).availability(start + std::ssize(path), 16);
}

TEST(Timeline, AWatchHasItsOwnStateAndItsPathsWhereItIsSilent) {
  EXPECT_EQ(of_a_watch("gggggggggggg", "g1..1..1..g."),
            (Availability{.available = 3, .unavailable = 7, .suspect = 2, .outages = 1}));
  EXPECT_EQ(of_a_watch("g999gbbg", "g......g"),
            (Availability{.available = 3, .unavailable = 3, .unknown = 2, .outages = 1}));
  EXPECT_EQ(of_a_watch("g999g", "ggggg"), (Availability{.available = 5})) << "its class was spared";
  EXPECT_EQ(of_a_watch("ggggg", "g111g", 8), (Availability{.available = 2, .suspect = 3})) << "sampled";
  EXPECT_EQ(of_a_watch(std::string(1000, 'g'), "g1"), (Availability{.available = 999, .suspect = 1}))
      << "it never tried again";
}

TEST(WatchedTimeline, KeepsItsWholeMinutesWhereItsCircuitRelievedAnother) {
  Timeline timeline;
  for (Second time = 600; time < 1200; ++time) {
    timeline.add(time, {.sent = 9, .delivered = 9, .relieves = time == 600});
    timeline.add_watch(time, {.id = 1, .sent = 4, .delivered = 4});
  }
  timeline.settle();
  EXPECT_EQ(timeline.of(timeline.watches().front()).availability(1200, 1).available, 600);
}

}  // namespace
}  // namespace sojourn::results
