#include "api/metrics/path_counters.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "api/fake_service_test.h"
#include "api/metrics/recount.h"
#include "fakes/world.h"
#include "store/inventory.h"

namespace sojourn::api {
namespace {

using testing::ElementsAre;
using testing::Pair;

class Pooling : public testing::Test {
 protected:
  Pooling() {
    std::string text = "sla = [{src_site = \"s0\", dst_site = \"s1\", max_loss_percent = 1},\n";
    text += "{dst_site = \"s9\", max_loss_percent = 10, max_p99_variation_ms = 5}]\n";
    for (size_t site = 0; site <= PathCounters::most_sites_unpooled; ++site) {
      text += fmt::format("[[site]]\nname = \"s{0}\"\nprefixes = \"10.{0}.0.0/16\"\n", site);
      text += fmt::format("[[probe]]\nname = \"p{0}\"\nsite = \"s{0}\"\nposition = \"handoff\"\n", site);
    }
    network = or_throw(config::parse_network(text, "test"));
  }

  void add(Second time, const std::string& dst_site, uint32_t lost) {
    const match::Entry entry{
        .from = "p0", .path = {.counts = {.delivered = 1000 - lost, .lost = lost}}, .circumstances = {{}}};
    counters.add(
        {.time = time, .src_site = "s0", .dst_site = dst_site, .segments = {{.settled = true, .entries = {entry}}}},
        *network);
  }

  [[nodiscard]] std::map<std::string, uint64_t> sent_to() const {
    std::map<std::string, uint64_t> sent;
    for (const auto& one : counters.series()) sent[one.dst_site] += one.totals.delivered + one.totals.lost;
    return sent;
  }

  config::NetworkPtr network;
  PathCounters counters;
};

TEST_F(Pooling, OnlyNamedAndTroubledPathsAreCountedApartAndNoPacketTwice) {
  for (Second time = 0; time < 10; ++time) {
    add(time, "s1", 0);
    add(time, "s2", 1);
    add(time, "s3", time < 5 ? 0 : 11);
  }
  EXPECT_THAT(sent_to(), ElementsAre(Pair("", 16'000), Pair("s1", 10'000), Pair("s3", 4000)));
  add(3000, "s3", 0);
  EXPECT_EQ(sent_to()["s3"], 5000);
  add(4000, "s3", 0);
  EXPECT_THAT(sent_to(), ElementsAre(Pair("", 17'000), Pair("s1", 10'000)));
}

TEST_F(Pooling, ASecondInWhichNothingArrivedStaysWithTheCarriersThatThePathCrossed) {
  for (Second time = 0; const uint32_t lost : {0, 10, 10, 0}) {
    match::Entry entry{.from = "p0", .path = {.counts = {.delivered = 10 - lost, .lost = lost}}, .circumstances = {{}}};
    entry.carrier = "Blue";
    if (lost == 0) entry.other_carriers = {"Red"};
    counters.add(
        {.time = time++, .src_site = "s0", .dst_site = "s1", .segments = {{.settled = true, .entries = {entry}}}},
        *network);
  }
  EXPECT_THAT(counters.series(), ElementsAre(testing::Field(&Series::carrier, "Blue + Red")));
}

TEST_F(Pooling, ButOneSecondOnAnotherCarrierDoesNotTakeIt) {
  for (Second time = 0; time < 5; ++time) {
    const uint32_t lost = time == 4 ? 10 : 0;
    match::Entry entry{.from = "p0", .path = {.counts = {.delivered = 10 - lost, .lost = lost}}, .circumstances = {{}}};
    entry.carrier = "Blue";
    if (time == 3) entry.other_carriers = {"Red"};
    counters.add(
        {.time = time, .src_site = "s0", .dst_site = "s1", .segments = {{.settled = true, .entries = {entry}}}},
        *network);
  }
  for (const Series& one : counters.series()) EXPECT_EQ(one.totals.lost, one.carrier == "Blue" ? 10 : 0);
}

TEST_F(Pooling, AndAPathThatHasMovedLeavesNoOutageOnItsFormerWay) {
  for (Second time = 0; time < 211; ++time) {
    const uint32_t lost = time == 210 ? 10 : 0;
    match::Entry entry{.from = "p0", .path = {.counts = {.delivered = 10 - lost, .lost = lost}}, .circumstances = {{}}};
    entry.carrier = "Blue";
    if (time >= 200 && lost == 0) entry.other_carriers = {"Red"};
    counters.add(
        {.time = time, .src_site = "s0", .dst_site = "s1", .segments = {{.settled = true, .entries = {entry}}}},
        *network);
  }
  for (const Series& one : counters.series()) EXPECT_EQ(one.totals.lost, one.carrier == "Blue" ? 0 : 10);
}

TEST_F(Pooling, APathsSegmentsLeaveThePoolWithItsEndToEnd) {
  std::string text = network->text;
  text.replace(0, text.find("[[site]]"), "sla = [{carrier = 'Blue', max_loss_percent = 10}]\n");
  text += "carrier = 'Blue'\n";
  network = or_throw(config::parse_network(text, "test"));
  for (Second time = 0; time < 10; ++time) {
    const match::Entry whole{.from = "e0", .path = {.counts = {.delivered = 970, .lost = 30}}, .circumstances = {{}}};
    match::Entry wan = whole;
    wan.carrier = "Blue";
    counters.add({.time = time,
                  .src_site = "s0",
                  .dst_site = "s2",
                  .segments = {{.segment = match::Segment::wan, .settled = true, .entries = {wan}},
                               {.segment = match::Segment::end_to_end, .settled = true, .entries = {whole}}}},
                 *network);
  }
  std::map<match::Segment, uint64_t> lost;
  for (const Series& one : counters.series()) lost[one.segment] += one.dst_site == "s2" ? one.totals.lost : 0;
  EXPECT_THAT(lost, ElementsAre(Pair(match::Segment::wan, 300), Pair(match::Segment::end_to_end, 300)));
}

TEST_F(Pooling, LossThatOnlyItsOwnThresholdAllowsIsNotChargedToThePool) {
  add(0, "s9", 30);
  EXPECT_THAT(sent_to(), ElementsAre(Pair("s9", 1000)));
}

TEST_F(Pooling, VariationBeyondItsThresholdTakesAPathOutOfThePool) {
  for (const int32_t longest_us : {4000, 30'000}) {
    match::Entry entry{.from = "p0", .path = {.counts = {.delivered = 100}}, .circumstances = {{}}};
    entry.path.timed = 100;
    entry.delays_us.assign(80, 1000);
    entry.delays_us.resize(100, longest_us);
    counters.add({0, "s0", "s9", 0, {}, {{.settled = true, .entries = {entry}}}}, *network);
  }
  EXPECT_THAT(sent_to(), ElementsAre(Pair("", 100), Pair("s9", 100)));
}

TEST_F(Pooling, AnOutageCountsByItsTimeAndTakesItsPathOutOfThePool) {
  const auto add_second = [&](Second time, match::Counts counts) {
    const match::Entry entry{.from = "p0", .path = {.counts = counts}, .circumstances = {{.one_in = 16}}};
    counters.add({time, "s0", "s2", 0, {}, {{.settled = true, .entries = {entry}}}}, *network);
  };
  add_second(1000, {.delivered = 100});
  for (const Second time : {1001, 1002, 1004, 1008, 1016}) add_second(time, {.lost = 1});
  add_second(1025, {.delivered = 100});
  add_second(1026, {.lost = 1});
  const std::vector<Series> all = counters.series();
  const PacketTotals own = std::ranges::find(all, "s2", &Series::dst_site)->totals;
  EXPECT_EQ(own.down_seconds, 6);
  EXPECT_EQ(own.up_seconds, 1);
  EXPECT_EQ(own.estimated_delivered, 1600);
}

TEST_F(Pooling, LostSamplesAreNoDownTimeWhileOtherPacketsPass) {
  match::Entry entry{.from = "p0", .path = {.counts = {.lost = 1}}, .circumstances = {{.one_in = 16}}};
  for (Second time = 0; time < 30; ++time) {
    entry.passed = time < 20;
    counters.add({time, "s0", "s1", 0, {}, {{.settled = true, .entries = {entry}}}}, *network);
  }
  EXPECT_EQ(counters.series().at(0).totals.up_seconds, 20);
  EXPECT_EQ(counters.series().at(0).totals.down_seconds, 10);
}

TEST_F(Pooling, StrayDownSecondsStayInThePool) {
  for (Second time = 0; time < 900; ++time) {
    match::Entry entry{.from = "p0", .circumstances = {{.one_in = 16}}};
    entry.passed = time % 100 > 1;
    entry.vanished = entry.passed ? 0 : 1;
    counters.add({time, "s0", "s2", 0, {}, {{.settled = true, .entries = {entry}}}}, *network);
  }
  ASSERT_THAT(counters.series(), ElementsAre(testing::Field(&Series::dst_site, "")));
  EXPECT_EQ(counters.series().at(0).totals.down_seconds, 18);
}

TEST_F(Pooling, RepeatsAreCountedApartFromPackets) {
  const match::Entry entry{.from = "p0", .path = {.counts = {.delivered = 2, .repeats = 3}}, .circumstances = {{}}};
  counters.add({0, "s0", "s1", 0, {}, {{.settled = true, .entries = {entry}}}}, *network);
  EXPECT_EQ(counters.series().at(0).totals.repeats, 3);
  EXPECT_THAT(sent_to(), ElementsAre(Pair("s1", 2)));
}

TEST_F(Pooling, ALoneSampleDoesNotCountAsSteady) {
  for (const uint32_t samples : {1, 1, 2}) {
    match::Entry entry{.from = "p0", .path = {.counts = {.delivered = samples}}, .circumstances = {{.one_in = 16}}};
    entry.path.timed = samples;
    entry.delays_us.assign(samples, 1000);
    counters.add({0, "s0", "s1", 0, {}, {{.settled = true, .entries = {entry}}}}, *network);
  }
  EXPECT_EQ(counters.series().at(0).totals.compared, 32);
}

TEST_F(Pooling, AnOutageThatLosesNoSampleTakesItsPathOutOfThePool) {
  for (const Second time : {1001, 1002, 1004, 1007, 1013}) {
    match::Entry entry{.from = "p0", .circumstances = {{.one_in = 256}}};
    entry.vanished = time == 1001 ? 3 : 1;
    counters.add({time, "s0", "s2", 0, {}, {{.settled = true, .entries = {entry}}}}, *network);
  }
  const std::vector<Series> all = counters.series();
  const auto own = std::ranges::find(all, "s2", &Series::dst_site);
  ASSERT_NE(own, all.end());
  EXPECT_EQ(own->totals.down_seconds, 5);
}

TEST_F(Pooling, AnOutageCountsWholeInAnyOrderAndOnAnyCollectors) {
  const match::Entry entry{.from = "p0", .path = {.counts = {.lost = 10}}, .circumstances = {{}}};
  std::array<Second, 5> times{1000, 1001, 1002, 1004, 1050};
  for (size_t first_elsewhere = 0; std::ranges::next_permutation(times).found; ++first_elsewhere) {
    std::array<PathCounters, 2> collectors;
    for (size_t place = 0; const Second time : times) {
      collectors.at(place++ < first_elsewhere % 6 ? 0 : 1)
          .add({time, "s0", "s1", 0, {}, {{.settled = true, .entries = {entry}}}}, *network);
    }
    uint64_t down = 0;
    for (const PathCounters& collector : collectors) {
      for (const Series& one : collector.series()) down += one.totals.down_seconds;
    }
    ASSERT_EQ(down, 5);
  }
}

TEST_F(Pooling, APathThatLeavesItsPoolTakesItsLastFiveMinutesAlong) {
  // Each loss is nearly paid off before the next, though together they pass the threshold of 1%.
  for (Second time = 600; time < 900; ++time) {
    const match::Entry entry{
        .from = "p0", .path = {.counts = {.delivered = 3, .lost = time % 25 == 0 ? 1U : 0U}}, .circumstances = {{}}};
    counters.add({time, "s0", "s2", 0, {}, {{.settled = true, .entries = {entry}}}}, *network);
  }
  const auto own_as_of = [&](Second now) {
    PacketTotals sum;
    for (Series& one : counters.series(now))
      sum += one.dst_site == "s2" ? one.totals += one.recently_pooled : PacketTotals();
    return sum;
  };
  EXPECT_EQ(own_as_of(899).lost, 12);
  EXPECT_EQ(own_as_of(899).delivered, 900);
  EXPECT_EQ(own_as_of(1200).lost, 3);
}

TEST_F(Pooling, APathThatLeavesItsPoolJustAfterATakeoverIsJudgedByItsRows) {
  PathCounters successor;
  for (Second time = 890; time < 900; ++time) {
    const match::Entry entry{
        .from = "p0", .path = {.counts = {.delivered = 100, .lost = time < 896 ? 0U : 20U}}, .circumstances = {{}}};
    successor.add({time, "s0", "s2", 0, {}, {{.settled = true, .entries = {entry}}}}, *network);
  }
  fakes::World world(1);
  fakes::Host& host = world.boot({Role::collector, "c1"});
  FakeService service(host);
  ClusterReader cluster(host, host, service, [] { return true; });
  Recount recount(host, cluster, host.steady_now() - 1h);
  Overview overview{.status = {.now = 903s, .newest_final = 899}, .network = network};
  const auto awaits_recount = [&](Second now) {
    std::vector<Series> series = successor.series(now);
    recount.take_over(overview, series);
    std::ignore = recount.breaches(overview);
    std::ignore = world.run_until([] { return false; }, 1s);
    return std::ranges::any_of(series, &Series::awaits_recount);
  };
  EXPECT_FALSE(awaits_recount(899)) << "no other collector has led its shard";
  EXPECT_THAT(service.queries, testing::IsEmpty());
  overview.status.shards_lately_led_elsewhere = {
      store::shard_of(config::Lane::between(config::id_of("s0"), config::id_of("s2")))};
  EXPECT_TRUE(awaits_recount(899));
  EXPECT_THAT(service.queries, testing::Not(testing::IsEmpty()));
  EXPECT_FALSE(awaits_recount(1200)) << "its own series now has all five minutes";
}

TEST_F(Pooling, EndToEndLeavesThePoolWithAnyOtherSegment) {
  const match::Entry whole{.from = "e0", .path = {.counts = {.delivered = 9970, .lost = 30}}, .circumstances = {{}}};
  match::Entry wan = whole;
  wan.path.counts.delivered = 70;
  counters.add({0,
                "s0",
                "s2",
                0,
                {},
                {{.settled = true, .entries = {wan}},
                 {.segment = match::Segment::end_to_end, .settled = true, .entries = {whole}}}},
               *network);
  EXPECT_THAT(sent_to(), ElementsAre(Pair("s2", 10'100)));
}

TEST_F(Pooling, TwoLegsOnOneCarrierHaveSeriesOfTheirOwn) {
  const match::Entry first{.from = "p0", .path = {.counts = {.delivered = 10}}, .circumstances = {{}}};
  match::Entry second = first;
  second.from = "p7";
  counters.add({0, "s0", "s1", 0, {}, {{.segment = match::Segment::leg, .settled = true, .entries = {first, second}}}},
               *network);
  EXPECT_THAT(counters.series(),
              testing::UnorderedElementsAre(testing::Field(&Series::hub, ""), testing::Field(&Series::hub, "s7")));
}

}  // namespace
}  // namespace sojourn::api
