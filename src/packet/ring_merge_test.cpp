#include "packet/ring_merge.h"

#include <gmock/gmock.h>

#include <deque>
#include <random>

namespace sojourn::packet {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Nanos settling = 25ms;

/// Like the kernel's, it hands a frame over some time after it came, and only so many at once.
struct FakeRing final : TapRing {
  FakeRing(uint8_t place, const Nanos& now) : place(place), now(now) {}

  Taken take(InterfaceState& /*interface*/) override {
    EXPECT_THAT(lent, IsEmpty());
    const auto is_ready = [this] { return !coming.empty() && coming.front() + handover <= now; };
    for (; is_ready() && lent.size() < most_at_once; coming.pop_front())
      lent.push_back({.stamp = coming.front(), .interface = place});
    Taken taken{{.frames = lent,
                 .impairments = impairments,
                 .caught_up = !is_ready(),
                 .uncounted = uncounted,
                 .stamp_error = stamp_error}};
    if (coming.empty() || coming.front() > now) taken.empty_at = now;
    if (taken.empty_at || !lent.empty())
      taken.block.read_through = (taken.empty_at ? now : lent.back().stamp) - settling;
    return taken;
  }
  void release() override { std::vector<Frame>().swap(lent); }
  [[nodiscard]] int descriptor() const override { return -1; }
  [[nodiscard]] uint8_t interface() const override { return place; }

  uint8_t place;
  const Nanos& now;
  std::deque<Nanos> coming;
  Nanos handover{};
  size_t most_at_once = 100;
  std::vector<Impairment> impairments;
  std::optional<Uncounted> uncounted;
  Nanos stamp_error{};
  std::vector<Frame> lent;
};

struct Tap {
  explicit Tap(size_t count) {
    std::vector<std::unique_ptr<TapRing>> owned;
    while (rings.size() < count) {
      auto ring = std::make_unique<FakeRing>(rings.size() % 2, now);
      rings.push_back(ring.get());
      owned.push_back(std::move(ring));
    }
    source = merge_rings(std::array<std::string, 2>{"a", "b"}, std::move(owned), [this] { return steady; });
  }

  std::vector<Nanos> read_after(Nanos time) {
    now += time;
    steady += time;
    block = or_throw(source->read(0ns));
    std::vector<Nanos> stamps;
    std::ranges::transform(block.frames, std::back_inserter(stamps), &Frame::stamp);
    return stamps;
  }

  Nanos now{};
  Nanos steady{};
  std::vector<FakeRing*> rings;
  std::unique_ptr<CaptureSource> source;
  CaptureBlock block;
};

TEST(RingMerge, AnyRingsGiveTheFramesOfOneAndNoneBehindReadThrough) {
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    std::mt19937_64 random(seed);
    Tap tap(1 + seed % 4);
    for (FakeRing* ring : tap.rings) {
      ring->handover = random() % 17 * 1ms;
      ring->most_at_once = 1 + random() % 50;
    }
    std::vector<Nanos> sent;
    for (Nanos stamp = 1ms; stamp < 1s; stamp += random() % 50 == 0 ? 40ms : Nanos(random() % 3 * 200us))
      tap.rings[random() % (1 + random() % tap.rings.size())]->coming.push_back(sent.emplace_back(stamp));

    std::vector<Nanos> merged;
    for (Nanos through = Nanos::min(); through < 1s; through = tap.block.read_through.value_or(through)) {
      // Now and then the reader stalls.
      const Nanos pause = random() % 100 == 0 ? 200ms : tap.block.frames.empty() ? 2ms : 0ms;
      for (const Nanos stamp : tap.read_after(pause)) ASSERT_GE(merged.emplace_back(stamp), through) << seed;
    }
    ASSERT_EQ(merged, sent) << seed;
    EXPECT_EQ(tap.block.interfaces[0].frames + tap.block.interfaces[1].frames, sent.size());
  }
}

TEST(RingMerge, AnIdleRingHoldsTheOthersBackOnlyForAMoment) {
  Tap tap(2);
  tap.rings[0]->coming = {1ms, 10ms};
  EXPECT_THAT(tap.read_after(10ms), ElementsAre(1ms));
  EXPECT_FALSE(tap.block.caught_up);
  EXPECT_THAT(tap.read_after(2ms), ElementsAre(10ms));
  EXPECT_TRUE(tap.block.caught_up);
}

TEST(RingMerge, FramesDoNotWaitForAClockThatHasSteppedBack) {
  Tap tap(2);
  tap.rings[0]->coming = {1h};
  EXPECT_THAT(tap.read_after(1h), IsEmpty());
  tap.now = 0s;
  EXPECT_THAT(tap.read_after(60ms), ElementsAre(1h));
}

TEST(RingMerge, TheTapHasEveryRingsDoubts) {
  Tap tap(3);
  tap.rings[0]->uncounted = {-1s, Nanos::max()};
  tap.rings[1]->uncounted = {-2s, Nanos::max()};
  tap.rings[1]->stamp_error = 3us;
  tap.rings[1]->impairments = {{1ms, 2ms, Reason::link_down}};
  tap.read_after(10ms);
  EXPECT_EQ(tap.block.uncounted.value().since, -2s);
  EXPECT_EQ(tap.block.stamp_error, 3us);
  EXPECT_THAT(tap.block.impairments, testing::SizeIs(1));
}

}  // namespace
}  // namespace sojourn::packet
