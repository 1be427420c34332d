#include "api/export/group_counts.h"

#include <gtest/gtest.h>

namespace sojourn::api {
namespace {

results::Row row_of(const char* from, const char* receiver, uint64_t packets, results::Segment segment) {
  results::Row row{.src_site = "ops", .dst_site = receiver, .segment = segment, .from = from};
  row.flow = FlowKey{.dst = or_throw(parse_address("239.1.1.1"))};
  row.one_in = 1;
  row.delivered = packets;
  return row;
}

TEST(GroupCounts, AddUpToTheLargestReceiversByWhicheverProbesItsPacketsLeft) {
  GroupCounts counts;
  const auto share = [&](const char* from, const char* receiver, uint64_t packets) {
    return counts.share_of(row_of(from, receiver, packets, results::Segment::end_to_end));
  };
  for (int time_sent = 0; time_sent < 2; ++time_sent) {
    EXPECT_EQ(share("blue", "isle", 100), 100);
    EXPECT_EQ(share("red", "south", 100), 0);
    EXPECT_EQ(share("blue", "west", 60), 0);
    EXPECT_EQ(share("red", "west", 60), 20);
  }
}

TEST(GroupCounts, CountEachCircuitsCopiesInWan) {
  GroupCounts counts;
  EXPECT_EQ(counts.share_of(row_of("blue", "isle", 100, results::Segment::wan)), 100);
  EXPECT_EQ(counts.share_of(row_of("red", "south", 100, results::Segment::wan)), 100);
  EXPECT_EQ(counts.share_of(row_of("red", "west", 100, results::Segment::wan)), 0);
}

}  // namespace
}  // namespace sojourn::api
