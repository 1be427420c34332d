#include <gmock/gmock.h>

#include "samples/archive_rig.h"

namespace sojourn::store {
namespace {

using namespace results;
using namespace samples;

/// A final second with 400 untimed packets in `egress`. Its `wan` is final too, and has `in_wan` of them, if that is
/// set.
match::Verdict second_with(Second time, std::optional<uint32_t> in_wan) {
  const auto segment = [](Segment which, const char* from, uint32_t packets) {
    match::SegmentVerdict one{.segment = which, .settled = true};
    if (packets > 0)
      one.entries = {{.from = from, .path = {.counts = {.delivered = packets}}, .circumstances = {{.one_in = 1}}}};
    return one;
  };
  match::Verdict verdict{time, "north", "ops", 2000, {}, {segment(Segment::egress, "north-e1", 400)}};
  if (in_wan) verdict.segments.push_back(segment(Segment::wan, "north-h1", *in_wan));
  return verdict;
}

TEST(UnseenInASum, IsJudgedOnlyOnceWanHasShownEverySecondOfEgress) {
  Replica replica;
  const std::array seconds{second_with(midnight, 400), second_with(midnight + 1, std::nullopt)};
  replica.commit(std::array{ChainMaker(0).next(seconds)});
  for (const uint32_t step : {0, 10}) {
    const Query query{.start = midnight, .end = midnight + 10, .step = step, .notes_unseen = true};
    const auto unseen_with = [&](uint32_t in_wan) {
      const std::array open{std::make_shared<const match::Verdict>(second_with(midnight + 1, in_wan))};
      return replica.archive->answer(query, both_shards, open).unseen;
    };
    EXPECT_THAT(replica.archive->answer(query, both_shards, {}).unseen, testing::IsEmpty());
    EXPECT_THAT(unseen_with(400), testing::IsEmpty());
    EXPECT_THAT(unseen_with(200), testing::ElementsAre(testing::Pair(testing::_, 0.25)));
    EXPECT_THAT(unseen_with(0), testing::ElementsAre(testing::Pair(testing::_, 0.5)));
  }
}

}  // namespace
}  // namespace sojourn::store
