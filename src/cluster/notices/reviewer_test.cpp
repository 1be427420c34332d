#include <gtest/gtest.h>

#include "cluster/rig_test.h"
#include "match/notices/review.h"

namespace sojourn::cluster {
namespace {

/// A collector that was away pulls a batch only for the shards that still read it.
TEST(Reviewer, WaitsForNoInputThatItHasOnlyForSomeShards) {
  for (const char* away : {"c1", "c2", "c3", "c4"}) {
    Rig rig(1, 4, 3);
    rig.all_go_live();
    rig.world.run_for(10s);
    rig.world.etcd().available = false;
    rig.crash(away, false);
    const Second cut_at = rig.now();
    for (auto& [name, probe] : rig.probes) probe.cut = true;
    rig.world.run_for(6s);
    for (auto& [name, probe] : rig.probes) {
      for (auto& [key, owed] : probe.unacknowledged) std::get<batch::Batch>(owed.first).header.out_of_touch = true;
      probe.cut = false;
    }
    rig.world.run_for(5s);
    rig.start(away);
    rig.world.run_for(10s);
    rig.world.etcd().available = true;
    EXPECT_EQ(rig.await_final("c1", cut_at, cut_at + 10, 15s), "") << away;
  }
}

class StoredReviews : public testing::Test {
 protected:
  StoredReviews() {
    rig.all_go_live();
    rig.world.run_for(10s);
  }

  /// Cuts every probe off for a while, and returns the first fault in those seconds' rows.
  std::string outage() {
    const Second cut_at = rig.now();
    for (auto& [name, probe] : rig.probes) probe.cut = true;
    rig.world.run_for(2s);
    for (auto& [name, probe] : rig.probes) {
      for (auto& [key, owed] : probe.unacknowledged)
        std::get<batch::Batch>(owed.first).header.out_of_touch |= owed.second == 0ns;
      probe.cut = false;
    }
    return rig.await_final("c1", cut_at, cut_at + 2, 15s);
  }

  std::string plant(const std::string& probe, Nanos age) {
    match::Review review;
    review.closed.add(rig.now() - age / 1s);
    const Bytes value = pack(Format{"a tap's review", 1}, std::pair(config::id_of(probe), review));
    return entries.insert_or_assign(fmt::format("review/{}", config::id_of(probe)), text_of(value)).first->first;
  }

  [[nodiscard]] std::set<std::string> keys() const {
    std::set<std::string> found;
    for (const auto& [key, value] : entries) {
      if (key.starts_with("review/")) found.insert(key);
    }
    return found;
  }

  Rig rig{1, 3, 3};
  Registry::Entries& entries = rig.world.etcd().entries;
};

TEST_F(StoredReviews, GoAWeekAfterTheirProbe) {
  const std::string old = plant("long-gone", 8 * 24h);
  const std::string recent = plant("just-gone", 6 * 24h);
  EXPECT_EQ(outage(), "");
  EXPECT_FALSE(entries.contains(old));
  rig.world.run_for(10s);
  EXPECT_EQ(outage(), "");
  EXPECT_FALSE(entries.contains(old));
  EXPECT_TRUE(entries.contains(recent));
}

TEST_F(StoredReviews, AreNotAllReadForEachWrite) {
  EXPECT_EQ(outage(), "");
  // Whoever read this one would delete it.
  const std::string old = plant("long-gone", 8 * 24h);
  const Registry::Entries before = entries;
  EXPECT_EQ(outage(), "");
  EXPECT_TRUE(std::ranges::any_of(
      keys(), [&](const std::string& key) { return !before.contains(key) || before.at(key) != entries.at(key); }));
  EXPECT_TRUE(entries.contains(old));
}

TEST_F(StoredReviews, AreAllWrittenBackOnceOneIsFoundLost) {
  plant("just-gone", 1h);
  EXPECT_EQ(outage(), "");
  const std::set<std::string> before = keys();
  for (const std::string& key : before) entries.erase(key);
  EXPECT_EQ(outage(), "");
  rig.world.run_for(1s);
  EXPECT_TRUE(std::ranges::includes(keys(), before));
}

}  // namespace
}  // namespace sojourn::cluster
