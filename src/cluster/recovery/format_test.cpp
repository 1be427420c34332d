// What level 2 records of a loss must read the same for ever (tests/fixtures/README.md).
#include <gmock/gmock.h>

#include "cluster/recovery/restoring_test.h"
#include "fakes/fixture.h"

namespace sojourn::cluster {
namespace {

using match::Segment;

/// For each 10 s from the 20th on: `r` if it has a sum, `l` if it is named as lost, and `b` for both.
std::string sums_of(Rig& rig, const char* src, const char* dst, Segment segment) {
  std::string text;
  for (Second start = rig_start + 20; start < rig_start + 90; start += 10) {
    const results::Answer answer = rig.ask(
        "c1", {.start = start, .end = start + 10, .step = 10, .src_site = src, .dst_site = dst, .segment = segment});
    text +=
        "-rlb"[(answer.rows.empty() ? 0 : 1) + (has_any(answer.unavailable, {results::Omission::Kind::lost}) ? 2 : 0)];
  }
  return text;
}

void expect_the_same_answers(Rig& rig) {
  EXPECT_EQ(sums_of(rig, "s0", "s1", Segment::wan), "rrrllrr");
  EXPECT_EQ(sums_of(rig, "s1", "s0", Segment::egress), "rrrllll");
  EXPECT_EQ(sums_of(rig, "s0", "s2", Segment::wan), "rrrllrr");
}

TEST(LossesFormat, DISABLED_WriteFixture) {
  Restoring rig;
  for (auto& [name, probe] : rig.probes) probe.started = fakes::World::start;
  rig.probes["s1-e"].cut = true;
  rig.world.run_for(24s);
  const auto older = rig.backup();
  or_throw(rig.order(order::Retire{"s1-e"}));
  rig.world.run_for(20s);
  auto newer = rig.backup();
  rig.world.run_for(5s);
  rig.lose_etcd_and_power();
  for (auto& [name, probe] : rig.probes) probe.cut = true;
  rig.world.run_for(30s);
  for (auto& [name, server] : rig.servers) server.disk = older->clone();
  rig.start_all();
  for (const char* name : {"s0-e", "s0-h", "s1-h"}) rig.probes[name].cut = false;
  or_throw(rig.order(order::Recover{}));
  or_throw(rig.order(order::Retire{"s1-e"}));
  for (const char* name : {"s2-e", "s2-h"}) rig.probes[name].cut = false;
  rig.world.run_for(15s);
  rig.crash("c2", false);
  rig.servers["c2"].disk = std::move(newer);
  rig.start("c2");
  rig.world.run_for(10s);
  expect_the_same_answers(rig);
  fakes::save_fixture("losses-v8", *rig.backup());
}

class ReleasedLosses : public testing::TestWithParam<std::string> {};
INSTANTIATE_TEST_SUITE_P(, ReleasedLosses, testing::Values("losses-v7", "losses-v8"));

TEST_P(ReleasedLosses, AreNamedAsTheyWere) {
  fakes::FakeDisk saved;
  fakes::load_fixture(GetParam(), saved);
  const Charter charter = or_throw(decode_charter(or_throw(load_whole(saved, "charter"))->view()));
  const config::ProbeId dead = config::id_of("s1-e");
  EXPECT_THAT(charter.lost.at(0).retirements.value.probes, testing::ElementsAre(dead));
  EXPECT_TRUE(charter.lost.at(0).is_witnessed(dead));
  EXPECT_TRUE(charter.unaccounted.value.contains(dead));
  const auto copy = saved.clone();
  const auto tip = or_throw(store::Archive::open(*copy))
                       ->tip(store::shard_of(config::Lane::between(config::id_of("s0"), config::id_of("s1"))));
  EXPECT_FALSE(tip->final_ranges.lost_parts.parts.empty());
  EXPECT_EQ(tip->final_ranges.lost_parts.turned_up.size(), 1U);

  Restoring rig;
  rig.lose_etcd_and_power();
  for (auto& [name, probe] : rig.probes) probe.live = false;
  rig.world.run_for(10min);
  for (auto& [name, server] : rig.servers) server.disk = saved.clone();
  rig.start_all();
  or_throw(rig.order(order::Recover{}));
  rig.world.run_for(5s);
  expect_the_same_answers(rig);
}

}  // namespace
}  // namespace sojourn::cluster
