#include <random>

#include "probe/seal/tap_test.h"

namespace sojourn::probe {
namespace {

constexpr Nanos t0 = TestTap::t0;

struct FileSealing : testing::Test {
  void end() {
    tap.consume({}, {.ended = true});
    EXPECT_EQ(tap.tiled_until(), latest_slot);
  }

  TestTap tap{packet::CaptureKind::file, no_source};
};

TEST_F(FileSealing, VouchesFromTheFirstFrameToTheLastAndMovesNothing) {
  const std::vector<Nanos> stamps = every(7ms, t0 + 100ms, t0 + 3100ms);
  tap.consume(stamps);
  end();
  EXPECT_EQ(tap.health_at(t0 - 1h), "not_capturing");
  EXPECT_EQ(tap.health_at(stamps.front() - 1us), "not_capturing");
  EXPECT_TRUE(tap.vouches(stamps.front(), stamps.back()));
  EXPECT_EQ(tap.health_at(stamps.back()), "healthy");
  EXPECT_EQ(tap.health_at(stamps.back() + 1us), "not_capturing");
  ASSERT_EQ(tap.records().size(), stamps.size());
  for (const auto& record : tap.records()) EXPECT_EQ(record.axis_time, stamps[record.id]);
  uint64_t frames = 0;
  for (const batch::Header* header : tap.headers()) {
    frames += header->frames;
    EXPECT_EQ(header->clock.start, start_of(header->slot));
    EXPECT_TRUE(header->clock.axis_assumed);
    EXPECT_FALSE(header->clock.anchor);
  }
  EXPECT_EQ(frames, stamps.size());
}

TEST_F(FileSealing, AnEmptyFileIsOneGap) {
  end();
  EXPECT_EQ(tap.reports.size(), 1);
}

TEST(DeclaredFile, CarriesItsErrorAsAnAnchor) {
  TestTap tap(packet::CaptureKind::file, declared_clock);
  tap.consume({t0}, {.ended = true});
  ASSERT_EQ(tap.records().size(), 1);
  const batch::ClockEvidence& clock = tap.headers().front()->clock;
  EXPECT_EQ(clock.anchor, batch::Anchor{.error = 25us});
  EXPECT_EQ(clock.axis_error, 25us);
  EXPECT_FALSE(clock.axis_assumed);
}

TEST(DeclaredFile, AddsACoarseUnitToItsError) {
  TestTap tap(packet::CaptureKind::file, declared_clock);
  tap.consume({t0}, {.stamp_unit = 1ms});
  tap.consume({}, {.ended = true});  // As after damage.
  EXPECT_EQ(tap.headers().at(0)->clock.anchor.value().error, 1025us);
}

TEST(ResumedFile, ReportsOnlyWhatEarlierRunsDidNot) {
  TestTap tap(packet::CaptureKind::file, declared_clock, slot_at(t0 + 80s));
  for (Nanos from = t0; from < t0 + 100s; from += 1s) tap.consume(every(100ms, from, from + 1s));
  tap.consume({}, {.ended = true});
  EXPECT_EQ(tap.tiled_until(), latest_slot);
  EXPECT_EQ(tap.records().size(), 200);
  EXPECT_TRUE(tap.vouches(t0 + 80s, t0 + 99s));
}

TEST_F(FileSealing, RecordedDropsAreUnhealthy) {
  const packet::Impairment drops{t0 + 900ms, t0 + 1600ms, Reason::capture_drops};
  tap.consume(every(10ms, t0, t0 + 3s), {.impairments = {&drops, 1}});
  end();
  EXPECT_TRUE(tap.vouches(t0, t0 + 900ms));
  for (const Nanos time : {900ms, 1250ms, 1600ms}) EXPECT_EQ(tap.health_at(t0 + time), "capture_drops");
  EXPECT_TRUE(tap.vouches(t0 + 1601ms, t0 + 2990ms));
}

TEST_F(FileSealing, InterfacesThatTakeTurnsArePutInOrder) {
  std::vector<Nanos> stamps;
  for (Nanos from = t0; from < t0 + 100s; from += 2s) {
    for (const Nanos phase : {20ms, 0ms})
      std::ranges::copy(every(40ms, from + phase, from + 2s), std::back_inserter(stamps));
  }
  for (size_t first = 0; first < stamps.size(); first += 25)
    tap.consume({stamps.begin() + first, stamps.begin() + first + 25});
  end();
  ASSERT_EQ(tap.records().size(), stamps.size());
  for (const auto& record : tap.records()) EXPECT_EQ(record.axis_time, stamps[record.id]);
  EXPECT_TRUE(tap.vouches(t0, t0 + 99s));
}

TEST_F(FileSealing, StampsOfTwoClocksVouchForNothingAndTimeNothing) {
  std::vector<Nanos> stamps = every(10ms, t0, t0 + 60s);
  for (size_t arriving = 1; arriving < stamps.size(); arriving += 3) stamps[arriving] += 5s;
  for (size_t first = 0; first < stamps.size(); first += 100)
    tap.consume({stamps.begin() + first, stamps.begin() + first + 100});
  end();
  for (const Nanos time : every(100ms, t0 + 10ms, t0 + 64s)) ASSERT_NE(tap.health_at(time), "healthy");
  for (const batch::Header* header : tap.headers()) EXPECT_FALSE(header->clock.timed);
  EXPECT_GE(tap.headers().at(40)->clock.axis_error, 4900ms);
  EXPECT_TRUE(tap.sealer.has_two_clocks());
}

TEST_F(FileSealing, AWildStampCostsOnlyItsOwnInstant) {
  for (const Nanos wild : {Nanos(0), Nanos(t0 + 24h * 365 * 30), Nanos::max(), Nanos::min()}) {
    tap = TestTap(packet::CaptureKind::file, no_source);
    tap.consume(every(100ms, t0, t0 + 50s));
    tap.consume({wild});
    tap.consume(every(100ms, t0 + 50s, t0 + 100s));
    end();
    EXPECT_GE(tap.records().size(), 1000);
    EXPECT_TRUE(tap.vouches(t0, t0 + 49s));
    EXPECT_FALSE(tap.vouches(t0 + 49s, t0 + 51s));
    EXPECT_TRUE(tap.vouches(t0 + 51s, t0 + 99s));
  }
}

TEST_F(FileSealing, EndsAtItsLastFrameThoughOneStampLayFarAhead) {
  tap.consume(every(100ms, t0, t0 + 50s));
  tap.consume({t0 + 24h * 400});
  tap.consume(every(100ms, t0 + 50s, t0 + 100s));
  end();
  EXPECT_EQ(tap.headers().back()->slot, slot_at(t0 + 99900ms));
}

TEST_F(FileSealing, AllowsForTheTicksOfACoarseClock) {
  for (const Nanos tick : {Nanos(1us), Nanos(15625us)}) {
    tap = TestTap(packet::CaptureKind::file, no_source);
    std::mt19937 random(1);
    std::vector<Nanos> stamps;
    for (Nanos time = t0; time < t0 + 5s; time += random() % 10'000 * 1us) stamps.push_back(time / tick * tick);
    tap.consume(stamps);
    end();
    for (const batch::Header* header : tap.headers()) EXPECT_EQ(header->clock.stamp_lateness, tick > 1us ? tick : 0ns);
  }
}

TEST_F(FileSealing, FindsTheTickOfFramesThatShareNoStamp) {
  tap = TestTap(packet::CaptureKind::file, no_source);
  std::mt19937 random(1);
  std::vector<Nanos> stamps;
  for (Nanos time = t0; time < t0 + 5s; time += (1 + random() % 60) * 1ms) stamps.push_back(time);
  tap.consume(stamps);
  end();
  for (const batch::Header* header : tap.headers()) EXPECT_EQ(header->clock.stamp_lateness, 1ms);
}

TEST_F(FileSealing, AFrameOffTheLanesThatIsCutShortensNoHash) {
  TestTap other{packet::CaptureKind::file, no_source};
  other.cut_bytes = 100;
  packet::Frame local = other.frame(t0);
  Bytes bytes(local.bytes.begin(), local.bytes.end());
  bytes[17] = 1;
  local.bytes = bytes;
  other.sealer.consume({.frames = {&local, 1}, .snap_length = 64}, {});
  other.cut_bytes = 0;
  for (TestTap* one : {&tap, &other}) one->consume(every(10ms, t0, t0 + 2s), {.ended = true, .snap_length = 64});
  EXPECT_EQ(other.headers().back()->fingerprint, tap.headers().back()->fingerprint);
}

TEST_F(FileSealing, YearsBetweenFramesAreGaps) {
  tap.consume(every(24h * 100, 0ns, t0));
  end();
  EXPECT_EQ(tap.records().size(), tap.frames_made());
  EXPECT_LT(tap.reports.size(), 40 * tap.frames_made());
  EXPECT_GT(tap.headers().size(), 16 * (tap.frames_made() - 1));
  EXPECT_EQ(tap.health_at(24h * 50), "tap_silent");
}

TEST_F(FileSealing, MinutesBetweenFramesGetBatchesThatVouchForNothing) {
  tap.consume({t0, t0 + 5min});
  end();
  EXPECT_EQ(tap.headers().size(), 1201);
  EXPECT_EQ(tap.health_at(t0 + 150s), "tap_silent");
}

TEST_F(FileSealing, AnyStampsGiveReportsThatTile) {
  for (int seed = 0; seed < 100; ++seed) {
    std::mt19937_64 random(seed);
    tap = TestTap(packet::CaptureKind::file, no_source);
    Nanos stamp = t0;
    for (int block = 0; block < 8; ++block) {
      std::vector<Nanos> stamps(random() % 5);
      for (Nanos& next : stamps) {
        const Nanos move(random() >> (random() % 2 == 0 ? 31 : 1 + random() % 8));
        next = stamp = Nanos(stamp.count() + static_cast<uint64_t>((random() % 3 == 0 ? -move : move).count()));
      }
      tap.consume(stamps);
    }
    end();
    EXPECT_LE(tap.records().size(), tap.frames_made());
  }
}

TEST_F(FileSealing, SettingsChangeExactlyWhereTheirSlotBegins) {
  tap.sealer.reconfigure(TestTap::sampler_for(no_source, "key_epoch = 1"), SIZE_MAX, slot_at(t0 + 1s));
  tap.consume(every(10ms, t0, t0 + 2s));
  end();
  EXPECT_EQ(tap.records().size(), 200);
  EXPECT_EQ(tap.sealer.counts().seen, 200);
  EXPECT_TRUE(tap.vouches(t0, t0 + 1990ms));
  const auto headers = tap.headers();
  for (const batch::Header* header : headers) {
    EXPECT_EQ(header->fingerprint == headers.front()->fingerprint, header->slot < slot_at(t0 + 1s));
  }
}

TEST_F(FileSealing, ThoseThatComeLateWaitForAWholeSecond) {
  tap.consume(every(10ms, t0, t0 + 1100ms));
  tap.sealer.reconfigure(TestTap::sampler_for(no_source, "key_epoch = 1"), SIZE_MAX, slot_at(t0));
  for (Nanos time = t0 + 1100ms; time < t0 + 3s; time += 100ms) tap.consume(every(10ms, time, time + 100ms));
  end();
  EXPECT_TRUE(tap.vouches(t0, t0 + 2990ms));
  const auto headers = tap.headers();
  for (const batch::Header* header : headers) {
    EXPECT_EQ(header->fingerprint == headers.front()->fingerprint, header->slot < slot_at(t0 + 2s));
  }
}

TEST_F(FileSealing, AShortSnapLengthShortensTheHashUnderAnotherFingerprint) {
  TestTap late{packet::CaptureKind::file, no_source};
  late.consume(every(10ms, t0, t0 + 1100ms), {.snap_length = 64});
  late.cut_bytes = tap.cut_bytes = 100;
  late.consume(every(10ms, t0 + 1100ms, t0 + 2s), {.ended = true, .snap_length = 64});
  tap.consume(every(10ms, t0, t0 + 2s), {.snap_length = 64});
  end();
  EXPECT_EQ(tap.records().size(), 200);
  EXPECT_TRUE(tap.vouches(t0, t0 + 1990ms));
  EXPECT_EQ(late.health_at(t0 + 1200ms), "frames_cut_short");
  EXPECT_TRUE(late.vouches(t0 + 1250ms, t0 + 1990ms));
  EXPECT_NE(late.headers().front()->fingerprint, tap.headers().front()->fingerprint);
  EXPECT_EQ(late.headers().back()->fingerprint, tap.headers().front()->fingerprint);
}

using Silence = FileSealing;

TEST_F(Silence, OfTwentyMillisecondsIsSuspectOnlyIfBothDirectionsLackFrames) {
  for (const bool both_ways : {false, true}) {
    tap = TestTap(packet::CaptureKind::file, no_source);
    tap.both_ways = both_ways;
    tap.consume(every(500us, t0, t0 + 1240ms));
    tap.consume(every(500us, t0 + 1260ms, t0 + 2s));
    end();
    for (const Nanos time : {1240ms, 1259ms}) EXPECT_EQ(tap.health_at(t0 + time), both_ways ? "tap_silent" : "healthy");
    EXPECT_TRUE(tap.vouches(t0 + 9ms, t0 + 1240ms) && tap.vouches(t0 + 1260ms, t0 + 1990ms));
  }
}

TEST_F(Silence, IsNotSuspectForLackOfAFewClumps) {
  tap.both_ways = true;
  std::vector<Nanos> stamps;
  for (const Nanos clump : every(1500us, t0, t0 + 2s)) {
    if (clump < t0 + 1240ms || clump > t0 + 1250ms)
      std::ranges::copy(every(10us, clump, clump + 60us), back_inserter(stamps));
  }
  tap.consume(stamps);
  end();
  EXPECT_TRUE(tap.vouches(t0, t0 + 1990ms));
}

TEST_F(Silence, IsNotSuspectIfItsFramesFollowInABurst) {
  tap.both_ways = true;
  tap.consume(every(500us, t0, t0 + 1240ms));
  tap.consume(every(10us, t0 + 1260ms, t0 + 1260400us));
  tap.consume(every(500us, t0 + 1261ms, t0 + 2s));
  end();
  EXPECT_TRUE(tap.vouches(t0, t0 + 1990ms));
}

TEST_F(Silence, IsNotSuspectIfOnlyALastClumpFollowsIt) {
  tap.both_ways = true;
  tap.consume(every(500us, t0, t0 + 1240ms));
  tap.consume(every(10us, t0 + 1260ms, t0 + 1260400us));
  tap.consume(every(10ms, t0 + 1270ms, t0 + 2s));
  end();
  EXPECT_TRUE(tap.vouches(t0, t0 + 1980ms));
}

TEST_F(Silence, IsNotSuspectIfOneDirectionEndsInTheOthersBurstOfLoss) {
  tap.both_ways = true;
  tap.consume(every(500us, t0, t0 + 1240ms));
  tap.both_ways = false;
  tap.consume(every(500us, t0 + 1260ms, t0 + 2s));
  end();
  EXPECT_TRUE(tap.vouches(t0, t0 + 1990ms));
}

TEST_F(Silence, IsSuspectIfOneDirectionsSamplesComeLateOrTheTapGoesDarkBeforeThem) {
  for (const Nanos both_again : {1275ms, 1375ms}) {
    tap = TestTap(packet::CaptureKind::file, no_source);
    tap.both_ways = true;
    tap.consume(every(500us, t0, t0 + 1247ms));
    tap.both_ways = false;
    tap.consume(every(500us, t0 + 1260ms, t0 + 1275ms));
    tap.both_ways = true;
    tap.consume(every(500us, t0 + both_again, t0 + 2s));
    end();
    EXPECT_EQ(tap.health_at(t0 + 1250ms), "tap_silent");
  }
}

TEST_F(Silence, OnABusyTapIsUnhealthyFromItsStart) {
  tap.consume(every(5ms, t0, t0 + 3s));
  tap.consume(every(5ms, t0 + 4s, t0 + 6s));
  tap.consume(every(5ms, t0 + 7s, t0 + 9s));
  end();
  EXPECT_TRUE(tap.vouches(t0, t0 + 2995ms));
  for (const Nanos time : {2996ms, 3500ms, 3999ms, 6500ms}) EXPECT_EQ(tap.health_at(t0 + time), "tap_silent");
  EXPECT_TRUE(tap.vouches(t0 + 4s, t0 + 5995ms));
}

TEST_F(Silence, IsNotExcusedByAQuietStart) {
  tap.consume({t0 - 4s, t0 - 3s, t0 - 2s});
  tap.consume(every(5ms, t0, t0 + 3s));
  tap.consume(every(5ms, t0 + 3500ms, t0 + 6s));
  end();
  EXPECT_TRUE(tap.vouches(t0 - 4s, t0 + 2995ms));
  EXPECT_EQ(tap.health_at(t0 + 3200ms), "tap_silent");
}

TEST_F(Silence, OfASecondIsSuspectOnABurstyTapOnlyAfterManyBurstsOneWayButALongerOneIs) {
  for (const auto& [first, both_ways] : {std::pair(2s, false), {0s, false}, {0s, true}}) {
    tap = TestTap(packet::CaptureKind::file, no_source);
    tap.both_ways = both_ways;
    for (Nanos from = t0 + first; from < t0 + 3s; from += 200ms) tap.consume(every(1ms, from, from + 40ms));
    for (Nanos from = t0 + 4s; from < t0 + 6s; from += 200ms) tap.consume(every(1ms, from, from + 40ms));
    tap.consume({t0 + 10s});
    end();
    EXPECT_TRUE(tap.vouches(t0 + first, t0 + 2840ms) && tap.vouches(t0 + 4s, t0 + 5800ms));
    EXPECT_EQ(tap.vouches(t0 + 2840ms, t0 + 4s), first == 2s || both_ways);
    EXPECT_EQ(tap.health_at(t0 + 6s), "tap_silent");
  }
}

TEST_F(Silence, OnASparseTapIsSuspectOnlyOnceSeveralBeatsAreMissing) {
  for (const Nanos beat : {1s, 10s}) {
    tap = TestTap(packet::CaptureKind::file, no_source);
    tap.consume(every(beat, t0, t0 + 10 * beat));
    tap.consume(every(beat, t0 + 12 * beat, t0 + 20 * beat));
    tap.consume(every(beat, t0 + 60 * beat, t0 + 66 * beat));
    end();
    EXPECT_TRUE(tap.vouches(t0, t0 + 19 * beat));
    EXPECT_EQ(tap.health_at(t0 + 19 * beat + 1ms), "tap_silent");
    EXPECT_EQ(tap.health_at(t0 + 60 * beat - 1ms), "tap_silent");
    EXPECT_TRUE(tap.vouches(t0 + 62 * beat + 1ms, t0 + 65 * beat));
  }
}

TEST_F(Silence, BetweenRegularBurstsIsNot) {
  for (Nanos from = t0; from < t0 + 10s; from += 1s) tap.consume(every(100us, from, from + 50ms));
  end();
  EXPECT_TRUE(tap.vouches(t0, t0 + 9s));
}

TEST_F(Silence, IsNotSeenInRandomTraffic) {
  std::mt19937_64 random(1);
  for (const double per_second : {2, 10, 50, 300, 2000}) {
    tap = TestTap(packet::CaptureKind::file, no_source);
    tap.both_ways = true;
    std::vector<Nanos> stamps{t0};
    std::exponential_distribution<double> gap(per_second);
    while (stamps.back() < t0 + 60s) stamps.push_back(stamps.back() + Nanos(static_cast<int64_t>(gap(random) * 1e9)));
    tap.consume(stamps);
    end();
    EXPECT_TRUE(tap.vouches(t0, t0 + 60s)) << per_second;
  }
}

TEST_F(Silence, LastsUntilAFrameEndsItWithOrWithoutAPartner) {
  for (const bool partner : {false, true}) {
    tap = TestTap(packet::CaptureKind::file, no_source, earliest_slot, partner);
    tap.consume(every(5ms, t0, t0 + 3s));
    tap.consume({t0 + 100s});
    end();
    for (const Nanos time : {3s, 30s, 40s, 99s}) EXPECT_EQ(tap.health_at(t0 + time), "tap_silent");
  }
}

}  // namespace
}  // namespace sojourn::probe
