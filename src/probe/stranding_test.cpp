// A clock that runs ahead for a moment must cost that moment, and not all the time that it skipped.
#include <gmock/gmock.h>

#include "probe/probe_rig_test.h"

namespace sojourn::probe {
namespace {

using packet::CaptureKind;

class FastClock : public ProbeRig, public testing::WithParamInterface<std::tuple<CaptureKind, Nanos>> {
 protected:
  FastClock() { probe.settings.capture = std::get<CaptureKind>(GetParam()); }

  void set_probe_clock(Nanos offset) { probe.host->set_clock_offset(probe.clock_offset = offset); }
  void set_collector_clocks(Nanos offset) {
    for (const auto& [name, collector] : collectors) collector->host.set_clock_offset(offset);
  }

  /// Every slot is accounted for, and the last few seconds are whole and healthy.
  void expect_measuring_after(Nanos patience) {
    world.run_for(patience);
    const Nanos since = world.now();
    world.run_for(5s);
    EXPECT_TRUE(current(probe));
    for (Slot slot = slot_at(since); slot < slot_at(world.now() - 1s); ++slot) {
      ASSERT_TRUE(from(probe).batches.contains(slot));
      EXPECT_NEAR(from(probe).batches.at(slot).records, 50, 1);
      EXPECT_THAT(from(probe).batches.at(slot).unhealthy, testing::IsEmpty());
    }
    EXPECT_EQ(from(probe).status.unhealthy, std::nullopt);
    EXPECT_EQ(from(probe).status.clock_problem, "");
    EXPECT_LT(from(probe).status.unacknowledged_batches, 4);
  }

  const Nanos lead = std::get<Nanos>(GetParam());
  TestProbe& probe = add_probe();
};
INSTANTIATE_TEST_SUITE_P(, FastClock,
                         testing::Combine(testing::Values(CaptureKind::interface, CaptureKind::stream),
                                          testing::Values(Nanos(30s), Nanos(2min), Nanos(24h))));

TEST_P(FastClock, CostsOnlyItsOwnSeconds) {
  probe.boot();
  world.run_for(5s);
  set_probe_clock(lead);
  world.run_for(6s);
  set_probe_clock(0s);
  expect_measuring_after(9s);
  EXPECT_LT(from(probe).batches.rbegin()->first, slot_at(world.now()));
  probe.crash();
  probe.boot();
  expect_measuring_after(3s);
}

TEST_P(FastClock, ForAMomentIsUndoneRightAfterItsLastBatch) {
  probe.boot();
  world.run_for(5s);
  set_probe_clock(lead);
  world.run_for(2s);
  set_probe_clock(0s);
  // A short leap is sealed as batches throughout, and any of the next 6 s may have been sent.
  expect_measuring_after(lead < 1min ? 7s : 4s);
}

TEST_P(FastClock, AtTheStartIsUndoneByTheNextRun) {
  probe.clock_offset = lead;
  probe.boot();
  world.run_for(6s);
  probe.crash();
  probe.clock_offset = 0s;
  probe.boot();
  expect_measuring_after(3s);
}

TEST_P(FastClock, SparesTheBacklogAndShowsInTheStatus) {
  set_cut(probe, true);
  probe.boot();
  const Slot first = slot_at(world.now());
  world.run_for(10s);
  set_probe_clock(lead);
  world.run_for(6s);
  set_probe_clock(0s);
  world.run_for(3s);
  EXPECT_EQ(probe.probe->view().status.unhealthy, Reason::clock_step);
  EXPECT_THAT(probe.probe->view().status.clock_problem, testing::HasSubstr("frames are skipped"));
  set_cut(probe, false);
  expect_measuring_after(20s);
  for (Slot slot = first + 1; slot < first + 38; ++slot) EXPECT_NEAR(from(probe).batches.at(slot).records, 50, 1);
}

TEST_P(FastClock, IsUndoneThoughTheCollectorsSharedIt) {
  probe.boot();
  world.run_for(5s);
  for (const Nanos offset : {lead, 0ns}) {
    set_probe_clock(offset);
    set_collector_clocks(offset);
    world.run_for(6s);
  }
  world.run_for(lead < 1min ? lead + 5s : 15s);
  EXPECT_NEAR(from(probe).batches.at(slot_at(world.now() - 2s)).records, 50, 1);
}

TEST_P(FastClock, IsNotAssumedOfAProbeWhoseCollectorsAreSlow) {
  probe.boot();
  world.run_for(5s);
  const Slot first = slot_at(world.now());
  set_collector_clocks(-lead);
  world.run_for(30s);
  set_collector_clocks(0s);
  expect_measuring_after(10s);
  for (Slot slot = first; slot < first + 120; ++slot) EXPECT_NEAR(from(probe).batches.at(slot).records, 50, 1);
}

using SourcelessProbe = ProbeRig;

TEST_F(SourcelessProbe, ReturnsFromWhereItsCollectorsLedIt) {
  TestProbe& probe = add_probe(network_text(1, "{ source = 'none' }"));
  probe.boot();
  world.run_for(5s);
  for (const Nanos offset : {24h, 0h}) {
    for (const auto& [name, collector] : collectors) collector->host.set_clock_offset(offset);
    world.run_for(10s);
  }
  ASSERT_GT(from(probe).batches.rbegin()->first, slot_at(world.now() + 1h));
  world.run_for(15s);
  EXPECT_NEAR(from(probe).batches.at(slot_at(world.now() - 2s)).records, 50, 2);
}

/// `recover` closes whatever no collector holds and no probe owes.
TEST_F(SourcelessProbe, OwesAllTimeSinceItsLastReceiptFromItsFirstStatusOn) {
  for (const Nanos spooling : {0s, 20s}) {
    TestProbe& probe = add_probe(network_text(1, "{ source = 'none' }"));
    const auto set_mood = [&](TestCollector::Mood mood, bool cut) {
      for (const auto& [name, collector] : collectors) {
        collector->mood = mood;
        world.set_cut(probe.settings.name, name, cut);
      }
    };
    set_mood(TestCollector::Mood::saving, false);
    probe.boot();
    world.run_for(5s + 200ms);
    probe.crash();
    const Slot first_owed = from(probe).covered.hull().end;
    world.run_for(30s);
    set_mood(TestCollector::Mood::refusing, true);
    probe.boot();
    world.run_for(spooling);
    set_mood(TestCollector::Mood::refusing, false);
    from(probe).status = {};
    ASSERT_TRUE(world.run_until([&] { return from(probe).status.origin != 0; }, 10s));
    for (int step = 0; step < 80; ++step, world.run_for(100ms)) {
      const batch::ProbeStatus& status = from(probe).status;
      ASSERT_LE(status.oldest_unacknowledged.value_or(latest_slot), first_owed) << step;
      ASSERT_GE(first_owed + static_cast<Slot>(status.unacknowledged_batches), slot_at(world.now() - 3s)) << step;
    }
  }
}

using AilingSpool = ProbeRig;

TEST_F(AilingSpool, OwesWhatItHasYetToSave) {
  for (const bool hangs : {false, true}) {
    for (const Nanos healthy : {0s, 3s}) {
      SCOPED_TRACE(fmt::format("hangs: {}, after {} s", hangs, healthy / 1s));
      TestProbe& probe = add_probe();
      probe.boot();
      const Slot began = slot_at(world.now());
      world.run_for(healthy);
      hangs ? probe.host->set_pool_delay(Pool::disk, 1000h) : probe.disk->set_failing(true);
      world.run_for(10s);
      const Slot first_owed = std::max(began, from(probe).covered.hull().end);
      const batch::ProbeStatus& status = from(probe).status;
      EXPECT_LE(status.oldest_unacknowledged.value_or(latest_slot), first_owed);
      EXPECT_GE(first_owed + static_cast<Slot>(status.unacknowledged_batches), slot_at(world.now() - 2s));
    }
  }
}

}  // namespace
}  // namespace sojourn::probe
