// The backlog of sites that return holds up no path that stayed in touch, though scouts are late meanwhile.
#include <gtest/gtest.h>

#include "cluster/notices/unscouted.h"
#include "cluster/rig_test.h"
#include "match/notices/late_scouts.h"

namespace sojourn::cluster {
namespace {

TEST(Unscouted, CrossesABeatAndIsAllOwedByAnOlderRelease) {
  constexpr Second now = 1'800'000'000;
  const Unscouted said{SlotRange{now - 30, latest_slot}, SlotRange{now, latest_slot}};
  constexpr Format format{"a test's seconds", 1};
  const auto heard = Unscouted::from_a_beat(or_throw(unpack<RangeSet>(format, pack(format, said.for_a_beat()))));
  EXPECT_EQ(heard.all, said.all);
  EXPECT_EQ(heard.owed, said.owed);
  EXPECT_EQ(Unscouted::from_a_beat(said.all).owed, said.all);
}

/// Eight sites of ten return, and jobs then take up to `longest_job`. Times a lossy path between the other two.
void expect_no_holdup(Nanos longest_job, std::optional<Nanos> collector_dies_after) {
  Rig rig{1, 3, 10};
  const std::string tap = "s1-h";
  bool is_told = false;
  std::function<void(Slot)> seal = [&](Slot slot) {
    batch::Batch batch = rig.batch_of(tap, slot);
    if (is_told) batch.header.notices = {match::word_of_late_scouts({slot - 4 * slots_per_second, slot + 1})};
    rig.offer(tap, std::move(batch));
    rig.world.schedule(start_of(slot + 2) - rig.world.now(), [&, slot] { seal(slot + 1); });
  };
  rig.all_go_live();
  rig.probes[tap].live = false;
  seal(slot_at(rig.world.now()) - 1);
  rig.world.run_for(10s);
  for (auto& [name, probe] : rig.probes) probe.cut = probe.site >= 2;
  rig.world.run_for(30s);

  const Second begin = rig.now() - 4;
  for (auto& [name, probe] : rig.probes) {
    if (!std::exchange(probe.cut, false)) continue;
    for (auto& [key, waiting] : probe.unacknowledged) {
      if (waiting.second == 0ns) std::get<batch::Batch>(waiting.first).header.out_of_touch = true;
    }
  }
  is_told = true;
  for (auto& [name, server] : rig.servers) server.host->set_pool_delay(Pool::compute, longest_job);
  if (collector_dies_after) rig.world.schedule(*collector_dies_after, [&] { rig.crash("c3", false); });

  constexpr Second watched = 12;
  std::map<Second, Second> took;
  uint64_t lost = 0;
  while (std::ssize(took) < watched && rig.now() < begin + 60) {
    rig.world.run_for(1s);
    const Second asked = rig.now();
    for (const results::Row& row : rig.paths("c1", begin, begin + watched).rows) {
      if (row.src_site == "s0" && row.dst_site == "s1" && row.state == results::State::final &&
          took.try_emplace(row.time, asked - row.time - 1).second)
        lost += row.lost;
    }
  }
  EXPECT_EQ(std::ssize(took), watched);
  EXPECT_GT(lost, 0);
  for (const auto& [second, wait] : took) EXPECT_LT(wait, 10) << second - begin;
}

// These jobs leave just enough time for live seconds, and none for the backlog.
TEST(ReturningSites, HoldUpNoLossOnAPathThatStayedInTouch) { expect_no_holdup(1250ms, std::nullopt); }

TEST(ReturningSites, HoldUpNoLossWhenShardsChangeHands) { expect_no_holdup(400ms, 500ms); }

}  // namespace
}  // namespace sojourn::cluster
