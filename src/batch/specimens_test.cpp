#include "packet/specimens.h"

#include <gmock/gmock.h>

#include "batch/headcount.h"
#include "batch/shedding.h"
#include "batch/slicer.h"

namespace sojourn::batch {
namespace {

TEST(SpecimenPicker, PassesEachOfAFlowsTwoLowestSoFarAndBeginsAgainInTheNextPeriod) {
  packet::SpecimenPicker picker;
  std::vector<uint16_t> picked;
  for (const uint16_t rank : {50, 70, 80, 50, 60, 65, 10, 55}) {
    if (picker.picks(7, rank, 0s)) picked.push_back(rank);
  }
  EXPECT_THAT(picked, testing::ElementsAre(50, 70, 60, 10));
  EXPECT_TRUE(picker.picks(8, 999, 0s));
  EXPECT_TRUE(picker.picks(7, 999, packet::specimen_period));
}

class SpecimensOfABatch : public testing::Test {
 protected:
  Slice fill(size_t budget, Level level = packet::level_with_headcounts) {
    const std::vector<packet::Sample> samples{{.digest = 1, .peer = 1, .one_in_log2 = 4, .ordinal = 1}};
    Batch batch{.header = {.one_in_log2 = 4}};
    Slicer().fill(batch, samples, budget, 2s, {.specimens = frames, .level = level});
    Slice slice;
    or_throw(decode_slice(batch.slices.at(0).bytes.view(), slice));
    return slice;
  }
  static std::vector<Specimen> named(const Evidence& evidence, uint32_t first, uint32_t last) {
    std::vector<Specimen> found;
    std::ranges::copy(Specimens(evidence).named(first, last), std::back_inserter(found));
    return found;
  }

  std::vector<packet::SpecimenFrame> frames{{.peer = 1, .name = 9, .rank = 3, .mark = 30},
                                            {.peer = 1, .name = 9, .rank = 2, .mark = 20},
                                            {.peer = 1, .name = 5, .rank = 7, .mark = 70},
                                            {.peer = 1, .name = 9, .rank = 1, .mark = 10}};
};

TEST_F(SpecimensOfABatch, AreEachFlowsTwoLowest) {
  const Evidence evidence = fill(100'000).evidence;
  EXPECT_THAT(named(evidence, 0, UINT32_MAX), testing::ElementsAre(Specimen{5, 70}, Specimen{9, 10}, Specimen{9, 20}));
  EXPECT_THAT(named(evidence, 5, 8), testing::ElementsAre(Specimen{5, 70}));
  EXPECT_THAT(ordinals_in(evidence), testing::ElementsAre(1));
}

TEST_F(SpecimensOfABatch, AreListedThoughThereAreNone) {
  frames.clear();
  EXPECT_TRUE(Specimens(fill(100'000).evidence).are_listed());
}

TEST_F(SpecimensOfABatch, AreAllLeftOutBelowTheirLevelOrBeyondASixteenthOfTheBudget) {
  EXPECT_FALSE(Specimens(fill(100'000, packet::level_with_headcounts - 1).evidence).are_listed());
  for (uint32_t name = 100; name < 1100; ++name) frames.push_back({.peer = 1, .name = name});
  EXPECT_TRUE(Specimens(fill(100'000).evidence).are_listed());
  EXPECT_FALSE(Specimens(fill(90'000).evidence).are_listed());
}

TEST_F(SpecimensOfABatch, GoWhenTheSliceIsShedAndStayWhenItGainsMulticast) {
  Slice slice = fill(100'000);
  drop_ordinals(slice.evidence, {});
  EXPECT_THAT(named(slice.evidence, 0, UINT32_MAX), testing::SizeIs(3));
  shed_to(slice, 1, 0);
  EXPECT_FALSE(Specimens(slice.evidence).are_listed());
}

TEST_F(SpecimensOfABatch, AreNotListedIfCutShortWithinOne) {
  Evidence evidence = fill(100'000).evidence;
  evidence.headcount.pop_back();
  EXPECT_FALSE(Specimens(evidence).are_listed());
  EXPECT_THAT(named(evidence, 0, UINT32_MAX), testing::IsEmpty());
}

}  // namespace
}  // namespace sojourn::batch
