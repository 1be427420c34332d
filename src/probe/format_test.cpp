// A probe's folder written by a release must open whole for ever (tests/fixtures/README.md).
#include <gmock/gmock.h>

#include "fakes/fixture.h"
#include "probe/orders.h"
#include "probe/probe_rig_test.h"

namespace sojourn::probe {
namespace {

constexpr Slot first = slot_at(fakes::World::start);
constexpr uint64_t records_per_batch = 50;

class ProbeFormat : public ProbeRig {
 protected:
  static std::string sourceless(int one_in = 1) { return network_text(one_in, "{ source = 'none' }"); }
};

class ReleasedSpool : public ProbeFormat, public testing::WithParamInterface<std::string> {};
INSTANTIATE_TEST_SUITE_P(, ReleasedSpool,
                         testing::Values("spool-v1", "spool-v2", "spool-v3", "spool-v4", "spool-v5", "spool-v5b",
                                         "spool-v6", "spool-v7", "spool-v8"));

/// A first run is cut off after 2 s, so it owes 3 s of batches. A second never hears a collector, so it cannot place
/// its own.
TEST_F(ProbeFormat, DISABLED_WriteFixture) {
  for (auto& [name, collector] : collectors) {
    collector->reached = batch::Milestone{1, 2, 3};
    collector->published = std::make_shared<batch::Directory>(batch::Directory{
        {{7, 0, sourceless()}}, {{"c4", {"192.0.2.4", 7441}}, {"c1", {"h", 1}}}, 9, {}, 2, {{config::id_of("p1")}}});
  }
  TestProbe& probe = add_probe(sourceless());
  probe.boot();
  world.run_for(2s);
  set_cut(probe, true);
  world.run_for(3s);
  probe.crash();
  probe.boot();
  world.run_for(5s);
  probe.host->crash(false);
  fakes::save_fixture("spool-v8", *probe.disk);
}

TEST_P(ReleasedSpool, GivesEveryBatchThatItOwes) {
  TestProbe& probe = add_probe(sourceless());
  fakes::load_fixture(GetParam(), *probe.disk);
  probe.packets_per_second = 0;
  world.run_for(20s);
  probe.boot();
  world.run_for(10s);

  RangeSet whole;
  for (const auto& [slot, header] : from(probe).batches) {
    if (header.records == records_per_batch) whole.add(slot - first);
  }
  std::string text;
  for (const SlotRange slots : whole) text += fmt::format("{}-{} ", slots.begin, slots.end);
  EXPECT_EQ(text, "7-19 20-39 ") << "each run lost the slot that it had not sealed";
  EXPECT_EQ(probe.probe->view().spool.slots_lost, 0);
}

TEST_P(ReleasedSpool, RemembersTheClustersDirectory) {
  fakes::FakeDisk disk;
  fakes::load_fixture(GetParam(), disk);
  const Orders orders(world.boot({Role::probe, "p0"}), disk, "p0",
                      or_throw(config::parse_network(sourceless(16), "test")), {});
  EXPECT_EQ(orders.current().version, 7);
  EXPECT_EQ(orders.current().network->one_in, 1);
  EXPECT_EQ(format_endpoint(orders.collectors().at(0).address), "192.0.2.4:7441");
  EXPECT_EQ(orders.recollection().retirements.probes.size(), GetParam() >= "spool-v7" ? 1U : 0U);
}

}  // namespace
}  // namespace sojourn::probe
