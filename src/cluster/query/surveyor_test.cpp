#include <gmock/gmock.h>

#include "cluster/rig_test.h"

namespace sojourn::cluster {
namespace {

using results::Query;
using results::RowKind;
using testing::IsEmpty;

struct Gauge : MemoryGauge {
  [[nodiscard]] size_t resident_bytes() const override { return bytes; }
  void give_back() override {}

  size_t bytes = 0;
};

class Surveying : public testing::Test {
 protected:
  Surveying() {
    rig.all_go_live();
    rig.world.run_for(12s);
  }

  /// Each shard then takes that collector some seconds.
  void slow_down(const std::string& name, Nanos longest = 12s) {
    rig.servers[name].host->set_pool_delay(Pool::survey, longest);
  }

  void begin(const Query& query) {
    rig.servers["c1"].collector->query(
        query, [this](results::Answer given) { answer = std::move(given); }, progress);
  }
  bool ends_within(Nanos limit) {
    return rig.world.run_until([this] { return answer.has_value(); }, limit);
  }

  Gauge gauge;
  Rig rig{1, 3, 7};
  /// The probes began less than 10 minutes before its end, so a plain query can give the same sums.
  Query hour{.kind = RowKind::flow, .start = rig_start + 6 - 3600, .end = rig_start + 6, .step = 0};
  ProgressPtr progress = std::make_shared<Progress>();
  std::optional<results::Answer> answer;
};

TEST_F(Surveying, GivesTheRowsThatAPlainQueryDoes) {
  const auto all_pages = [&](Query query) {
    std::vector<std::tuple<FlowKey, std::string, results::Segment, uint64_t, uint64_t>> sums;
    do {
      const results::Answer page = rig.ask("c1", query);
      for (const results::Row& row : page.rows)
        sums.emplace_back(*row.flow, row.from, row.segment, row.sent(), row.lost);
      query.cursor = page.next;
    } while (!query.cursor.empty());
    return sums;
  };
  for (const results::Order order : {results::Order::time, results::Order::loss, results::Order::delay}) {
    hour.order = order;
    hour.limit = 17;
    Query minute = hour;
    minute.start = hour.end - 60;
    const auto expected = all_pages(minute);
    ASSERT_GE(expected.size(), hour.limit);
    EXPECT_EQ(all_pages(hour), expected) << static_cast<int>(order);
  }
}

TEST_F(Surveying, ShowsItsProgressAndOutlastsAReplicaThatDiesOrHangs) {
  const results::Answer expected = rig.ask("c1", hour);
  slow_down("c1");
  slow_down("c2");
  slow_down("c3", 1000h);
  begin(hour);
  ASSERT_FALSE(ends_within(10s));
  EXPECT_THAT(progress->share.load(), testing::AllOf(testing::Gt(0), testing::Lt(1)));
  rig.crash("c2", false);
  ASSERT_TRUE(ends_within(200s));
  EXPECT_EQ(answer->unavailable, expected.unavailable);
  EXPECT_TRUE(answer->rows == expected.rows);
}

TEST_F(Surveying, ReadsAgainTheShardsThatItHaltedForMemory) {
  rig.crash("c1", false);
  rig.servers["c1"].gauge = &gauge;
  rig.start("c1");
  ASSERT_TRUE(rig.await_settled(60s));
  const results::Answer expected = rig.ask("c1", hour);
  // No other replica can make up for a shard that is dropped.
  for (const char* name : {"c2", "c3"}) rig.crash(name, false);
  rig.world.run_for(3s);
  slow_down("c1", 2s);
  begin(hour);
  ASSERT_FALSE(ends_within(200ms));
  gauge.bytes = MemoryBudget().bytes;
  ASSERT_TRUE(ends_within(100s));
  EXPECT_TRUE(answer->rows == expected.rows);
}

TEST_F(Surveying, StopsOnceItIsDroppedAndSaysSo) {
  for (const char* name : {"c1", "c2", "c3"}) slow_down(name);
  begin(hour);
  ASSERT_FALSE(ends_within(2s));
  progress->is_dropped = true;
  ASSERT_TRUE(ends_within(2s));
  EXPECT_TRUE(has_any(answer->unavailable, {results::Omission::Kind::unfinished}));
}

TEST_F(Surveying, NamesTheLanesThatNoReplicaCanRead) {
  for (const char* name : {"c1", "c2", "c3"}) slow_down(name, 1000h);
  for (auto& [name, probe] : rig.probes) probe.live = false;
  hour.src_site = "s1";
  hour.dst_site = "s0";
  begin(hour);
  ASSERT_TRUE(ends_within(200s));
  EXPECT_THAT(answer->rows, IsEmpty());
  ASSERT_EQ(answer->unavailable.size(), 1);
  EXPECT_EQ(answer->unavailable[0].kind, results::Omission::Kind::unreachable);
  EXPECT_THAT(answer->unavailable[0].lanes, testing::Optional(testing::ElementsAre(testing::Pair("s0", "s1"))));
}

}  // namespace
}  // namespace sojourn::cluster
