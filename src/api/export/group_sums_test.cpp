#include "api/export/group_sums.h"

#include <gtest/gtest.h>

namespace sojourn::api {
namespace {

/// The group sends ten packets a second.
results::Row received_by(const char* receiver, Second time, uint32_t seconds, uint32_t seconds_received) {
  results::Row row{.time = time, .seconds = seconds, .src_site = "ops", .dst_site = receiver, .from = "ops-h"};
  row.flow = FlowKey{.dst = or_throw(parse_address("239.1.1.1"))};
  row.one_in = 1;
  row.delivered = 10UL * seconds_received;
  return row;
}

/// Of three minutes, isle receives the first two and south the last two.
GroupSums sums_kept_down_to(Second finest) {
  return GroupSums([finest](SlotRange time, Second unit, std::string_view, const GroupSums::Visit& visit) {
    for (Second at = time.begin; unit >= finest && at < time.end; at += unit) {
      if (at < 120) visit(received_by("isle", at, unit, unit));
      if (at >= 60) visit(received_by("south", at, unit, unit));
    }
    return unit >= finest;
  });
}

TEST(GroupSums, CountEachPacketOfReceiversThatHadDifferentPartsOfAStep) {
  for (const Second finest : {1, 60}) {
    GroupSums sums = sums_kept_down_to(finest);
    EXPECT_EQ(sums.share_of(received_by("isle", 0, 180, 120)), 1200);
    EXPECT_EQ(sums.share_of(received_by("south", 0, 180, 120)), 600);
    EXPECT_EQ(sums.has_lacked_seconds(), finest > 1);
  }
}

TEST(GroupSums, SayThatTheyCannotTellOnceOnlyHoursAreKept) {
  GroupSums sums = sums_kept_down_to(3600);
  EXPECT_EQ(sums.share_of(received_by("isle", 0, 3600, 120)), std::nullopt);
  EXPECT_TRUE(sums.has_lacked_seconds());
}

}  // namespace
}  // namespace sojourn::api
