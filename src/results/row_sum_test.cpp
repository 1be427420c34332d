#include "results/row_sum.h"

#include <gtest/gtest.h>

namespace sojourn::results {
namespace {

WanSight second_of(uint64_t left, uint64_t timed, uint64_t entered, bool is_blind) {
  WanSight sight;
  for (const auto& [segment, packets] : {std::pair(Segment::egress, left), {Segment::wan, entered}}) {
    const Estimates counts{.delivered = packets};
    sight.add(segment, counts, timed, 1, counts);
    sight.add_time(segment, 0, 0, is_blind);
  }
  return sight;
}

TEST(WanSight, AHandOffsRestartAndASecondWithNoRowYetMakeNoTunnel) {
  WanSight page;
  page += second_of(363, 186, 274, true);
  page += second_of(320, 320, 0, false);
  EXPECT_EQ(page.unseen_share(), 0);
  page += second_of(300, 0, 0, false);
  EXPECT_GT(page.unseen_share(), 0.3);
}

// An open bug, which tests/known runs (journal/false-unseen.md).
TEST(KnownIssue, DISABLED_APacketThatARestartingHandOffMissedIsNoTunnel) {
  Row egress{.src_site = "north", .dst_site = "ops", .segment = Segment::egress, .from = "north-e1", .delivered = 33};
  egress.delay = {.count = 33};
  Row wan = egress;
  wan.segment = Segment::wan;
  wan.from = "north-h1";
  egress.unknown = 1;
  egress.unknown_because = {{Reason::not_capturing, "north-h1"}};
  EXPECT_EQ((unseen_by_wan(std::array{egress, wan})[{"north", "ops"}].bypassing), 0);
}

}  // namespace
}  // namespace sojourn::results
