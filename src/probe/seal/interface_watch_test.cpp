// A sealer whose frames come by two interfaces, one for each direction.
#include <gmock/gmock.h>

#include "probe/seal/tap_test.h"

namespace sojourn::probe {
namespace {

constexpr Nanos start = TestTap::t0;

struct Fibres {
  explicit Fibres(size_t count = 2) {
    interfaces.resize(count);
    tap.both_ways = true;
  }

  /// A frame goes out each millisecond, and one comes in each `inbound_gap`, unless that is 0.
  void run(Nanos length, Nanos inbound_gap) {
    static const Bytes lldp{0x01, 0x80, 0xc2, 0, 0, 0x0e, 2, 0, 0, 0, 0, 9, 0x88, 0xcc, 0, 0};
    const auto last = static_cast<uint8_t>(interfaces.size() - 1);
    for (const Nanos end = now + length; now < end;) {
      std::vector<packet::Frame> frames;
      for (const Nanos block_end = now + 10ms; now < block_end; now += 1ms) {
        if (const packet::Frame outbound = tap.frame(now); sends) frames.push_back(outbound);
        const packet::Frame inbound = tap.frame(now + 300us);
        const bool arrives = inbound_gap > 0ns && now % inbound_gap == 0ns;
        arrived += arrives ? 1 : 0;
        if (arrives && !is_dark) frames.emplace_back(inbound).interface = last;
        if (has_lldp) frames.push_back({.stamp = now + 600us, .bytes = lldp, .wire_length = 16, .interface = last});
      }
      tap.sealer.consume({.frames = frames, .read_through = now - 25ms, .caught_up = true, .interfaces = interfaces},
                         {now - start, now});
      for (Sealed& sealed : tap.sealer.take()) tap.reports.push_back(std::move(sealed.report));
    }
  }

  TestTap tap{packet::CaptureKind::interface, declared_clock};
  std::vector<packet::InterfaceState> interfaces{{"out"}, {"in"}};
  Nanos now = start;
  bool has_lldp = false;
  bool sends = true;
  bool is_dark = false;  ///< The inbound fibre is, though it keeps its link.
  int arrived = 0;       ///< At the site, whether or not the tap saw them.
};

TEST(SeveralInterfaces, GiveTheReportsOfOneWithTheSameFrames) {
  std::array<std::vector<Bytes>, 2> reports;
  for (const size_t count : {1, 2}) {
    Fibres fibres(count);
    fibres.run(3s, 2ms);
    for (const batch::Report& report : fibres.tap.reports)
      reports.at(count - 1).push_back(pack({"a report", 1}, report));
  }
  EXPECT_GT(reports[0].size(), 10);
  EXPECT_EQ(reports[0], reports[1]);
}

TEST(SeveralInterfaces, ADarkOneBlindsTheTapThoughTheOtherIsBusy) {
  for (const bool has_lldp : {false, true}) {
    Fibres fibres;
    fibres.has_lldp = has_lldp;
    fibres.run(3s, 2ms);
    fibres.run(40s, 0ns);
    EXPECT_GT(start_of(fibres.tap.tiled_until()), fibres.now - 500ms) << "rows must not wait for it";
    EXPECT_FALSE(fibres.tap.sealer.interfaces().at(0).is_silent);
    EXPECT_TRUE(fibres.tap.sealer.interfaces().at(1).is_silent);
    fibres.run(2s, 2ms);
    EXPECT_TRUE(fibres.tap.vouches(start, start + 2990ms));
    for (Nanos time = 3s; time < 43s; time += 50ms) ASSERT_EQ(fibres.tap.health_at(start + time), "tap_silent");
    EXPECT_TRUE(fibres.tap.vouches(start + 43'010ms, start + 44s));
    EXPECT_FALSE(fibres.tap.sealer.interfaces().at(1).is_silent);
    EXPECT_THAT(fibres.tap.sealer.take_warnings(), testing::ElementsAre(testing::StartsWith("in is or was silent")));
  }
}

TEST(SeveralInterfaces, OneThatIsDarkFromTheStartLetsNothingBeVouchedForAWholeLossWait) {
  Fibres fibres;
  fibres.run(5s, 0ns);
  for (Nanos time = 1s; time < 4s; time += 50ms) ASSERT_EQ(fibres.tap.health_at(start + time), "tap_silent");
}

TEST(SeveralInterfaces, AFlickerExcusesNoLongerSilenceUnlessBothDirectionsStall) {
  for (const bool both_stall : {false, true}) {
    Fibres fibres;
    for (const Nanos silence : {150ms, 1000ms}) {
      fibres.run(3s, 2ms);
      fibres.sends = !both_stall;
      fibres.run(silence, 0ns);
      fibres.sends = true;
    }
    fibres.run(2s, 2ms);
    EXPECT_EQ(fibres.tap.vouches(start + 6200ms, start + 7100ms), both_stall);
    EXPECT_TRUE(fibres.tap.vouches(start + 7200ms, start + 8s));
  }
}

TEST(SeveralInterfaces, ABlinkOfOneBlindsTheTapUnlessChanceExplainsIt) {
  for (const Nanos dark : {10ms, 20ms, 50ms, 250ms}) {
    Fibres fibres;
    fibres.run(3s, 1ms);
    fibres.run(dark, 0ns);
    fibres.run(2s, 1ms);
    EXPECT_EQ(fibres.tap.health_at(start + 3s + dark / 2), "tap_silent");
    EXPECT_TRUE(fibres.tap.vouches(start, start + 2990ms) && fibres.tap.vouches(start + 3010ms + dark, start + 4s));
  }
}

TEST(SeveralInterfaces, OneLostPacketAmongRegularOnesIsNoBlink) {
  Fibres fibres;
  fibres.run(3s, 10ms);
  fibres.run(10ms, 0ns);
  fibres.run(2s, 10ms);
  EXPECT_TRUE(fibres.tap.vouches(start, start + 4s));
}

TEST(SeveralInterfaces, TwoTruthsABurstThatTakesAllThatAFibreCarriesReadsAsABlink) {
  Fibres blinking;
  Fibres losing;
  std::array<std::vector<Bytes>, 2> reports;
  for (Fibres* fibres : {&blinking, &losing}) {
    const bool blinks = fibres == &blinking;
    fibres->run(3s, 1ms);
    fibres->is_dark = blinks;
    fibres->run(20ms, blinks ? 1ms : 0ms);
    fibres->is_dark = false;
    fibres->run(2s, 1ms);
    for (const batch::Report& report : fibres->tap.reports)
      reports.at(blinks ? 0 : 1).push_back(pack({"a report", 1}, report));
  }
  EXPECT_EQ(blinking.arrived - losing.arrived, 20);
  EXPECT_EQ(reports[0], reports[1]);
  EXPECT_EQ(losing.tap.health_at(start + 3010ms), "tap_silent");
}

TEST(SeveralInterfaces, TwoTruthsAnOutageOfAllThatAFibreCarriesReadsAsADarkFibre) {
  Fibres dark;
  Fibres cut_off;
  for (Fibres* fibres : {&dark, &cut_off}) {
    fibres->run(3s, 1ms);
    fibres->is_dark = fibres == &dark;
    fibres->run(1s, fibres == &dark ? 1ms : 0ms);
    fibres->is_dark = false;
    fibres->run(2s, 1ms);
  }
  EXPECT_EQ(dark.arrived - cut_off.arrived, 1000);
  EXPECT_EQ(dark.tap.reports, cut_off.tap.reports);
  EXPECT_EQ(cut_off.tap.health_at(start + 3500ms), "tap_silent");
}

TEST(SeveralInterfaces, OneThatFlapsFromTheStartHasItsPausesListed) {
  Fibres fibres;
  for (int flap = 0; flap < 16; ++flap) {
    fibres.is_dark = flap % 2 == 1;
    fibres.run(fibres.is_dark ? 100ms : 900ms, 1ms);
  }
  Nanos paused{};
  for (const batch::Report& report : fibres.tap.reports) {
    if (!std::holds_alternative<batch::Batch>(report)) continue;
    const batch::Header& header = std::get<batch::Batch>(report).header;
    if (header.clock.start < start + 4500ms || header.clock.start >= start + 6500ms) continue;
    for (const batch::Pause& pause : header.additions.value.pauses) paused += 1us * (pause.end_us - pause.begin_us);
  }
  EXPECT_TRUE(fibres.tap.vouches(start + 4500ms, start + 6500ms));
  EXPECT_NEAR(paused / 1ms, 200, 4);
}

TEST(SeveralInterfaces, RegularBurstsOnOneAreHealthyBesideASteadyOne) {
  Fibres fibres;
  for (int burst = 0; burst < 12; ++burst) {
    fibres.run(400ms, 2ms);
    fibres.run(600ms, 0ns);
  }
  EXPECT_TRUE(fibres.tap.vouches(start + 3s, start + 10s));
}

TEST(SeveralInterfaces, HellosKeepAQuietOneHealthy) {
  Fibres fibres;
  fibres.run(20s, 1s);
  EXPECT_TRUE(fibres.tap.vouches(start, start + 18s));
}

TEST(SeveralInterfaces, ASteadyOneLearnsNoHabitFromGoingDark) {
  for (const std::vector<Nanos>& spells :
       {std::vector<Nanos>{270ms, 500ms, 900ms, 1700ms}, std::vector<Nanos>(8, 600ms), std::vector<Nanos>(8, 100ms)}) {
    Fibres fibres;
    fibres.run(5s, 2ms);
    for (const Nanos dark : spells) {
      fibres.run(dark, 0ns);
      const Nanos back = fibres.now;
      fibres.run(2500ms, 2ms);
      EXPECT_EQ(fibres.tap.health_at(back - dark / 2), "tap_silent") << (back - start) / 1ms;
      EXPECT_TRUE(fibres.tap.vouches(back + 10ms, back + 1s));
    }
  }
}

TEST(SeveralInterfaces, ASteadyOneThatTurnsBurstyIsHealthyAfterAMinute) {
  Fibres fibres;
  fibres.run(5s, 2ms);
  for (int burst = 0; burst < 68; ++burst) {
    fibres.run(600ms, 0ns);
    fibres.run(400ms, 2ms);
  }
  EXPECT_TRUE(fibres.tap.vouches(start + 68s, start + 72s));
}

TEST(SeveralInterfaces, AStrayFrameLetsADeadOneVouchForNoWholeLossWait) {
  Fibres fibres;
  fibres.run(5s, 0ns);
  fibres.run(10ms, 10ms);
  fibres.run(20s, 0ns);
  for (Nanos time = 6100ms; time < 24s; time += 50ms) ASSERT_EQ(fibres.tap.health_at(start + time), "tap_silent");
}

}  // namespace
}  // namespace sojourn::probe
