#include "batch/headcount.h"

#include <gmock/gmock.h>

#include <random>

#include "batch/shedding.h"
#include "batch/slicer.h"
#include "batch/wire.h"

namespace sojourn::batch {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

TEST(Headcount, OrdinalsComeBackThoughTheyWrapRoundOrFall) {
  const std::vector<uint16_t> ordinals{65'500, 65'535, 7, 6, 6, 40'000};
  EXPECT_EQ(ordinals_in({.headcount = encode_headcount({.ordinals = encode_ordinals(ordinals)})}), ordinals);
}

TEST(Headcount, BytesThatAreCutShortGiveNoOrdinals) {
  const Bytes ordinals = encode_ordinals(std::vector<uint16_t>{5, 50, 500});
  for (size_t size = 0; size < ordinals.size(); ++size) {
    const Bytes cut(ordinals.begin(), ordinals.begin() + static_cast<ptrdiff_t>(size));
    EXPECT_THAT(ordinals_in({.headcount = encode_headcount({.ordinals = cut})}), IsEmpty());
  }
  const Bytes whole = encode_headcount({.steady = {{1, 2}}, .servers = {1}, .ordinals = ordinals});
  for (size_t size = 0; size < whole.size(); ++size)
    EXPECT_EQ(headcount_in({.headcount = Bytes(whole.begin(), whole.begin() + static_cast<ptrdiff_t>(size))}),
              Headcount());
}

TEST(Headcount, SteadyCoresBeyondTheBusiestAreSummedUnderZero) {
  std::vector<SteadyCore> cores{{0, 100}, {10, 5}};
  for (uint32_t core = 1; core <= 10; ++core) cores.push_back({core, core});
  const std::vector<SteadyCore> sums = sum_steady_cores(cores);
  ASSERT_THAT(sums, SizeIs(9));
  EXPECT_EQ(sums.front(), (SteadyCore{10, 15}));
  EXPECT_EQ(sums.back(), (SteadyCore{0, 103}));
}

/// 1,000 samples at 1 in 16, beside a server and a steady core.
class HeadcountOfABatch : public testing::Test {
 protected:
  static constexpr packet::Place server = 2 * packet::places_of_a_kind + 77;

  Slice fill(size_t budget, Level level = packet::level_with_headcounts) {
    std::vector<packet::Sample> samples;
    std::mt19937_64 random(1);
    ordinals.clear();
    for (uint16_t ordinal = 1; samples.size() < 1000; ++ordinal) {
      if (random() % 16 != 0) continue;
      samples.push_back({.stamp = ordinal * 10us, .digest = random(), .peer = 1, .one_in_log2 = 4, .ordinal = ordinal});
      ordinals.push_back(ordinal);
    }
    const std::vector<packet::PlaceFrames> places{{.peer = 1, .place = packet::server_place_of(server), .packets = 1}};
    const std::vector<packet::SteadyFrames> steady{{.peer = 1, .packets = 30}};
    batch = {.header = {.one_in_log2 = 4}};
    slicer.fill(batch, samples, budget, 2s, {.places = places, .steady_frames = steady, .level = level});
    Slice slice;
    or_throw(decode_slice(batch.slices.at(0).bytes.view(), slice));
    return slice;
  }

  Slicer slicer;
  Batch batch;
  std::vector<uint16_t> ordinals;
};

TEST_F(HeadcountOfABatch, TakesUnderSixBitsARecord) {
  const Evidence evidence = fill(100'000).evidence;
  EXPECT_EQ(ordinals_in(evidence), ordinals);
  EXPECT_THAT(servers_in(evidence), ElementsAre(PlaceCount{server, 1}));
  EXPECT_THAT(steady_cores_in(evidence), ElementsAre(SteadyCore{0, 30}));
  EXPECT_TRUE(batch.header.later_additions.value.lists_servers);
  EXPECT_LT(evidence.headcount.size(), 6 * 1000 / 8);
}

TEST(Waymarks, AreTheSmallestDigestsInOrderOfTime) {
  std::vector<packet::Sample> samples;
  samples.reserve(70);
  for (uint64_t n = 0; n < 70; ++n) samples.push_back({.stamp = n * 1us, .digest = (70 - n) << 32, .tally = n << 34});
  WaymarkPicker picker;
  for (const packet::Sample& sample : samples) picker.offer(sample);
  std::vector<Waymark> waymarks;
  read_waymarks({.headcount = encode_headcount({.waymarks = picker.encode()})}, waymarks);
  EXPECT_THAT(waymarks, ElementsAre(Waymark{3, 3ULL << 34}, Waymark{2, 4ULL << 34}, Waymark{1, 5ULL << 34}));
}

TEST_F(HeadcountOfABatch, IsLeftOutBelowItsLevel) {
  const Evidence evidence = fill(100'000, packet::level_with_headcounts - 1).evidence;
  EXPECT_THAT(evidence.headcount, IsEmpty());
  EXPECT_TRUE(evidence.places.empty());
  EXPECT_EQ(batch.header.later_additions.value, LaterAdditions());
}

TEST_F(HeadcountOfABatch, MakesNoRecordBeShedThatWouldFit) {
  fill(100'000, packet::level_with_headcounts - 1);
  const size_t budget = or_throw(WireEncoder().encode(batch)).size() + 100;
  for (int slot = 0; slot < 40; ++slot) {
    const Slice slice = fill(budget);
    EXPECT_THAT(slice.records, SizeIs(1000));
    EXPECT_THAT(steady_cores_in(slice.evidence), SizeIs(1));
  }
}

TEST_F(HeadcountOfABatch, LosesOnlyItsOrdinalsWhenTheSliceIsShed) {
  Slice slice = fill(100'000);
  shed_to(slice, 1, 0);
  EXPECT_THAT(ordinals_in(slice.evidence), IsEmpty());
  EXPECT_THAT(servers_in(slice.evidence), SizeIs(1));
  EXPECT_THAT(steady_cores_in(slice.evidence), SizeIs(1));
}

}  // namespace
}  // namespace sojourn::batch
