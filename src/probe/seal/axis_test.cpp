#include "probe/seal/axis.h"

#include <gtest/gtest.h>

namespace sojourn::probe {
namespace {

using batch::Concord;

/// A stream's probe whose steady clock reads the same as its stamps.
class AxisTest : public testing::Test {
 protected:
  /// Lets a slot pass, and gives what its batch says. Collectors that are heard are `collectors_ahead` of the stamps.
  batch::ClockEvidence pass_slot(const SourceReading& line, std::optional<Nanos> collectors_ahead) {
    now_ += slot_length;
    axis_.observe(HostTime{now_, now_});
    if (collectors_ahead) axis_.observe(RoundTrip{now_ - 2ms, now_ - 1ms + *collectors_ahead, now_});
    axis_.observe(SourceReading{line.as_of, line.offset, line.error, now_}, {});
    batch::ClockEvidence clock{.start = now_ - slot_length};
    axis_.describe(clock, {});
    return clock;
  }

  Concord concord_after(Nanos time, std::optional<Nanos> collectors_ahead) {
    Concord last = Concord::unknown;
    for (const Nanos end = now_ + time; now_ < end;) last = pass_slot({now_, 0ns, 3us}, collectors_ahead).concord;
    return last;
  }

  Nanos now_ = 1767225600s;
  Axis axis_{{.source = config::ClockSource::file}, packet::CaptureKind::stream};
};

TEST_F(AxisTest, ADifferenceFromTheCollectorsStandsUntilTheyEndIt) {
  EXPECT_EQ(concord_after(6s, 400ms), Concord::differs);
  EXPECT_EQ(concord_after(20s, std::nullopt), Concord::differs);
  // By then, drift alone could explain it.
  now_ += 2h;
  EXPECT_EQ(concord_after(1s, std::nullopt), Concord::differs);
  EXPECT_EQ(concord_after(1s, 0ms), Concord::agrees);
}

TEST_F(AxisTest, ASourceThatIsMendedDuringACutAgreesAgain) {
  EXPECT_EQ(concord_after(6s, 400ms), Concord::differs);
  for (const Nanos end = now_ + 70s; now_ < end;) pass_slot({now_, 400ms, 3us}, std::nullopt);
  EXPECT_EQ(pass_slot({now_, 400ms, 3us}, std::nullopt).concord, Concord::agrees);
}

TEST_F(AxisTest, ADisputeOfTheLastRunStandsUntilTheCollectorsEndIt) {
  axis_ = Axis({.source = config::ClockSource::file}, packet::CaptureKind::stream, true);
  EXPECT_EQ(concord_after(20s, std::nullopt), Concord::differs);
  EXPECT_EQ(concord_after(2s, 0ms), Concord::differs);
  EXPECT_EQ(concord_after(5s, 0ms), Concord::agrees);
  EXPECT_FALSE(axis_.is_disputed());
}

// A perfect clock gives the same lines, so its bound cannot be the lines' own.
TEST_F(AxisTest, LooseLinesThatSayNoOffsetMayBeOfAClockThatDrifts) {
  const Nanos start = now_;
  const auto truth = [&](Nanos time) { return drift_over(time - start, 18) - 90us; };
  SourceReading line;
  for (int slot = 0; slot < 11 * slots_per_second; ++slot) {
    if (slot % slots_per_second == 0) line = {now_, 0us, 90us};
    ASSERT_LE(std::chrono::abs(truth(line.as_of)), line.error + 1ns);
    const batch::ClockEvidence clock = pass_slot(line, 0ms);
    EXPECT_LE(std::chrono::abs(clock.anchor->offset_at_end - truth(now_)), clock.anchor->error) << slot;
  }
  EXPECT_GT(truth(now_), 100us);
}

TEST_F(AxisTest, TheCrystalMayHaveWanderedSinceTheSourcesLastUpdate) {
  axis_.observe(SourceReading{.as_of = now_, .error = 30us, .unchecked_for = 30s}, {});
  batch::ClockEvidence clock{.start = now_};
  axis_.describe(clock, {});
  EXPECT_GE(clock.anchor->error, 180us);
}

TEST_F(AxisTest, ASourceTooLooseToTellConfirmsNothing) {
  EXPECT_EQ(pass_slot({now_, 0ms, 500ms}, 400ms).concord, Concord::unknown);
}

TEST_F(AxisTest, AStepBetweenTwoLinesIsNotTakenForARate) {
  SourceReading line{now_, 400us, 3us};
  while (now_ < line.as_of + 8s) pass_slot(line, 0ms);
  line = {now_, 0us, 3us};
  while (now_ < line.as_of + 8s) pass_slot(line, 0ms);
  const batch::ClockEvidence clock = pass_slot(line, 0ms);
  ASSERT_TRUE(clock.anchor);
  EXPECT_LE(std::chrono::abs(clock.anchor->offset_at_end), clock.anchor->error);
}

TEST_F(AxisTest, AnAgreementOutlastsACutToo) {
  EXPECT_EQ(concord_after(6s, 0ms), Concord::agrees);
  EXPECT_EQ(concord_after(20s, std::nullopt), Concord::agrees);
}

TEST_F(AxisTest, TheCollectorsPassingMistakeIsNoDifference) {
  EXPECT_EQ(concord_after(10s, 0ms), Concord::agrees);
  EXPECT_EQ(concord_after(7s, 400ms), Concord::unknown);
  EXPECT_EQ(concord_after(20s, std::nullopt), Concord::unknown);
}

TEST_F(AxisTest, AClockFilesLineIsCarriedForwardFromItsOwnTime) {
  const Nanos start = now_;
  const auto truth = [&](Nanos time) { return -drift_over(time - start, 40); };
  SourceReading line;
  for (int slot = 0; slot < 30 * slots_per_second; ++slot) {
    // The writer stops after 20 s.
    if (slot % 5 == 0 && now_ < start + 20s) line = {now_, truth(now_), 3us};
    const batch::ClockEvidence clock = pass_slot(line, 0ms);
    ASSERT_TRUE(clock.anchor) << axis_.problem();
    EXPECT_LE(std::chrono::abs(clock.anchor->offset_at_end - truth(now_)), clock.anchor->error) << slot;
    // The first lines show no rate yet.
    EXPECT_TRUE(slot < 16 || now_ > line.as_of + 3s || clock.anchor->error < 100us) << slot;
  }
}

}  // namespace
}  // namespace sojourn::probe
