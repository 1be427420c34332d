// When a live capture's batches are sealed, and what they vouch for.
#include "probe/seal/live_test.h"

namespace sojourn::probe {
namespace {

TEST(Stream, ABusyOneIsSealedWithinTensOfMilliseconds) {
  for (const char* clock : {declared_clock, no_source}) {
    Live live(CaptureKind::stream, clock);
    live.run(5030ms);
    EXPECT_EQ(live.sealed_until(), t0 + 5s);
    EXPECT_EQ(live.misplacement(), 0ns);
  }
}

TEST(Stream, AClockThatIsHoursOffAndDriftsIsPlacedOnTrueTime) {
  for (const Nanos offset : {Nanos(-3h), Nanos(-1700ms), Nanos(40ms), Nanos(9h)}) {
    for (const Nanos write_period : {10ms, 200ms, 1000ms}) {
      Live live(CaptureKind::stream, no_source);
      live.offset = offset;
      live.drift = offset < 0ns ? 100e-6 : -100e-6;
      live.write_period = write_period;
      live.run(60s);
      EXPECT_LT(live.misplacement(), 10ms);
      EXPECT_EQ(live.missing(t0, t0 + 58s), 0);
      EXPECT_TRUE(live.tap.vouches(t0 + 20ms, t0 + 58s));
      for (const batch::Header* header : live.tap.headers()) EXPECT_EQ(header->clock.epoch, 7);
    }
  }
}

TEST(Stream, AStartLagMovesNothing) {
  Live live(CaptureKind::stream, no_source);
  live.offset = 5s;
  live.probe_paused = true;
  live.run(20s);
  live.probe_paused = false;
  live.run(5s);
  EXPECT_LT(live.misplacement(), 10ms);
  EXPECT_EQ(live.missing(t0, t0 + 24s), 0);
}

TEST(Stream, APausedWriterOrProbeOnlyDelays) {
  for (const char* clock : {declared_clock, no_source}) {
    for (const auto& [paused, length] : {std::pair(&Live::writer_paused, 4s), std::pair(&Live::probe_paused, 30s)}) {
      Live live(CaptureKind::stream, clock);
      live.run(5s);
      live.*paused = true;
      live.run(length);
      live.*paused = false;
      live.run(12s);
      EXPECT_EQ(live.misplacement(), 0ns);
      EXPECT_EQ(live.missing(t0, live.now - 1s), 0);
      EXPECT_TRUE(live.tap.vouches(t0, live.now - 1s));
    }
  }
}

TEST(Stream, AWriterPausedForLongIsNotVouchedFor) {
  Live live(CaptureKind::stream, declared_clock);
  live.run(5s);
  live.writer_paused = true;
  live.run(8s);
  EXPECT_GE(live.sealed_until(), live.now - 6250ms);
  live.writer_paused = false;
  live.run(5s);
  for (const Nanos time : {5000ms, 6000ms, 6990ms}) EXPECT_EQ(live.tap.health_at(t0 + time), "tap_silent");
  EXPECT_TRUE(live.tap.vouches(t0 + 7010ms, t0 + 17s));
  EXPECT_EQ(live.missing(t0 + 7s, t0 + 17s), 0);
}

TEST(Stream, NorIsOneThatPausesJustAfterItsStart) {
  for (const char* clock : {declared_clock, no_source}) {
    for (const Nanos ran : {100ms, 200ms, 400ms, 1500ms}) {
      Live live(CaptureKind::stream, clock);
      live.run(ran);
      live.writer_paused = true;
      live.run(25s);
      for (const Nanos time : {2s, 10s, 18s}) EXPECT_EQ(live.tap.health_at(t0 + time), "tap_silent") << ran / 1ms;
    }
  }
}

// Rows of a dead mirror must be final within 10 s, so no rule can keep what a writer holds back for longer.
TEST(Stream, AStalledWriterAndADeadMirrorGiveTheSameInputAndReports) {
  std::array lives{Live(CaptureKind::stream, declared_clock), Live(CaptureKind::stream, declared_clock)};
  for (Live& live : lives) live.run(5s);
  lives[0].writer_paused = true;
  lives[1].frame_gap = 0ns;
  for (Live& live : lives) live.run(10s);
  EXPECT_EQ(lives[0].truth, lives[1].truth);
  EXPECT_TRUE(lives[0].tap.reports == lives[1].tap.reports);
  EXPECT_EQ(lives[0].tap.health_at(t0 + 8s), "tap_silent");
}

TEST(Stream, SoDoALateWriterAndAnIdleStandby) {
  std::array lives{Live(CaptureKind::stream, declared_clock, earliest_slot, true),
                   Live(CaptureKind::stream, declared_clock, earliest_slot, true)};
  lives[0].writer_paused = true;
  lives[1].frame_gap = 0ns;
  for (Live& live : lives) live.run(10s);
  EXPECT_EQ(lives[0].truth, lives[1].truth);
  EXPECT_TRUE(lives[0].tap.sealer.frameless_gap().value() == lives[1].tap.sealer.frameless_gap().value());
  for (Live& live : lives) {
    live.writer_paused = false;
    live.run(1s);
  }
  EXPECT_GT(lives[0].truth.size(), lives[1].truth.size());
}

TEST(Stream, SoDoALoneTapsLateWriterAndItsDeadMirrorAtTheStartOrAfterAStall) {
  for (const bool has_stalled : {false, true}) {
    std::array lives{Live(CaptureKind::stream, declared_clock), Live(CaptureKind::stream, declared_clock)};
    for (Live& live : lives) {
      if (!has_stalled) break;
      for (const bool paused : {false, true, false}) {
        live.writer_paused = paused;
        live.run(15s);
      }
    }
    const Nanos parted = lives[0].now;
    lives[0].writer_paused = true;
    lives[1].frame_gap = 0ns;
    for (Live& live : lives) live.run(20s);
    EXPECT_EQ(lives[0].truth, lives[1].truth);
    EXPECT_TRUE(lives[0].tap.reports == lives[1].tap.reports);
    // Rows that were final after 10 s would have none of these.
    lives[0].writer_paused = false;
    lives[0].run(5s);
    EXPECT_EQ(lives[0].truth.size() - lives[1].truth.size(), 25s / lives[0].frame_gap);
    EXPECT_EQ(lives[0].missing(parted, parted + 20s), 0) << has_stalled;
  }
}

TEST(Stream, SoDoAnIdleTapsStallAndALostPacket) {
  std::array lives{Live(CaptureKind::stream, declared_clock), Live(CaptureKind::stream, declared_clock)};
  for (Live& live : lives) {
    live.frame_gap = 10s;
    live.run(59s);
  }
  lives[0].writer_paused = true;
  lives[1].frame_gap = 0ns;
  // Until the row of the packet at 60 s is due.
  for (Live& live : lives) live.run(12s);
  EXPECT_EQ(lives[0].truth, lives[1].truth);
  EXPECT_TRUE(lives[0].tap.reports == lives[1].tap.reports);
}

TEST(Stream, AWriterThatHasBeenTooLateOnceIsWaitedForLonger) {
  for (const char* clock : {declared_clock, no_source}) {
    for (const bool partner : {false, true}) {
      Live live(CaptureKind::stream, clock, earliest_slot, partner);
      for (const Nanos stall : {10s, 18s, 30s}) {
        live.run(5s);
        live.writer_paused = true;
        live.run(stall);
        live.writer_paused = false;
      }
      live.run(5s);
      EXPECT_EQ(live.missing(t0 + 9s, live.now - 1s), 0);
      EXPECT_TRUE(live.tap.vouches(t0 + 9010ms, live.now - 1s));
      EXPECT_EQ(live.misplacement(), 0ns);
    }
  }
}

TEST(Stream, AnIdleTapWaitsOutItsWritersFirstStall) {
  for (const char* clock : {declared_clock, no_source}) {
    for (const auto& [gap, partner] : {std::pair(3500ms, false), {10'000ms, false}, {3500ms, true}, {10'000ms, true}}) {
      Live live(CaptureKind::stream, clock, earliest_slot, partner);
      live.frame_gap = gap;
      live.run(69s);
      live.writer_paused = true;
      live.run(6500ms);
      live.writer_paused = false;
      live.run(5s);
      for (int turn = 0; turn < 200; ++turn) {
        live.run(100ms);
        ASSERT_GE(live.sealed_until(), live.now - 6300ms) << turn;
      }
      EXPECT_EQ(live.missing(t0, t0 + 85s), 0);
    }
  }
}

TEST(Stream, SoIsThatOfAnIdleTap) {
  for (const char* clock : {declared_clock, no_source}) {
    Live live(CaptureKind::stream, clock, earliest_slot, true);
    live.frame_gap = 10s;
    live.run(59s);
    for (int stall = 0; stall < 4; ++stall) {
      live.writer_paused = true;
      live.run(5s);
      live.writer_paused = false;
      live.run(15s);
    }
    EXPECT_EQ(live.missing(t0, t0 + 125s), 0);
  }
}

TEST(Stream, SoIsThatOfAnIdleTapWithNoPartner) {
  Live live(CaptureKind::stream, declared_clock);
  live.frame_gap = 10s;
  live.run(59s);
  for (int stall = 0; stall < 4; ++stall) {
    live.writer_paused = true;
    live.run(9s);
    live.writer_paused = false;
    live.run(11s);
  }
  EXPECT_EQ(live.missing(t0, t0 + 61s), 1);
  EXPECT_EQ(live.missing(t0 + 61s, t0 + 115s), 0);
}

TEST(Stream, IsAStandbyOnlyWhileTheNetworkFileGivesItAPartner) {
  for (const bool partner : {false, true}) {
    std::array lives{Live(CaptureKind::stream, declared_clock, earliest_slot, partner),
                     Live(CaptureKind::stream, declared_clock, earliest_slot, !partner)};
    for (Live& live : lives) {
      live.tap.sealer.reconfigure(TestTap::sampler_for(declared_clock, "", partner), SIZE_MAX, slot_at(t0));
      const Nanos frame_gap = std::exchange(live.frame_gap, 0ns);
      live.run(10s);
      EXPECT_EQ(live.tap.sealer.frameless_gap().has_value(), partner);
      live.frame_gap = frame_gap;
      live.run(5s);
      live.frame_gap = 0ns;
      live.run(40s);
      EXPECT_EQ(live.sealed_until() > live.now - 2s, partner);
    }
    EXPECT_EQ(lives[0].sealed_until(), lives[1].sealed_until());
  }
}

TEST(Stream, AStandbyWhosePartnerIsRemovedWaitsForItsWriterAgain) {
  Live live(CaptureKind::stream, declared_clock, earliest_slot, true);
  live.run(5s);
  const Nanos frame_gap = std::exchange(live.frame_gap, 0ns);
  live.run(40s);
  live.tap.sealer.reconfigure(TestTap::sampler_for(declared_clock, ""), SIZE_MAX, slot_at(live.now));
  live.frame_gap = frame_gap;
  live.writer_paused = true;
  live.run(5s);
  live.writer_paused = false;
  live.run(5s);
  EXPECT_EQ(live.missing(t0, live.now - 1s), 0);
  EXPECT_EQ(live.tap.health_at(t0 + 44500ms), "tap_silent");
  EXPECT_TRUE(live.tap.vouches(t0 + 45010ms, live.now - 1s));
}

TEST(Stream, AProbeThatIsPausedAsItReadsItsFirstBacklogPlacesItRightly) {
  for (const auto& [pauses, pause] : {std::pair(1, 700ms), {3, 400ms}}) {
    Live live(CaptureKind::stream, no_source);
    live.frame_gap = 1ms;
    const auto run = [&](bool paused, Nanos length) {
      live.probe_paused = paused;
      live.run(length);
    };
    run(true, 2960ms);
    run(false, 50ms);
    for (int turn = 0; turn < pauses; ++turn) {
      run(true, pause);
      run(false, 10ms);
    }
    run(false, 10s);
    EXPECT_LT(live.misplacement(), 25ms) << pauses;
    EXPECT_TRUE(live.tap.vouches(t0 + 100ms, live.now - 1s)) << pauses;
  }
}

TEST(Stream, ATapThatFallsQuietIsSealedInTimeAndEarnsNoPatience) {
  Live live(CaptureKind::stream, declared_clock, earliest_slot, true);
  for (int spell = 0; spell < 2; ++spell) {
    live.frame_gap = 5ms;
    live.run(15s);
    live.frame_gap = 0ns;
    for (int turn = 0; turn < 400; ++turn) {
      live.run(100ms);
      ASSERT_GE(live.sealed_until(), live.now - (turn < 320 ? 6300ms : 1400ms)) << turn;
    }
  }
}

TEST(Stream, NorIsOneOnASparseTap) {
  for (const Nanos gap : {200ms, 1000ms, 2000ms}) {
    Live live(CaptureKind::stream, declared_clock);
    live.frame_gap = gap;
    live.run(10s);
    live.writer_paused = true;
    live.run(20s);
    live.writer_paused = false;
    live.run(10s);
    for (const Nanos time : {10s, 15s, 23s}) EXPECT_EQ(live.tap.health_at(t0 + time), "tap_silent");
    EXPECT_TRUE(live.tap.vouches(t0 + 24010ms, t0 + 37s));
    EXPECT_EQ(live.missing(t0 + 24s, t0 + 37s), 0);
  }
}

TEST(Stream, AHoleThatEndsWithAStallIsTakenForDrops) {
  Live live(CaptureKind::stream, declared_clock);
  live.frame_gap = 200ms;
  live.run(5s);
  live.probe_paused = true;
  live.run(12s);
  live.drop_queued_from(t0 + 14s);
  live.probe_paused = false;
  live.run(3s);
  EXPECT_TRUE(live.tap.vouches(t0, t0 + 13s) && live.tap.vouches(t0 + 17s, t0 + 19s));
  EXPECT_EQ(live.tap.health_at(t0 + 14s), "capture_drops");
}

TEST(Stream, WaitsForAWritersCountOfDropsUntilItIsOverdue) {
  Live live(CaptureKind::stream, declared_clock);
  live.run(5s);
  live.uncounted = {t0 + 5s, t0 + 11s};
  live.run(5s);
  EXPECT_EQ(live.sealed_until(), t0 + 6s);
  live.run(1100ms);
  EXPECT_EQ(live.sealed_until(), t0 + 11s);
}

TEST(Interface, WaitsForANicsLateCountOfDrops) {
  for (const char* clock : {declared_clock, no_source}) {
    Live live(CaptureKind::interface, clock);
    while (live.now < t0 + 5100ms) {
      live.uncounted = {live.now - 2s, Nanos::max()};
      live.run(10ms);
    }
    EXPECT_EQ(live.sealed_until(), t0 + 4s);
    EXPECT_TRUE(live.tap.vouches(t0 + 250ms, t0 + 3900ms));
    EXPECT_EQ(live.missing(t0, t0 + 3900ms), 0);
  }
}

TEST(Stream, APoorFirstEstimateOfTheAxisIsMendedWithoutLoss) {
  for (const Nanos offset : {Nanos(2s), Nanos(-2s)}) {
    Live live(CaptureKind::stream, no_source);
    live.offset = offset;
    live.round_trip = 790ms;
    live.run(2s);
    live.round_trip = 2ms;
    live.run(10s);
    EXPECT_EQ(live.missing(t0, t0 + 11s), 0);
    EXPECT_TRUE(live.tap.vouches(t0, t0 + 11s));
    EXPECT_LT(live.misplacement(t0 + 8s), 10ms);
    EXPECT_LT(live.misplacement(), 400ms);
  }
}

TEST(Stream, ALoneTapWaitsAMinuteForItsWriter) {
  Live live(CaptureKind::stream, no_source);
  live.frame_gap = 0ns;
  live.run(55s);
  EXPECT_FALSE(live.tap.sealer.frameless_gap());
  live.run(10s);
  EXPECT_EQ(live.tap.sealer.frameless_gap().value().slots, SlotRange(earliest_slot, slot_at(live.now - 1100ms)));
}

TEST(Stream, TheTimeBeforeTheFirstFrameIsUnknown) {
  for (const Nanos offset : {0s, -7s}) {
    Live live(CaptureKind::stream, no_source, earliest_slot, true);
    live.offset = offset;
    live.frame_gap = 0ns;
    live.run(10s);
    EXPECT_TRUE(live.tap.reports.empty());
    EXPECT_EQ(live.tap.sealer.frameless_gap().value().slots, SlotRange(slot_at(t0 - 10s), slot_at(live.now - 1100ms)));
    live.frame_gap = 5ms;
    live.run(5s);
    EXPECT_FALSE(live.tap.sealer.frameless_gap());
    for (Nanos time = 0s; time < 10s; time += 100ms) ASSERT_EQ(live.tap.health_at(t0 + time), "not_capturing");
    EXPECT_TRUE(live.tap.vouches(t0 + 10020ms, t0 + 14s));
    EXPECT_EQ(live.missing(t0, t0 + 14s), 0);
  }
}

TEST(Stream, AnIdleStandbyVouchesAndThenTakesOver) {
  Live live(CaptureKind::stream, no_source, earliest_slot, true);
  live.offset = -7s;
  live.run(10ms);
  live.frame_gap = 0ns;
  live.run(10s);
  EXPECT_GE(live.sealed_until(), live.now - 6300ms);
  live.frame_gap = 5ms;
  live.run(5s);
  EXPECT_TRUE(live.tap.vouches(t0 + 100ms, t0 + 14s));
  EXPECT_EQ(live.missing(t0, t0 + 14s), 0);
  EXPECT_LT(live.misplacement(), 15ms);
}

TEST(Stream, ASparseOneIsWhole) {
  for (const Nanos gap : {700ms, 9000ms}) {
    Live live(CaptureKind::stream, no_source);
    live.offset = 1h;
    live.drift = 100e-6;
    live.frame_gap = gap;
    live.write_period = 1s;
    live.run(100s);
    EXPECT_EQ(live.missing(t0, t0 + 95s), 0);
    EXPECT_TRUE(live.tap.vouches(t0 + 2s, t0 + 95s));
  }
}

TEST(Stream, OldDeclaredStampsMayBeReplayedAtAnySpeed) {
  TestTap tap(CaptureKind::stream, declared_clock);
  for (int block = 0; block < 100; ++block) {
    tap.consume(every(10ms, t0 + block * 1s, t0 + (block + 1) * 1s), {.ended = block == 99}, {block * 1ms, t0 + 9000h});
  }
  EXPECT_EQ(tap.tiled_until(), latest_slot);
  EXPECT_EQ(tap.records().size(), 10'000);
  EXPECT_TRUE(tap.vouches(t0, t0 + 99s));
}

TEST(Stream, AReplayMayPauseForLong) {
  for (const Nanos age : {Nanos(9000h), Nanos(100s)}) {
    TestTap tap(CaptureKind::stream, declared_clock);
    Nanos now{};
    for (int block = 0; block < 40; ++block) {
      tap.consume(every(10ms, t0 + block * 1s, t0 + (block + 1) * 1s), {.ended = block == 39}, {now, t0 + age + now});
      for (; block == 20 && now < 20s; now += 50ms) tap.consume({}, {.caught_up = true}, {now, t0 + age + now});
    }
    EXPECT_EQ(tap.records().size(), 4000);
    EXPECT_EQ(tap.sealer.frames_too_late(), 0);
    EXPECT_TRUE(tap.vouches(t0, t0 + 39s));
  }
}

TEST(Stream, AFrameTooLateForItsBatchSpoilsTheNextAndLengthensTheWait) {
  Live live(CaptureKind::stream, declared_clock);
  live.run(5100ms);
  live.tap.consume({t0 + 4900ms}, {}, {105100ms, live.now});
  live.run(1150ms);
  EXPECT_EQ(live.tap.health_at(t0 + 5s), "capture_drops");
  EXPECT_EQ(live.sealed_until(), t0 + 5750ms);
}

TEST(Stream, StrayStampsAreNotTimed) {
  for (const Nanos off_by : {-1000ms, 300ms}) {
    Live live(CaptureKind::stream, declared_clock);
    live.run(1s);
    for (int second = 0; second < 8; ++second) {
      live.run(990ms);
      live.offset = off_by;
      live.run(10ms);
      live.offset = 0ns;
    }
    live.run(5s);
    size_t strays = 0;
    for (const auto& record : live.tap.records()) {
      if (record.axis_time == live.truth[record.id]) continue;
      ++strays;
      EXPECT_FALSE(record.header->clock.timed);
    }
    EXPECT_GE(strays, 10);
  }
}

TEST(Stream, OneWildDeclaredStampClosesNothing) {
  Live live(CaptureKind::stream, declared_clock);
  live.run(5s);
  live.tap.consume({t0 + 9000h}, {}, {105s, live.now});
  live.run(5030ms);
  EXPECT_EQ(live.sealed_until(), t0 + 10s);
  EXPECT_TRUE(live.tap.vouches(t0 + 6s, t0 + 10s));
}

TEST(Returns, AMirrorThatFlapsVouchesForNoneOfItsSilences) {
  Live live(CaptureKind::interface, declared_clock);
  std::vector<Nanos> silences;
  for (const auto& [on, off] : {std::pair(5000ms, 5000ms), {100ms, 3500ms}, {100ms, 5000ms}, {30ms, 15000ms}}) {
    live.frame_gap = 2ms;
    live.run(on);
    live.frame_gap = 0ns;
    std::ranges::copy(every(100ms, live.now + 20ms, live.now + off - 20ms), std::back_inserter(silences));
    live.run(off);
  }
  live.frame_gap = 2ms;
  live.run(3s);
  for (const Nanos time : silences) ASSERT_EQ(live.tap.health_at(time), "tap_silent") << (time - t0) / 1ms;
  EXPECT_TRUE(live.tap.vouches(live.now - 2900ms, live.now - 1s));
}

TEST(Returns, ABusyTapThatIsLeftWithSlowTrafficSoonVouchesAgain) {
  Live live(CaptureKind::interface, declared_clock);
  live.run(5s);
  live.frame_gap = 1s;
  live.run(20s);
  EXPECT_TRUE(live.tap.vouches(t0 + 9s, t0 + 20s));
}

}  // namespace
}  // namespace sojourn::probe
