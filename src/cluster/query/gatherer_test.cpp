#include <gmock/gmock.h>

#include <ranges>

#include "cluster/rig_test.h"

namespace sojourn::cluster {
namespace {

using results::Query;
using results::RowKind;
using testing::IsEmpty;

class Gathering : public testing::Test {
 protected:
  Gathering() {
    rig.all_go_live();
    rig.world.run_for(15s);
  }

  Rig rig{1, 3, 5};
  Second begin = rig_start + 3;
};

TEST_F(Gathering, TheWorstFlowsAreThoseOfAllShardsTogether) {
  Query query{.kind = RowKind::flow, .start = begin, .end = begin + 6, .step = 0};
  std::vector<results::Row> all = rig.ask("c1", query).rows;
  ASSERT_GT(all.size(), 20);
  for (const results::Order order : {results::Order::loss, results::Order::delay, results::Order::variation}) {
    std::ranges::sort(all, [&](const auto& a, const auto& b) { return comes_first(order, a, b); });
    query.order = order;
    for (const size_t limit : {size_t{3}, all.size()}) {
      query.limit = limit;
      const results::Answer worst = rig.ask("c2", query);
      EXPECT_THAT(worst.unavailable, IsEmpty());
      EXPECT_TRUE(std::ranges::equal(worst.rows, std::span(all).first(limit))) << static_cast<int>(order);
    }
  }
}

TEST_F(Gathering, ASummaryIsSharedOnlyOnceItCannotChange) {
  const Query query{.start = begin, .end = rig.now() + 1, .step = 0, .segment = results::Segment::wan};
  const auto total_sent = [](const results::Answer& answer) {
    uint64_t sent = 0;
    for (const results::Row& row : answer.rows) sent += row.sent();
    return sent;
  };
  const uint64_t early = total_sent(rig.ask("c1", query));
  rig.world.run_for(1800ms);
  EXPECT_GT(total_sent(rig.ask("c2", query)), early);

  ASSERT_EQ(rig.await_final("c1", query.start, query.end, 10s), "");
  const uint64_t sent = total_sent(rig.paths("c1", query.start, query.end));
  for (const char* name : {"c1", "c2", "c3", "c1"}) {
    EXPECT_EQ(total_sent(rig.ask(name, query)), sent) << name;
    rig.world.run_for(900ms);
  }
}

TEST_F(Gathering, ASumThatLacksProvisionalSecondsIsLeftOutAndOtherLanesKeepTheirs) {
  rig.probes["s0-e"].cut = true;
  const Query query{
      .kind = RowKind::flow, .start = begin, .end = begin + 3600, .step = 0, .order = results::Order::delay};
  std::map<results::Position, uint64_t> most_sent;
  results::Answer answer;
  const auto lacks_rows = [](const std::string& note) { return note.starts_with("some provisional rows"); };
  for (int round = 0; round < 100 && std::ranges::none_of(answer.unavailable, lacks_rows); ++round) {
    rig.world.run_for(1s);
    answer = rig.ask("c1", query);
    for (const results::Row& row : answer.rows)
      EXPECT_LE(std::exchange(most_sent[position_of(row)], row.sent()), row.sent());
  }
  ASSERT_THAT(answer.unavailable, testing::Contains(testing::ContainsRegex("^some provisional rows.*s0")));
  const auto has_no_end_at_the_cut = [](const auto& row) { return row.src_site != "s0" && row.dst_site != "s0"; };
  EXPECT_LT(answer.rows.size(), most_sent.size());
  EXPECT_EQ(std::ranges::count_if(answer.rows, has_no_end_at_the_cut),
            std::ranges::count_if(most_sent | std::views::keys, has_no_end_at_the_cut));
}

TEST_F(Gathering, NoSumIsProvisionalWhileTheNewestBlocksAreInDoubt) {
  rig.world.etcd().available = false;
  rig.crash("c3", false);
  rig.world.run_for(10s);
  const results::Answer open = rig.ask("c1", {.start = begin, .end = rig.now(), .step = 0});
  EXPECT_THAT(open.rows, IsEmpty());
  EXPECT_THAT(open.unavailable, testing::Contains(testing::StartsWith("the newest rows of")));
  EXPECT_FALSE(rig.ask("c1", {.start = begin, .end = begin + 4, .step = 0}).rows.empty());
  EXPECT_FALSE(rig.ask("c1", {.start = begin, .end = rig.now(), .state = results::State::provisional}).rows.empty());
}

TEST_F(Gathering, NorIsASecondWhoseLossesMayBeInThem) {
  rig.world.etcd().available = false;
  rig.crash("c3", false);
  rig.world.run_for(10s);
  const results::Answer open = rig.ask("c1", {.start = begin, .end = rig.now(), .state = results::State::provisional});
  ASSERT_FALSE(open.rows.empty());
  EXPECT_LT(open.rows.front().time, rig.now() - 5);
  for (const results::Row& row : open.rows) EXPECT_TRUE(row.pending == 0 || row.time >= rig.now() - 3) << row.time;
}

TEST(Unavailable, NamesThePathsThatWereAskedForBeforeAnyOthers) {
  constexpr int sites = 14;
  Rig rig(1, 3, sites);
  rig.world.run_for(3s);
  rig.isolate("c1", true);
  rig.world.run_for(5s);
  const results::Answer answer = rig.ask("c1", {.start = rig_start, .end = rig.now(), .src_site = "s0"});
  ASSERT_THAT(answer.unavailable, testing::SizeIs(1));
  const std::string& names = answer.unavailable.front();
  EXPECT_THAT(names, testing::ContainsRegex(R"(and 51 more site pairs \(in shards [0-9]+(, [0-9]+)+\))"));
  for (int other = 1; other < sites; ++other)
    EXPECT_THAT(names, testing::ContainsRegex(fmt::format("s0 <-> s{0},| s{0} <-> s0,", other)));
}

TEST(Unavailable, NamesTheSitesThatACollectorMayHaveMissed) {
  Rig rig(1, 3, 2);
  rig.all_go_live();
  rig.isolate("c3", true);
  or_throw(rig.order(order::Apply{"new.toml", network_text(3)}));
  rig.world.run_for(15s);
  const auto notes = [&](const char* name, const char* dst_site) {
    Query query{.start = rig.now() - 10, .end = rig.now() - 6, .src_site = "s0"};
    if (dst_site != nullptr) query.dst_site = dst_site;
    return rig.ask(name, query).unavailable;
  };
  const auto names_them =
      testing::Contains(testing::HasSubstr("and of any site that it has yet to hear of: c3 reaches"));
  EXPECT_THAT(notes("c3", nullptr), names_them);
  EXPECT_THAT(notes("c3", "s2"),
              testing::ElementsAre(testing::HasSubstr("rows of any site that it has yet to hear of")));
  EXPECT_THAT(notes("c3", "s1"), testing::Not(names_them));
}

TEST_F(Gathering, AReplicaThatHangsOnItsDiskCostsOnlyTime) {
  const Second end = rig.now();
  rig.servers["c2"].host->set_slowness({.jobs = 1e7}, *rig.servers["c2"].disk);
  const results::Answer answer = rig.paths("c1", begin, end);
  EXPECT_THAT(answer.unavailable, testing::Not(testing::Contains(testing::HasSubstr("no collector"))));
  EXPECT_GE(answer.rows.size(), 20 * (end - begin - 4));
}

}  // namespace
}  // namespace sojourn::cluster
