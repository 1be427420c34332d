#include <gmock/gmock.h>

#include "samples/archive_rig.h"

namespace sojourn::store {
namespace {

using namespace results;
using namespace samples;

constexpr Second uncounted_second = 70;
constexpr Second unsampled_second = 5;

/// Best effort has 100 samples a second. In even seconds, voice has 3 and loses one more. The rate changes at 30 s.
match::Verdict second_with_classes(Second second) {
  match::Entry entry{.from = "north-h1",
                     .path = {.counts = {.delivered = 100}, .timed = 100},
                     .circumstances = {{.one_in = second < 30 ? 4U : 16U, .delay_error = 50us}},
                     .traffic = batch::Traffic{1000, 90'000},
                     .classes = {{.flow = 0}}};
  for (int32_t sample = 0; sample < 100; ++sample) entry.delays_us.push_back(30'000 + 17 * sample);
  if (second % 2 == 0) {
    entry.classes = {entry.path, {46, 0, {.delivered = 3, .lost = 1}, 100, 3}};
    entry.delays_us.resize(103, 10'000);
    entry.path = {.counts = {.delivered = 103, .lost = 1}, .timed = 103};
  }
  if (second == uncounted_second) entry.traffic.reset();
  if (second == unsampled_second)
    entry = {.from = entry.from, .circumstances = {{}}, .passed = true, .rowless = true, .traffic = {{2, 80}}};
  return {midnight + second, "north", "ops", 2000, {}, {{Segment::wan, true, {}, {entry}}}};
}

class Classes : public testing::Test {
 protected:
  Classes() {
    ChainMaker maker(0);
    for (Second second = 0; second < 130; ++second) {
      const std::array blocks{maker.next(std::array{second_with_classes(second)})};
      fresh.commit(blocks);
      rolled.commit(blocks);
      rolled.maintain(1s);
    }
  }

  static Query by_dscp(uint32_t step) {
    Query query = everything(RowKind::path, step);
    query.by_dscp = true;
    return query;
  }

  Replica fresh;
  Replica rolled;
};

TEST_F(Classes, ASumOfTrafficHasUnsampledSecondsAndIsAbsentIfOneWasNotCounted) {
  const std::vector<Row> minutes = rolled.read(everything(RowKind::path, 60)).rows;
  EXPECT_EQ(minutes, fresh.read(everything(RowKind::path, 60)).rows);
  EXPECT_EQ(minutes.at(0).traffic, (batch::Traffic{59'002, 59 * 90'000 + 80}));
  EXPECT_EQ(minutes.at(1).traffic, std::nullopt);
}

TEST_F(Classes, RollUpApartAndAlikeFromSecondsAndFromMinutes) {
  for (const uint32_t step : {60, 3600}) EXPECT_EQ(rolled.read(by_dscp(step)).rows, fresh.read(by_dscp(step)).rows);
  const std::vector<Row> minutes = rolled.read(by_dscp(60)).rows;
  ASSERT_EQ(minutes.size(), 6);
  const Row& bulk = minutes[0];
  const Row& voice = minutes[1];
  EXPECT_EQ(std::tuple(bulk.dscp, bulk.delivered, bulk.lost), std::tuple(0, 5900, 0));
  EXPECT_EQ(std::tuple(voice.dscp, voice.delivered, voice.lost), std::tuple(46, 90, 30));
  EXPECT_EQ(voice.estimates().lost, 15 * 4 + 15 * 16);
  EXPECT_EQ(std::pair(voice.delay.value().max, bulk.delay.value().min), std::pair(10'000.0, 30'000.0));
}

TEST_F(Classes, PagesMayEndBetweenThemAndRankingsTellThemApart) {
  Query query = by_dscp(1);
  const std::vector<Row> all = fresh.read(query).rows;
  EXPECT_EQ(all.size(), 129 + 65);
  query.limit = 1;
  EXPECT_EQ(fresh.read(query).rows, all);
  query.order = Order::loss;
  EXPECT_EQ(fresh.read(query).rows.at(0).dscp, 46);
}

}  // namespace
}  // namespace sojourn::store
