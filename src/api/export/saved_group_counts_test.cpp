#include "api/export/saved_group_counts.h"

#include <gtest/gtest.h>

#include <fstream>

#include "io/scratch_folder_test.h"

namespace sojourn::api {
namespace {

/// One run of an export, which has one receiver's rows of two seconds. Returns the packets that it counts.
uint64_t export_group(const std::filesystem::path& cursor, const std::string& receiver) {
  GroupCounts counts;
  SavedGroupCounts saved = or_throw(SavedGroupCounts::open(cursor, counts));
  results::Row row{.src_site = "a", .dst_site = receiver, .from = "a-h1", .delivered = 10};
  row.flow = {.dst = or_throw(parse_prefix("239.1.1.1")).address};
  uint64_t packets = 0;
  for (row.time = 1; row.time <= 2; ++row.time) {
    packets += counts.share_of(row);
    or_throw(saved.save());
  }
  std::ofstream(cursor) << "00\n";
  return packets;
}

TEST(SavedGroupCounts, OutlastARestartAndALineThatWasCutShortButNotTheCursor) {
  const io::ScratchFolder folder;
  const std::filesystem::path cursor = folder.path / "place";
  EXPECT_EQ(export_group(cursor, "b"), 20);
  std::ofstream(folder.path / "place.groups", std::ios::app) << "010";
  EXPECT_EQ(export_group(cursor, "c"), 0);
  EXPECT_EQ(export_group(cursor, "b"), 20) << "rows that come again keep their share";
  remove(cursor);
  EXPECT_EQ(export_group(cursor, "c"), 20);
}

}  // namespace
}  // namespace sojourn::api
