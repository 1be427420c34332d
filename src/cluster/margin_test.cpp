#include "cluster/margin.h"

#include <gmock/gmock.h>

#include "cluster/rig_test.h"

namespace sojourn::cluster {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

TEST(Margin, IsSpentByADeadCollectorUntilItsShardsHaveBeenCopied) {
  Rig rig(1, 4, 2);
  rig.all_go_live();
  rig.world.run_for(3s);
  EXPECT_EQ(rig.status("c1").margin.collectors, 1);
  rig.crash("c4", true);
  rig.world.run_for(2s);
  const Status status = rig.status("c1");
  EXPECT_EQ(status.margin.collectors, 0);
  EXPECT_THAT(status.margin.shards_short_of_copies, SizeIs(36));
  EXPECT_THAT(status.problems,
              Contains("c1 finds 36 of 48 shards short of a copy, on c4; there is no failure to spare"));
  rig.world.run_for(75s);
  EXPECT_EQ(rig.status("c1").margin.collectors, 1);
  EXPECT_THAT(rig.status("c1").margin.problems, IsEmpty());
}

TEST(Margin, IsNoProblemWhereThereNeverWasOne) {
  for (const int collectors : {1, 2}) {
    Rig rig(1, collectors, 2);
    rig.world.run_for(5s);
    EXPECT_EQ(rig.status("c1").margin.collectors, 0);
    EXPECT_THAT(rig.status("c1").problems, IsEmpty());
  }
}

TEST(Margin, IsNoneInTwoZonesSinceAnyFailureStopsSaving) {
  for (const auto& [zones, spare] : {std::pair(1, 1), {2, 0}, {3, 1}}) {
    Rig rig(1, 4, 2, zones);
    rig.all_go_live();
    rig.world.run_for(3s);
    EXPECT_EQ(rig.status("c1").margin.collectors, spare);
    rig.crash("c2", true);
    rig.world.run_for(5s);
    EXPECT_EQ(rig.status("c1").margin.collectors, spare - 1);
    EXPECT_EQ(rig.servers["c1"].collector->self().ready, spare > 0);
  }
}

Margin margin_of(const MarginGauge& gauge) {
  Status status{"c1"};
  gauge.describe(status);
  return status.margin;
}

TEST(Margin, ACopyInReachCountsUntilItHasBeenBehindForAWhile) {
  const std::vector<Seat> seats{{{"c1"}}, {{"c2"}}, {{"c3"}}};
  ShardRecords records;
  for (ShardRecord& record : records) record.placement.replicas = {"c1", "c2", "c3"};
  SoundCopies sound{{"c1", all_shards}, {"c2", all_shards}, {"c3", all_shards & ~only(7)}};
  MarginGauge gauge;
  gauge.note_copies(seats, records, sound, 10s);
  gauge.note_copies(seats, records, sound, 12s);
  EXPECT_EQ(margin_of(gauge).collectors, 1);
  gauge.note_copies(seats, records, sound, 13s);
  EXPECT_THAT(margin_of(gauge).shards_short_of_copies, ElementsAre(7));
  sound.erase("c2");
  gauge.note_copies(seats, records, sound, 13s);
  EXPECT_EQ(margin_of(gauge).collectors, -1);
  EXPECT_THAT(margin_of(gauge).problems, ElementsAre(HasSubstr("on c2, c3; too few are left")));
}

TEST(Margin, IsSpentOnceOnlyOneReplicaReachesEtcd) {
  const std::vector<Seat> seats{{{"c1"}}, {{"c2"}}, {{"c3"}}};
  ShardRecords records;
  for (ShardRecord& record : records) record.placement.replicas = {"c1", "c2", "c3"};
  MarginGauge gauge;
  gauge.note_copies(seats, records, {{"c1", all_shards}, {"c2", all_shards}, {"c3", all_shards}}, 10s);
  const auto margin_without = [&](size_t cut_off) {
    Status status{"c1"};
    for (const Seat& seat : seats) {
      const bool reaches_etcd = status.collectors.size() >= cut_off;
      status.collectors.push_back({.name = seat.member.name, .reachable = true, .reaches_etcd = reaches_etcd});
    }
    gauge.describe(status);
    return status.margin;
  };
  EXPECT_EQ(margin_without(1).collectors, 1);
  EXPECT_THAT(margin_without(1).shards_short_of_copies, IsEmpty());
  EXPECT_EQ(margin_without(2).collectors, 0);
  EXPECT_THAT(margin_without(2).shards_short_of_copies, SizeIs(shard_count));
  EXPECT_THAT(margin_without(2).problems, ElementsAre(HasSubstr("which c1, c2 cannot; there is no failure to spare")));
  EXPECT_THAT(margin_without(3).problems, IsEmpty());
}

TEST(Margin, EtcdNeedsMostOfThoseThatVote) {
  const auto spare = [](std::vector<EtcdMember> members) {
    MarginGauge gauge;
    gauge.note_etcd(std::move(members));
    return margin_of(gauge).etcd_members;
  };
  const EtcdMember up;
  const EtcdMember dead{.fault = "refused"};
  const EtcdMember joining{.votes = false, .fault = "joining"};
  EXPECT_EQ(spare({}), std::nullopt);
  EXPECT_EQ(spare({up, up, dead}), 0);
  EXPECT_EQ(spare({up, dead, dead}), -1);
  EXPECT_EQ(spare({up, up, up, joining}), 1);
  EXPECT_EQ(spare({up, up, up, up, dead}), 1);
}

}  // namespace
}  // namespace sojourn::cluster
