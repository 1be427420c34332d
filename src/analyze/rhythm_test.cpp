#include "analyze/rhythm.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace sojourn::analyze {
namespace {

/// Two hand-offs, 30 ms apart. The far one's clock is ahead by `offset`.
struct Captures {
  Nanos offset{};
  Nanos period{};  ///< 0 for packets at random.
  bool related = true;
  int packets = 2000;

  [[nodiscard]] std::optional<Nanos> shift(uint64_t seed) const {
    std::mt19937_64 random(seed);
    const auto within = [&](Nanos most) { return Nanos(random() % most.count()); };
    std::vector<Landmark> near;
    std::vector<Landmark> far;
    for (int packet = 0; packet < packets; ++packet) {
      const Nanos sent = 1000s + (period > 0ns ? packet / 2 * period : within(10s));
      const Nanos arrived = related ? sent + 30ms + within(2ms) : 1000s + within(10s);
      const bool is_forth = packet % 2 == 0;
      (is_forth ? near : far).push_back({.stamp = sent + (is_forth ? 0ns : offset), .stage = 1});
      (is_forth ? far : near).push_back({.stamp = arrived + (is_forth ? offset : 0ns), .stage = 2});
    }
    for (auto* marks : {&near, &far}) std::ranges::sort(*marks, {}, &Landmark::stamp);
    return shift_by_rhythm(far, near, 0ns);
  }
};

TEST(Rhythm, FindsAnOffsetThatTheDelaysRuleOut) {
  for (const Nanos offset : {-900ms, -100ms, 700ms})
    EXPECT_LE(abs(Captures{offset}.shift(1).value_or(1h) + offset), 3ms) << offset.count();
}

TEST(Rhythm, PlacesAThinCaptureButNotByChance) {
  EXPECT_LE(abs(Captures{.offset = 700ms, .packets = 80}.shift(1).value_or(1h) + 700ms), 3ms);
  for (uint64_t seed = 0; seed < 100; ++seed)
    EXPECT_FALSE((Captures{.related = false, .packets = 36 + static_cast<int>(seed)}.shift(seed))) << seed;
}

TEST(Rhythm, LeavesStampsThatCouldBeRight) { EXPECT_EQ(Captures{20ms}.shift(1), 0ns); }

TEST(Rhythm, SaysNothingOfPeriodicOrUnrelatedTraffic) {
  for (uint64_t seed = 0; seed < 5; ++seed) {
    for (const Nanos period : {7ms, 20ms, 500ms}) EXPECT_FALSE((Captures{700ms, period}.shift(seed)));
    EXPECT_FALSE((Captures{.offset = 700ms, .related = false}.shift(seed)));
  }
}

}  // namespace
}  // namespace sojourn::analyze
