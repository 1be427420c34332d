// Time is closed on the probes' word, and input for it comes all the same. Until then the collectors have had the very
// same input as when none will come, and must not leave rows waiting for that.
#include <gmock/gmock.h>

#include "cluster/rig_test.h"

namespace sojourn::cluster {
namespace {

using results::State;
using testing::Each;
using testing::Field;
using testing::IsEmpty;
using testing::Not;

using Contents = std::map<std::string, Bytes>;

/// All that the cluster knows.
Contents contents_of(Rig& rig) {
  Contents contents;
  for (const auto& [name, server] : rig.servers) {
    for (const FileInfo& file : or_throw(server.disk->list("")))
      contents[name + file.name] = or_throw(or_throw(server.disk->open(file.name))->read(0, file.size));
  }
  return contents;
}

/// `story` is told whether more input is on its way, and returns the query for the rows that it would add to.
void expect_the_same_and_final(const std::function<results::Query(Rig&, bool)>& story) {
  std::array<Contents, 2> contents;
  for (const bool more_comes : {false, true}) {
    Rig rig(1, 3, 2);
    const results::Query query = story(rig, more_comes);
    contents.at(more_comes ? 1 : 0) = contents_of(rig);
    EXPECT_THAT(rig.ask("c1", query).rows,
                testing::AllOf(Not(IsEmpty()), Each(Field(&results::Row::state, State::final))));
  }
  EXPECT_TRUE(contents[0] == contents[1]);
}

void go_live_on_new_folder(Rig& rig, const std::string& name) {
  Rig::Probe& probe = rig.probes[name];
  probe.origin = (probe.incarnation = rig.world.now() / 1ms) + 1;
  rig.go_live(name);
}

TEST(TwoTruths, AProbesOldFolderWasDestroyedOrIsOnlyUnmountedWithItsBacklog) {
  expect_the_same_and_final([](Rig& rig, bool has_backlog) {
    for (const auto& [name, probe] : rig.probes) go_live_on_new_folder(rig, name);
    rig.world.run_for(8s);
    const Second away = rig.now();
    Rig::Probe& probe = rig.probes["s1-h"];
    probe.cut = true;
    probe.live = has_backlog;
    rig.world.run_for(20s);
    EXPECT_EQ(probe.unacknowledged.size() > 40, has_backlog);
    probe.cut = false;
    go_live_on_new_folder(rig, "s1-h");
    rig.world.run_for(10s);
    return results::Query{.start = away + 2, .end = away + 15};
  });
}

TEST(TwoTruths, AStreamThatEndedShortlyBeforeTheRestIsOverOrBackOutOfReach) {
  expect_the_same_and_final([](Rig& rig, bool is_back) {
    const auto end_stream = [&rig](const std::string& name) {
      rig.probes[name].live = false;
      rig.offer(name,
                batch::Gap{config::id_of(name), {slot_at(rig.world.now()), latest_slot}, rig.probes[name].incarnation});
    };
    for (const auto& [name, probe] : rig.probes) go_live_on_new_folder(rig, name);
    rig.world.run_for(8s + slot_length / 2 - rig.world.now() % slot_length);
    const Second ended = rig.now();
    end_stream("s1-h");
    rig.world.run_for(1s);
    rig.probes["s1-h"].cut = true;
    if (is_back) rig.go_live("s1-h");
    rig.world.run_for(6s);
    for (const char* name : {"s0-e", "s0-h", "s1-e"}) end_stream(name);
    rig.world.run_for(10s);
    return results::Query{.start = ended + 2, .end = ended + 6};
  });
}

/// The collectors' clocks read the same in both, and so do the batches. Nor do the probes' own clocks agree with those.
TEST(TwoTruths, BatchesThatLookOldAreAReplayOrTheCollectorsClocksAreFarAhead) {
  constexpr Nanos lead = 2h;
  std::array<std::vector<results::Row>, 2> hours;
  for (const bool is_ahead : {false, true}) {
    Rig rig(1, 1, 2);
    rig.crash("c1", false);
    rig.world.run_for(is_ahead ? 20s : 20s + lead);
    rig.start("c1");
    rig.servers["c1"].host->set_clock_offset(is_ahead ? lead : 0ns);
    const SlotRange slots{first_slot_of(rig_start), first_slot_of(rig_start + 20)};
    for (const auto& [name, probe] : rig.probes) {
      rig.offer(name, batch::Gap{config::id_of(name), {earliest_slot, slots.begin}, probe.incarnation});
      for (Slot slot = slots.begin; slot < slots.end; ++slot) rig.offer(name, rig.batch_of(name, slot));
    }
    rig.world.run_for(5s);
    for (auto& [name, probe] : rig.probes) probe.cut = true;
    for (const auto& [name, probe] : rig.probes) or_throw(rig.order(order::Retire{name}));
    const results::Query hour{.start = rig_start, .end = rig_start + 3600, .step = 3600};
    for (const Nanos wait : {310s, 2s}) {
      rig.world.run_for(wait);
      hours.at(is_ahead ? 1 : 0) = rig.ask("c1", hour).rows;
    }
  }
  EXPECT_THAT(hours[0], testing::AllOf(Not(IsEmpty()), Each(Field(&results::Row::state, State::final))));
  EXPECT_TRUE(hours[0] == hours[1]);
}

TEST(TwoTruths, AMinuteThatIsAskedForHasOneCaptureOrASecondToCome) {
  expect_the_same_and_final([](Rig& rig, bool has_second) {
    constexpr Second minute = 1'400'000'040;
    for (const auto& [name, probe] : rig.probes) rig.replay(name, minute + 2, minute + 6);
    rig.world.run_for(5s);
    const results::Query query{.start = minute, .end = minute + 60, .step = 60};
    std::ignore = rig.ask("c1", query);
    rig.world.run_for(5s);
    for (auto& [name, probe] : rig.probes) {
      probe.cut = true;
      if (has_second) rig.replay(name, minute + 40, minute + 44);
    }
    return query;
  });
}

/// Only so many versions fit in the charter, so the oldest must go before anyone can know.
TEST(TwoTruths, AVersionThatIsForgottenHasNoCaptureOfItsTimeOrOneToCome) {
  expect_the_same_and_final([](Rig& rig, bool has_older) {
    for (size_t edit = 0; edit < most_revisions + 6; ++edit) {
      or_throw(rig.order(order::Apply{"edited.toml", fmt::format("{}# {}\n", network_text(2), edit)}));
      rig.world.run_for(1s);
    }
    const Second recent = rig.now() - 10;
    for (const auto& [name, probe] : rig.probes) rig.replay(name, recent, recent + 6);
    rig.world.run_for(10s);
    for (auto& [name, probe] : rig.probes) {
      probe.cut = true;
      if (has_older) rig.replay(name, rig_start - 600, rig_start - 590);
    }
    return results::Query{.start = recent, .end = recent + 2};
  });
}

}  // namespace
}  // namespace sojourn::cluster
