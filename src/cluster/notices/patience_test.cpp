// How long losses wait for reviews, and what they are when the wait ends.
#include <gtest/gtest.h>

#include "cluster/rig_test.h"

namespace sojourn::cluster {
namespace {

class ReviewPatience : public testing::Test {
 protected:
  ReviewPatience() {
    rig.all_go_live();
    rig.keep_reading();
    rig.world.run_for(10s);
  }

  void cut(int site) {
    for (auto& [name, probe] : rig.probes) probe.cut |= probe.site == site;
  }

  /// Its probes then send what they have spooled, but for what they hold back for `held`.
  void bring_back(int site, Nanos held = 0s) {
    for (auto& [name, probe] : rig.probes) {
      if (probe.site != site) continue;
      probe.cut = false;
      for (auto& [key, waiting] : probe.unacknowledged) {
        // One that was on its way may have been saved.
        if (waiting.second == 0ns) std::get<batch::Batch>(waiting.first).header.out_of_touch = true;
        if (held > 0s) waiting.second = rig.world.now() + held;
      }
    }
  }

  /// How long it takes until the path from s0 to s1 is final for these seconds, with its losses found.
  Nanos time_to_final(SlotRange seconds) {
    const Nanos start = rig.world.now();
    for (; rig.world.now() - start < 70s; rig.world.run_for(250ms)) {
      std::vector<results::Row> rows = rig.paths("c1", seconds.begin, seconds.end).rows;
      std::erase_if(rows, [](const results::Row& row) {
        return row.src_site != "s0" || row.dst_site != "s1" || row.state != results::State::final;
      });
      if (std::ssize(rows) < seconds.end - seconds.begin) continue;
      EXPECT_TRUE(std::ranges::any_of(rows, [](const results::Row& row) { return row.lost > 0; }));
      EXPECT_TRUE(std::ranges::all_of(rows, [](const results::Row& row) { return row.unknown == 0; }));
      break;
    }
    return rig.world.now() - start;
  }

  /// Cuts s1 off, and returns the seconds of the cut once it is back.
  SlotRange outage(Nanos length) {
    const Second begin = rig.now();
    cut(1);
    rig.world.run_for(length);
    bring_back(1);
    return {begin, rig.now()};
  }

  Rig rig{1, 3, 3};
};

TEST_F(ReviewPatience, ABacklogIsSoonFinalBesideADeadSite) {
  cut(2);
  rig.world.run_for(20s);
  EXPECT_LT(time_to_final(outage(30s)) / 1s, 15);
}

TEST_F(ReviewPatience, ABacklogIsFinalWithinAMinuteBesideASiteThatIsSlowToCatchUp) {
  cut(2);
  const SlotRange seconds = outage(30s);
  bring_back(2, 1h);
  EXPECT_LT(time_to_final(seconds) / 1s, 40);
}

TEST_F(ReviewPatience, ALiveSecondIsOnTimeBesideASiteThatIsSlowToCatchUp) {
  cut(2);
  rig.world.run_for(30s);
  bring_back(2, 1h);
  rig.world.run_for(5s);
  EXPECT_LT(time_to_final(outage(3s)) / 1s, 9);
}

TEST_F(ReviewPatience, TheLastSecondsOfABacklogWaitForASiteThatIsCatchingUp) {
  cut(2);
  const SlotRange seconds = outage(30s);
  bring_back(2, 20s);
  EXPECT_GE(time_to_final({seconds.end - 3, seconds.end}) / 1s, 20);
}

/// The path from s0 to s1 has all its reports, and its losses wait for a review that s2's backlog keeps open.
class OpenReview : public ReviewPatience {
 protected:
  OpenReview() {
    cut(2);
    seconds = outage(30s);
    bring_back(2, 1h);
    rig.world.run_for(15s);
  }

  SlotRange seconds;
};

TEST_F(OpenReview, IsNamedInTheStatus) {
  std::vector<Holdup> holdups = rig.status("c1").holdups;
  std::erase_if(holdups, [](const Holdup& one) { return one.site == "s2" || one.other_site == "s2"; });
  ASSERT_EQ(holdups.size(), 1U);
  EXPECT_EQ(holdups[0].why, "a review for leaky taps is open");
}

TEST_F(OpenReview, DISABLED_IsNamedInAnOverdueRow) {
  for (const results::Row& row : rig.paths("c1", seconds.begin, seconds.end).rows)
    EXPECT_TRUE(row.state == results::State::final || !row.waiting_for.empty()) << row.time - seconds.begin;
}

TEST_F(ReviewPatience, ABacklogOutlastsEtcdAndACollector) {
  const SlotRange seconds = outage(30s);
  for (const auto& [name, server] : rig.servers) rig.world.set_cut(name, fakes::etcd_name, true);
  rig.world.run_for(10s);
  rig.crash("c2", true);
  for (const auto& [name, server] : rig.servers) rig.world.set_cut(name, fakes::etcd_name, false);
  for (const char* name : {"c1", "c3"}) EXPECT_EQ(rig.await_final(name, seconds.begin, seconds.end, 20s), "");
}

// Another collector may not have read the review, and would take the loss back.
TEST_F(ReviewPatience, ALossThatRestsOnAReviewIsPendingUntilItIsFinal) {
  const SlotRange seconds = outage(20s);
  const std::string key = fmt::format("review/{}", config::id_of("s1-h"));
  for (const auto& [name, server] : rig.servers) server.host->set_pool_delay(Pool::disk, 400ms);
  while (!rig.world.etcd().entries.contains(key) && rig.now() < seconds.end + 30) rig.world.run_for(1ms);
  rig.world.run_for(20ms);
  for (const auto& [name, server] : rig.servers) {
    rig.world.set_cut(name, fakes::etcd_name, true);
    server.host->set_pool_delay(Pool::disk, 1ms);
  }
  rig.world.run_for(8s);
  uint64_t pending = 0;
  for (const results::Row& row : rig.paths("c1", seconds.begin, seconds.end).rows) {
    // The last seconds of the other path may not be final yet, and their losses rest on no review.
    if (row.state == results::State::final || (row.src_site != "s1" && row.dst_site != "s1")) continue;
    EXPECT_EQ(row.lost, 0) << row.src_site << " to " << row.dst_site << " at " << row.time - seconds.begin;
    pending += row.pending;
  }
  EXPECT_GT(pending, 0);
}

TEST_F(ReviewPatience, ThoseThatEtcdHasLostAreWrittenBack) {
  EXPECT_LT(time_to_final(outage(20s)) / 1s, 10);
  Registry::Entries& entries = rig.world.etcd().entries;
  const std::string key = fmt::format("review/{}", config::id_of("s1-h"));
  rig.world.run_for(10s);
  const std::string review = entries.at(key);
  entries.erase(key);
  cut(2);
  rig.world.run_for(10s);
  bring_back(2);
  rig.world.run_for(10s);
  EXPECT_EQ(entries[key], review);
}

}  // namespace
}  // namespace sojourn::cluster
