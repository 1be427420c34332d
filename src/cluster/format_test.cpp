// A collector's folder written by a release must open whole for ever (tests/fixtures/README.md).
#include <gmock/gmock.h>

#include "base/record_file.h"
#include "cluster/rig_test.h"
#include "fakes/fixture.h"

namespace sojourn::cluster {
namespace {

using results::RowKind;

constexpr Second begin = rig_start - 70;
constexpr Second end = begin + 10;
/// The probes go on for the loss wait, so that the last losses are certain.
constexpr Second capture_end = end + 3;
constexpr Nanos written_after = 200s;
constexpr Format registry_format{"the fixture of etcd", 1};
const std::string late_probe = "s2-h";

/// Three sites have reported, but for one probe. So there are final rows, and saved input that still waits.
TEST(CollectorFormat, DISABLED_WriteFixture) {
  Rig rig(1, 1, 3);
  ASSERT_TRUE(rig.order(order::Apply{"next.toml", network_text(3) + "# It withdraws the first.\n"}));
  for (const auto& [name, probe] : rig.probes) {
    if (name != late_probe) rig.replay(name, begin, capture_end);
  }
  rig.world.run_for(written_after - 15s);
  ASSERT_TRUE(rig.order(order::Retire{"s0-e"}));
  ASSERT_EQ(rig.unacknowledged(), 0);
  rig.crash("c1", false);
  fakes::save_fixture("collector-v8", *rig.servers["c1"].disk);
  fakes::FakeDisk registry;
  or_throw(save_whole(registry, "entries", pack(registry_format, rig.world.etcd().entries)));
  fakes::save_fixture("etcd-v8", registry);
}

class ReleasedCollector : public testing::TestWithParam<std::string> {
 protected:
  ReleasedCollector() {
    rig.crash("c1", true);
    rig.fit_new_disk("c1");
    rig.world.run_for(written_after);
    fakes::load_fixture("collector-" + GetParam(), *rig.servers["c1"].disk);
    rig.world.etcd().entries.clear();
  }

  /// "rows delivered lost" of the final rows from s0 to s1 on the wan, where every delay is 20.3 ms.
  std::string finished_path(RowKind kind, Second step) {
    results::Query query{.start = begin, .end = end, .src_site = "s0", .dst_site = "s1"};
    query.segment = results::Segment::wan;
    query.kind = kind;
    query.step = step;
    const results::Answer answer = rig.ask("c1", query);
    EXPECT_THAT(answer.unavailable, testing::IsEmpty());
    uint64_t rows = 0;
    uint64_t delivered = 0;
    uint64_t lost = 0;
    for (const results::Row& row : answer.rows) {
      if (row.state != results::State::final || !row.delay) continue;
      EXPECT_NEAR(row.delay->mean, 20'300, 1);
      EXPECT_EQ(row.flow.has_value(), kind == RowKind::flow);
      ++rows;
      delivered += row.delivered;
      lost += row.lost;
    }
    return fmt::format("{} {} {}", rows, delivered, lost);
  }

  void expect_results_and_then_input() {
    for (const RowKind kind : {RowKind::path, RowKind::flow}) {
      EXPECT_EQ(finished_path(kind, 1), "10 115 5");
      EXPECT_EQ(finished_path(kind, 10), "1 115 5");
    }
    EXPECT_NE(rig.fault_in("c1", begin, end), "");
    rig.replay(late_probe, begin, capture_end);
    EXPECT_EQ(rig.await_final("c1", begin, end, 20s), "");
    const Status status = rig.status("c1");
    EXPECT_THAT(status.problems, testing::IsEmpty());
    EXPECT_EQ(status.probes.front().retired, GetParam() >= "v5b");
  }

  Rig rig{2, 1, 3};
};
INSTANTIATE_TEST_SUITE_P(, ReleasedCollector, testing::Values("v1", "v2", "v3", "v4", "v5", "v5b", "v6", "v7", "v8"));

TEST_P(ReleasedCollector, OpensBesideItsEtcd) {
  fakes::FakeDisk registry;
  fakes::load_fixture("etcd-" + GetParam(), registry);
  const SharedBytes entries = or_throw(load_whole(registry, "entries")).value_or(SharedBytes());
  rig.world.etcd().entries = or_throw(unpack<Registry::Entries>(registry_format, entries));
  rig.start("c1");
  ASSERT_TRUE(rig.await_settled(10s));
  expect_results_and_then_input();
}

TEST_P(ReleasedCollector, HoldsAllThatRebuildsEtcd) {
  rig.start("c1");
  rig.world.run_for(2s);
  or_throw(rig.order(order::Recover{}));
  ASSERT_TRUE(rig.await_settled(10s));
  expect_results_and_then_input();
}

}  // namespace
}  // namespace sojourn::cluster
