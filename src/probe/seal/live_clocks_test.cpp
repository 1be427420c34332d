// Where a live capture's batches fall on the axis as clocks step, drift and change.
#include "probe/seal/live_test.h"

namespace sojourn::probe {
namespace {

TEST(Steps, CostDelaysButNoRecords) {
  for (const CaptureKind capture : {CaptureKind::stream, CaptureKind::interface}) {
    for (const Nanos step : {Nanos(-2h), Nanos(-1s), Nanos(-150ms), Nanos(50ms), Nanos(1s), Nanos(37s)}) {
      SCOPED_TRACE(step.count());
      Live live(capture, no_source);
      live.offset = 3s;
      live.run(5100ms);
      live.offset += step;
      live.run(5s);
      EXPECT_LT(live.misplacement(), 15ms);
      EXPECT_EQ(live.missing(t0 + 100ms, t0 + 9s), 0);
      EXPECT_TRUE(live.tap.vouches(t0 + 100ms, t0 + 9s));
      for (const auto& record : live.tap.records()) {
        const batch::ClockEvidence& clock = record.header->clock;
        if (clock.timed) {
          ASSERT_EQ(clock.epoch == 7, live.truth[record.id] < t0 + 5100ms);
        }
      }
    }
  }
}

TEST(Steps, OneBackDuringASilenceIsCoveredAndThenMended) {
  Live live(CaptureKind::stream, no_source);
  live.run(5s);
  live.frame_gap = 0ns;
  live.run(3s);
  live.offset = -2s;
  live.frame_gap = 5ms;
  live.run(30s);
  EXPECT_LT(live.misplacement(t0 + 25s), 15ms);
  EXPECT_EQ(live.missing(t0 + 8s, t0 + 37s), 0);
}

TEST(Steps, ADeclaredClockDoesNotVouchForTimeThatItSkipped) {
  Live live(CaptureKind::interface, declared_clock);
  live.frame_gap = 50ms;
  live.run(2s);
  live.offset = 10s;
  live.run(2s);
  EXPECT_EQ(live.tap.health_at(t0 + 7s), "clock_step");
  EXPECT_TRUE(live.tap.vouches(t0 + 12100ms, t0 + 13500ms));
}

TEST(Offline, BatchesArePlacedOnceACollectorIsHeard) {
  Live live(CaptureKind::stream, no_source, slot_at(t0 - 1min));
  live.offset = 1h;
  live.round_trip.reset();
  live.run(10s);
  ASSERT_TRUE(live.tap.reports.empty());
  ASSERT_GT(live.tap.unplaced.size(), 30);
  EXPECT_FALSE(live.tap.sealer.place(live.tap.unplaced.front()));
  live.round_trip = 300ms;
  live.run(10s);
  for (; !live.tap.unplaced.empty(); live.tap.unplaced.pop_back()) {
    live.tap.reports.push_front(*live.tap.sealer.place(live.tap.unplaced.back()));
  }
  EXPECT_GE(live.sealed_until(), t0 + 19s);
  EXPECT_LT(live.misplacement(), 300ms);
  EXPECT_EQ(live.missing(t0, t0 + 19s), 0);
}

TEST(Offline, TheErrorGrows) {
  Live live(CaptureKind::interface, no_source);
  live.frame_gap = 0ns;
  live.run(2s);
  const Nanos fresh = live.tap.headers().back()->clock.axis_error;
  live.round_trip.reset();
  live.run(200s);
  EXPECT_NEAR((live.tap.headers().back()->clock.axis_error - fresh) / 1ms, 30, 6);
}

TEST(Collectors, OneWithAWrongClockWidensTheErrorAndMovesNothing) {
  Live live(CaptureKind::stream, no_source);
  live.run(2s);
  for (int second = 0; second < 20; ++second) {
    live.tap.sealer.observe(RoundTrip{live.now - t0 + 100s - 10us, live.now + 2s, live.now - t0 + 100s});
    live.run(1s);
  }
  EXPECT_EQ(live.misplacement(), 0ns);
  EXPECT_GT(live.tap.headers().back()->clock.axis_error, 2s);
}

TEST(Collectors, TheErrorAllowsForAllOfThemBeingALittleWrong) {
  Live live(CaptureKind::interface, no_source);
  live.round_trip.reset();
  for (int second = 0; second < 6; ++second) {
    live.run(1s);
    live.tap.sealer.observe(RoundTrip{live.now - t0 + 100s - 10us, live.now + 45ms, live.now - t0 + 100s});
  }
  EXPECT_GT(live.misplacement(), 40ms);  // It fails by itself beyond the stated error.
}

TEST(Collectors, AProbeWithASourceDisputesThemIfAllAreFarOff) {
  for (const CaptureKind capture : {CaptureKind::interface, CaptureKind::stream}) {
    for (const char* clock : {declared_clock, chrony_clock, no_source}) {
      for (const Nanos lie : {-3000ms, 0ms, 200ms, 400ms}) {
        Live live(capture, clock);
        live.collectors_lie = lie;
        if (clock == chrony_clock) live.source_lie = 0ns;
        live.run(6s);
        const bool disputes = clock != no_source && std::chrono::abs(lie) > 300ms;
        EXPECT_EQ(live.tap.headers().back()->clock.disputes_collectors(), disputes) << clock << lie / 1ms;
        const bool may_be_late = capture == CaptureKind::stream && lie > 0ms;
        EXPECT_EQ(live.tap.headers().back()->clock.axis_error > 149ms, clock == no_source ? may_be_late : lie == 200ms);
        EXPECT_EQ(live.tap.sealer.clock_problem().starts_with("the collectors' clocks"), disputes);
      }
    }
  }
}

TEST(Collectors, DeclaredStampsFromTheFutureDisputeThemThoughTheMachineAgrees) {
  for (const Nanos offset : {5s, 0s, -3s}) {
    Live live(CaptureKind::stream, declared_clock);
    live.machine_lie = 0ns;
    live.offset = offset;
    live.run(6s);
    EXPECT_EQ(live.tap.headers().back()->clock.disputes_collectors(), offset > 0ns) << offset / 1s;
  }
}

TEST(Collectors, TwoWrongTimesInTurnDoNotBlindAProbeWithASource) {
  Live live(CaptureKind::interface, declared_clock);
  live.collectors_lie = 4700ms;
  live.run(6s);
  live.collectors_lie = 150ms;
  live.run(2s);
  for (const auto* header : live.tap.headers()) EXPECT_LT(header->clock.axis_error, 1ms);
  EXPECT_TRUE(live.tap.headers().back()->clock.disputes_collectors());
}

TEST(ClockSettings, NoAnchorRestsOnThoseThatWereWithdrawn) {
  constexpr const char* doubted_chrony = R"({ source = "chrony", max_error_us = 400 })";
  constexpr const char* doubted_declaration = R"({ source = "declared", max_error_us = 400 })";
  struct Change {
    const char* from;
    const char* to;
    bool anchored;
    bool needs_restart;
  };
  for (const Change& change : {Change{declared_clock, doubted_declaration, true, false},
                               {chrony_clock, doubted_chrony, true, false},
                               {no_source, doubted_chrony, true, false},
                               {chrony_clock, no_source, false, false},
                               {declared_clock, no_source, false, true},
                               {declared_clock, chrony_clock, false, true},
                               {chrony_clock, doubted_declaration, false, true}}) {
    SCOPED_TRACE(fmt::format("{} to {}", change.from, change.to));
    Live live(CaptureKind::interface, change.from);
    live.source_lie = 0ns;
    live.run(3s);
    live.tap.sealer.reconfigure(TestTap::sampler_for(change.to, ""), SIZE_MAX, slot_at(t0 + 4s));
    live.run(5s);
    for (const batch::Header* header : live.tap.headers()) {
      if (header->slot <= slot_at(t0 + 4s) || !header->clock.anchor) continue;
      EXPECT_TRUE(change.anchored);
      EXPECT_GE(header->clock.anchor->error, 400us);
    }
    const batch::ClockEvidence& last = live.tap.headers().back()->clock;
    EXPECT_EQ(last.anchor.has_value(), change.anchored);
    EXPECT_EQ(last.axis_assumed, change.from == declared_clock && !change.anchored);
    EXPECT_EQ(live.tap.sealer.clock_problem().find("restart") != std::string::npos, change.needs_restart);
    EXPECT_EQ(live.missing(t0 + 1s, t0 + 7s), 0);
  }
}

TEST(Restart, TheAxisNeverRunsBackwards) {
  Live live(CaptureKind::interface, no_source, slot_at(t0 + 3s));
  live.run(6s);
  EXPECT_GE(live.sealed_until(), t0 + 5s);
  EXPECT_EQ(live.missing(t0 + 3001ms, t0 + 5s), 0);
  EXPECT_EQ(live.tap.health_at(t0 + 3s), "not_capturing");
  EXPECT_TRUE(live.tap.vouches(t0 + 3s + 1us, t0 + 5s));
}

TEST(Restart, TheSeamIsMarkedEvenIfBatchesArePlacedLater) {
  Live live(CaptureKind::interface, no_source, slot_at(t0 + 2s));
  live.round_trip.reset();
  live.run(6s);
  live.round_trip = 2ms;
  live.run(200ms);
  for (const batch::Report& report : live.tap.unplaced) live.tap.reports.push_back(*live.tap.sealer.place(report));
  EXPECT_EQ(live.tap.health_at(t0 + 2s), "not_capturing");
}

TEST(Reconfiguring, ASteeredClockLosesNothing) {
  Live live(CaptureKind::interface, no_source);
  live.offset = 1234567us;
  live.drift = 100e-6;
  live.run(2s);
  live.tap.sealer.reconfigure(TestTap::sampler_for(no_source, "key_epoch = 1"), SIZE_MAX, slot_at(t0 + 4s));
  live.run(4s);
  live.tap.sealer.reconfigure(TestTap::sampler_for(no_source, "key_epoch = 2"), SIZE_MAX, earliest_slot);
  live.run(3s);
  EXPECT_EQ(live.missing(t0, t0 + 8s), 0);
  EXPECT_TRUE(live.tap.vouches(t0 + 10ms, t0 + 8s));
  std::vector<Slot> changes;
  const auto headers = live.tap.headers();
  for (size_t i = 1; i < headers.size(); ++i) {
    if (headers[i]->fingerprint != headers[i - 1]->fingerprint) changes.push_back(headers[i]->slot - slot_at(t0));
  }
  EXPECT_THAT(changes, testing::ElementsAre(16, testing::AnyOf(24, 25)));
}

struct Source : testing::Test {
  Source() {
    live.offset = -2s;
    live.drift = 30e-6;
    live.frame_gap = 50ms;
    live.round_trip.reset();
    live.source_lie = 0ns;
    live.run(30s);
  }

  [[nodiscard]] std::optional<batch::Anchor> anchor() const { return live.tap.headers().back()->clock.anchor; }

  void expect_true_anchors() const {
    for (const auto& [id, axis_time, header, offset_us] : live.tap.records()) {
      const batch::ClockEvidence& clock = header->clock;
      if (!clock.anchor || !clock.timed) continue;
      const Nanos offset =
          clock.anchor->offset_at_start +
          (clock.anchor->offset_at_end - clock.anchor->offset_at_start) * offset_us / (clock.length / 1us);
      ASSERT_LE(std::chrono::abs(clock.start + Micros(offset_us) + offset - live.truth[id]), clock.anchor->error + 1us);
    }
  }

  Live live{CaptureKind::interface, chrony_clock};
};

TEST_F(Source, GivesAnAnchorAndTheAxisWithNoCollector) {
  EXPECT_TRUE(live.tap.unplaced.empty());
  EXPECT_LT(live.misplacement(), 1ms);
  EXPECT_LT(anchor()->error, 22us);
  EXPECT_EQ(anchor()->basis, batch::Basis::anchor);
  expect_true_anchors();
}

TEST_F(Source, IsHeldOverAtTheMeasuredRate) {
  live.source_lie.reset();
  live.tap.sealer.observe(fail("chrony is gone"));
  live.run(60s);
  EXPECT_EQ(anchor()->basis, batch::Basis::holdover);
  EXPECT_NEAR(anchor()->error / 1us, 335, 10);
  EXPECT_EQ(live.tap.sealer.clock_problem(), "chrony is gone");
  live.source_lie = 0ns;
  live.run(2s);
  EXPECT_EQ(anchor()->basis, batch::Basis::anchor);
  EXPECT_EQ(live.tap.sealer.clock_problem(), "");
  expect_true_anchors();
}

TEST_F(Source, SurvivesAStepOfTheSystemClock) {
  live.offset = 0ns;
  live.run(5s);
  EXPECT_LT(anchor()->error, 22us);
  expect_true_anchors();
}

TEST_F(Source, IsDistrustedForAMinuteAfterItContradictsItself) {
  live.source_lie = 2ms;
  live.run(3s);
  live.source_lie = 0ns;
  live.run(55s);
  EXPECT_FALSE(anchor());
  EXPECT_THAT(live.tap.sealer.clock_problem(), testing::HasSubstr("jumped"));
  EXPECT_EQ(live.missing(t0 + 1s, live.now - 1s), 0);
  live.run(10s);
  EXPECT_TRUE(anchor());
  expect_true_anchors();
}

TEST_F(Source, IsNotBelievedAgainForBeingLostWhileDistrusted) {
  live.source_lie = 3ms;
  live.run(20s);
  live.source_lie.reset();
  live.run(70s);
  EXPECT_FALSE(anchor());
}

TEST_F(Source, CannotHideAJumpBehindALooseReading) {
  live.source_lie.reset();
  live.run(1s);
  live.tap.sealer.observe(SourceReading{live.stamp_at(live.now), live.now - live.stamp_at(live.now) + 400us, 2300us});
  live.source_lie = 2ms;
  live.run(3s);
  EXPECT_FALSE(anchor());
  EXPECT_THAT(live.tap.sealer.clock_problem(), testing::HasSubstr("jumped"));
}

TEST_F(Source, ThatTakesAnothersPlaceIsNotHeldAgainstIt) {
  live.source_lie = 2ms;
  live.run(3s);
  live.tap.sealer.reconfigure(TestTap::sampler_for(R"({ source = "chrony", path = "/run/other.sock" })", ""), SIZE_MAX,
                              slot_at(live.now + 1s));
  while (live.tap.sealer.clock_source().path.empty()) live.run(10ms);
  live.source_lie = 0ns;
  live.run(3s);
  EXPECT_TRUE(anchor());
  EXPECT_EQ(live.tap.sealer.clock_problem(), "");
}

TEST(Steps, OneTooSmallForAStreamsFramesToShowCarriesNoAnchorAcross) {
  for (const Nanos step : {-5ms, 5ms}) {
    Live live(CaptureKind::stream, chrony_clock);
    live.source_lie = 0ns;
    live.run(5100ms);
    live.offset = step;
    live.run(5s);
    for (const auto& [id, axis_time, header, offset_us] : live.tap.records()) {
      const bool is_after = live.truth[id] >= t0 + 5100ms;
      if (!header->clock.timed) continue;
      ASSERT_EQ(header->clock.epoch != 7, is_after);
      ASSERT_FALSE(is_after && header->clock.anchor);
    }
    EXPECT_EQ(live.missing(t0 + 1s, t0 + 8s), 0);
  }
}

TEST(NicStamps, TheErrorOfReadingTheirClockIsInEachBatchThatItBearsOn) {
  Live live(CaptureKind::interface, declared_clock);
  live.run(3s);
  live.stamp_error = 30us;
  live.run(10ms);
  live.stamp_error = 2us;
  live.run(30s);
  const auto records = live.tap.records();
  const Nanos declared = records.front().header->clock.anchor->error;
  const auto slow = std::ranges::find(records, t0 + 3005ms, [&](const auto& record) { return live.truth[record.id]; });
  ASSERT_NE(slow, records.end());
  EXPECT_EQ(slow->header->clock.stamp_error, 30us);
  EXPECT_EQ(slow->header->clock.anchor->error, declared + 30us);
  EXPECT_EQ(records.back().header->clock.anchor->error, declared + 2us);
}

// These are pairs of truths that give a probe with no source the same input. It takes the first of each.

TEST(TwoTimes, AWriterThatIsLateFromItsFirstFrameLooksLikeASlowClock) {
  constexpr Nanos lag = 800ms;
  Live slow_clock(CaptureKind::stream, no_source);
  slow_clock.offset = -lag;
  const Nanos frame_gap = std::exchange(slow_clock.frame_gap, 0ns);
  slow_clock.run(lag);
  slow_clock.frame_gap = frame_gap;
  slow_clock.run(5s);
  Live late_writer(CaptureKind::stream, no_source);
  late_writer.writer_lag = lag + 1ns;
  late_writer.run(lag + 5s);
  ASSERT_GT(late_writer.tap.records().size(), 500);
  EXPECT_TRUE(slow_clock.tap.reports == late_writer.tap.reports);
  EXPECT_EQ(slow_clock.truth.back() - late_writer.truth.back(), lag);
  EXPECT_LT(slow_clock.misplacement(), 15ms);
  // So both state an error that covers the late writer.
  EXPECT_GE(late_writer.misplacement(), lag);
}

TEST(TwoTimes, SoWhenItCatchesUpThatIsAStepUnlessTheClockHasASource) {
  for (const bool has_source : {false, true}) {
    Live live(CaptureKind::stream, has_source ? declared_clock : no_source);
    live.writer_lag = 4s;
    live.run(6s);
    live.writer_lag = 0s;
    live.run(10s);
    bool stepped = false;
    for (Nanos time = t0; time < t0 + 10s; time += 50ms) stepped |= live.tap.health_at(time) == "clock_step";
    EXPECT_EQ(stepped, !has_source);
    EXPECT_LT(live.misplacement(has_source ? t0 : t0 + 10s), 15ms);
  }
}

TEST(TwoTimes, CollectorsThatAreAllWrongLookLikeAnotherTimeOfDay) {
  constexpr Nanos lie = 3s;
  Live right(CaptureKind::stream, no_source);
  right.boot_later(lie);
  right.offset = -lie;
  right.machine_lie -= lie;
  Live wrong(CaptureKind::stream, no_source);
  wrong.collectors_lie = lie;
  for (Live* live : {&right, &wrong}) {
    live->run(5s);
    // Nor does a probe that is cut off learn that their clocks have been set.
    live->round_trip.reset();
    live->collectors_lie = 0ns;
    live->run(10s);
  }
  ASSERT_GT(wrong.tap.records().size(), 2500);
  EXPECT_TRUE(right.tap.reports == wrong.tap.reports);
  EXPECT_EQ(right.truth.back() - wrong.truth.back(), lie);
  EXPECT_LT(right.misplacement(), 15ms);
}

}  // namespace
}  // namespace sojourn::probe
