// A leak that only a slow collector can find gives no loss on the tap's other lanes.
#include <gtest/gtest.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include "batch/link/report_client.h"
#include "cluster/rig_test.h"

namespace sojourn::cluster {
namespace {

/// The parameter names the slow collector. Once it leaks, s1-h lacks a third of what leaves for s2. That explains what
/// it lacks from s0, though the lane of s0 and s1 cannot show it.
class LateScouts : public testing::TestWithParam<const char*> {
 protected:
  explicit LateScouts(int collectors = 3, MemoryGauge* gauge = nullptr)
      : quick(GetParam() == std::string("c1") && collectors > 1 ? "c2" : "c1"), rig(1, collectors, 3) {
    if (gauge != nullptr) {
      rig.crash(GetParam(), false);
      rig.servers[GetParam()].gauge = gauge;
      rig.start(GetParam());
    }
    rig.all_go_live();
    rig.probes[tap].live = false;
    seal(slot_at(rig.world.now()) - 1);
    fakes::Host& host = rig.world.boot({Role::probe, tap});
    const auto ignore = [](const auto&...) {};
    const auto hear = [this](const batch::Notice& notice) { notices.push_back(notice); };
    link.emplace(host, host.connect({quick, {"host", 1}}), batch::Hello{rig.probes[tap].incarnation, 1'000'000},
                 batch::ProbeStatus{.levels = levels_of_this_release()},
                 batch::ReportClient::Events{ignore, ignore, ignore, ignore, hear, ignore, ignore, ignore});
    rig.keep_reading();
    rig.world.run_for(20s);
  }

  void seal(Slot slot) {
    batch::Batch batch = rig.batch_of(tap, slot);
    for (batch::EncodedSlice& encoded : batch.slices) {
      if (second_of(slot) < leaks_from || encoded.peer != config::id_of("s2") ||
          encoded.direction != batch::Direction::outbound)
        continue;
      batch::Slice slice;
      ASSERT_TRUE(batch::decode_slice(encoded.bytes.view(), slice));
      slice.records.pop_back();
      slice.runs = {{slice.runs[0].flow, 0, 2}};
      encoded = {encoded.peer, encoded.direction, batch::encode_slice(slice)};
      batch.header.frames = --batch.header.records;
    }
    std::erase_if(notices, [&](const batch::Notice& notice) { return notice.slots.end + slots_per_second < slot; });
    batch.header.notices = notices;
    batch.header.out_of_touch = is_out_of_touch;
    if (is_out_of_touch) batch.header.notices.clear();
    rig.offer(tap, std::move(batch));
    if (link && link->open()) link->ping(std::nullopt);
    rig.world.schedule(start_of(slot + 2) - rig.world.now(), [this, slot] { seal(slot + 1); });
  }

  [[nodiscard]] bool lacks_one_from_s0(Slot slot) const {
    return std::ranges::any_of(rig.batch_of(tap, slot).slices, [](const batch::EncodedSlice& encoded) {
      batch::Slice slice;
      return encoded.peer == config::id_of("s0") && batch::decode_slice(encoded.bytes.view(), slice) &&
             slice.records.size() < 3;
    });
  }

  void strain(const std::string& name) {
    rig.servers[name].host->pause(200ms);
    rig.world.schedule(1700ms, [this, name] { strain(name); });
  }

  /// Returns a second from just before it.
  Second fail_over_under_strain(Nanos longest_job) {
    for (const auto& [name, server] : rig.servers) {
      if (name != GetParam()) strain(name);
    }
    rig.world.run_for(3s);
    notices.clear();
    rig.worst_time_to_final = 0s;
    for (const auto& [name, server] : rig.servers) server.host->set_pool_delay(Pool::compute, longest_job);
    rig.servers[GetParam()].host->pause(30s);
    return rig.now() - 2;
  }

  /// Each of the slow collector's jobs takes up to `longest`, for `lasting`, from `onset` after the leak begins.
  uint64_t lost_in_a_leak(
      Nanos longest, Nanos lasting, Nanos onset = 0s, const Task& at_onset = [] {}) {
    fakes::Host& slow = *rig.servers[GetParam()].host;
    for (leaks_from = rig.now() + 2; !lacks_one_from_s0(first_slot_of(leaks_from));) ++leaks_from;
    rig.world.run_for(std::chrono::seconds(leaks_from) + onset - rig.world.now());
    at_onset();
    slow.set_pool_delay(Pool::compute, longest);
    rig.world.run_for(lasting);
    slow.set_pool_delay(Pool::compute, 2ms);
    rig.world.run_for(25s);
    uint64_t lost = 0;
    uint64_t unknown = 0;
    for (const results::Row& row : rig.paths(quick, leaks_from, leaks_from + 10).rows) {
      EXPECT_EQ(row.state, results::State::final);
      if (row.src_site != "s0" || row.dst_site != "s1") continue;
      lost += row.lost;
      unknown += row.unknown;
    }
    EXPECT_GT(lost + unknown, 0);
    return lost;
  }

  const std::string tap = "s1-h";
  const std::string quick;
  Rig rig;
  std::optional<batch::ReportClient> link;
  std::vector<batch::Notice> notices;
  Second leaks_from = latest_slot;
  bool is_out_of_touch = false;
};

TEST_P(LateScouts, AreNotSpokenOfInACalmCluster) {
  notices.clear();
  EXPECT_FALSE(rig.world.run_until([&] { return !notices.empty(); }, 10s));
  EXPECT_EQ(lost_in_a_leak(2ms, 0s), 0);
}

TEST_P(LateScouts, GiveNoLossAtALiveProbe) {
  for (const auto& [name, server] : rig.servers) strain(name);
  rig.servers[GetParam()].host->set_pool_delay(Pool::compute, 4s);
  EXPECT_EQ(lost_in_a_leak(8s, 10s), 0);
}

TEST_P(LateScouts, AreNotMadeByAnEventLoopThatIsNowAndThenLate) {
  strain(GetParam());
  rig.world.run_for(3s);
  leaks_from = rig.now() + 1;
  ASSERT_TRUE(rig.world.run_until([&] { return !notices.empty(); }, 5s));
  EXPECT_EQ(notices[0].kind, batch::Notice::Kind::seems_to_miss);
  EXPECT_LT((rig.world.now() - std::chrono::seconds(leaks_from)) / 1ms, 1200);
}

TEST_P(LateScouts, KeepTheReviewOfAYoungSecondOpen) {
  is_out_of_touch = true;
  // So that none takes the slow one's shards.
  for (const auto& [name, server] : rig.servers) strain(name);
  EXPECT_EQ(lost_in_a_leak(16s, 10s), 0);
}

TEST_P(LateScouts, GiveNoLossFromTheFirstStrangerOnWheneverTheyFallBehind) {
  for (const auto& [name, server] : rig.servers) strain(name);
  for (Nanos onset = -600ms; onset <= 600ms; onset += 300ms) {
    EXPECT_EQ(lost_in_a_leak(8s, 6s, onset), 0) << onset / 1ms;
    leaks_from = latest_slot;
    rig.world.run_for(5s);
  }
}

TEST_P(LateScouts, KeepReviewsOpenOnFullDisks) {
  is_out_of_touch = true;
  for (const auto& [name, server] : rig.servers) strain(name);
  const auto resize_disks = [this](uint64_t bytes) {
    for (const auto& [name, server] : rig.servers) server.disk->set_capacity(bytes);
  };
  const auto fill_disks_soon = [&] {
    rig.world.schedule(5s, [&] { resize_disks(0); });
    rig.world.schedule(15s, [&] { resize_disks(uint64_t{1} << 40); });
  };
  EXPECT_EQ(lost_in_a_leak(20s, 10s, 0s, fill_disks_soon), 0);
}

TEST_P(LateScouts, GiveNoLossWhenReviewsStopWaiting) {
  for (const auto& [name, server] : rig.servers) strain(name);
  EXPECT_EQ(lost_in_a_leak(9s, 330s), 0);
}

// No tap leaks here, and the slow collector reads all of its input in the end.
TEST_P(LateScouts, HideNoLossForGood) {
  for (const auto& [name, server] : rig.servers) strain(name);
  const Second begin = rig.now();
  rig.servers[GetParam()].host->set_pool_delay(Pool::compute, 9s);
  rig.world.run_for(330s);
  rig.servers[GetParam()].host->set_pool_delay(Pool::compute, 2ms);
  rig.world.run_for(60s);
  uint64_t unknown = 0;
  for (const results::Row& row : rig.paths(quick, begin, begin + 30).rows) unknown += row.unknown;
  EXPECT_EQ(unknown, 0);
}

TEST_P(LateScouts, CatchUpAfterAFailoverThoughTheStrainLasts) {
  const Second begin = fail_over_under_strain(200ms);
  rig.world.run_for(8s);
  notices.clear();
  EXPECT_FALSE(rig.world.run_until([&] { return !notices.empty(); }, 12s));
  EXPECT_EQ(rig.fault_in(quick, begin, begin + 12), "");
  EXPECT_LT(rig.worst_time_to_final / 1ms, 10'000);
}

TEST_P(LateScouts, KeepLossesOnTimeThroughAFailover) {
  const Second begin = fail_over_under_strain(600ms);
  ASSERT_TRUE(rig.world.run_until([&] { return !notices.empty(); }, 5s));
  EXPECT_EQ(notices[0].kind, batch::Notice::Kind::late_scouts);
  rig.world.run_for(20s);
  EXPECT_EQ(rig.fault_in(quick, begin, begin + 12), "");
  EXPECT_LT(rig.worst_time_to_final / 1ms, 10'000);
}

INSTANTIATE_TEST_SUITE_P(, LateScouts, testing::Values("c1", "c2", "c3"));

/// While it lasts, every errand that judges in the shard takes 1.2 s, at whichever collector.
class Stall {
 public:
  Stall(Rig& rig, Shard shard) {
    spdlog::set_default_logger(std::make_shared<spdlog::logger>("", std::make_shared<Sink>(rig, shard)));
    spdlog::set_level(spdlog::level::trace);
  }
  Stall(Stall&&) = delete;
  ~Stall() { spdlog::set_default_logger(usual_); }

 private:
  struct Sink final : spdlog::sinks::base_sink<std::mutex> {
    Sink(Rig& rig, Shard shard) : rig(rig), line(fmt::format("judging in shard {}", shard)) {}

    void sink_it_(const spdlog::details::log_msg& message) override {
      if (std::string_view(message.payload.data(), message.payload.size()) != line) return;
      for (const auto& [name, server] : rig.servers) server.host->take_time(1200ms);
    }
    void flush_() override {}

    Rig& rig;
    std::string line;
  };

  std::shared_ptr<spdlog::logger> usual_ = spdlog::default_logger();
};

/// One collector has all three lanes, in three shards.
class OneCollectorsScouts : public LateScouts {
 protected:
  OneCollectorsScouts() : LateScouts(1) {}

  /// By path, the longest that a second takes to turn final in the coming time.
  std::map<std::string, Nanos> worst_times(Nanos time) {
    std::map<std::string, Nanos> worst;
    const auto note = [&](const std::vector<std::shared_ptr<const match::Verdict>>& verdicts) {
      for (const auto& verdict : verdicts) {
        Nanos& longest = worst[verdict->src_site + verdict->dst_site];
        longest = std::max(longest, rig.world.now() - std::chrono::seconds(verdict->time + 1));
      }
    };
    rig.servers["c1"].collector->watch_commits({.on_own_commit = note});
    rig.world.run_for(time);
    rig.servers["c1"].collector->watch_commits({});
    return worst;
  }

  const Shard shard_of_the_leak = store::shard_of(config::Lane::between(config::id_of("s1"), config::id_of("s2")));
};

TEST_P(OneCollectorsScouts, LeaveTheOtherShardsAsInCalmWhileOneShardsVerdictsStall) {
  const auto calm = worst_times(30s);
  const Stall stall(rig, shard_of_the_leak);
  // The first errand that stalls comes as a surprise, and holds up the others of its job.
  rig.world.run_for(3s);
  notices.clear();
  const auto stalled = worst_times(30s);
  for (const char* path : {"s0s1", "s1s0", "s0s2", "s2s0"})
    EXPECT_LT((stalled.at(path) - calm.at(path)) / 1ms, 100) << path;
  EXPECT_GT((stalled.at("s1s2") - calm.at("s1s2")) / 1ms, 1000);
  EXPECT_TRUE(notices.empty()) << "no probe is told of late scouts";
}

TEST_P(OneCollectorsScouts, FindALeakInTimeOnALaneWhoseVerdictsStall) {
  const Stall stall(rig, shard_of_the_leak);
  rig.world.run_for(10s);
  notices.clear();
  leaks_from = rig.now() + 1;
  ASSERT_TRUE(rig.world.run_until([&] { return !notices.empty(); }, 5s));
  EXPECT_EQ(notices[0].kind, batch::Notice::Kind::seems_to_miss);
  EXPECT_LT((rig.world.now() - std::chrono::seconds(leaks_from)) / 1ms, 1200);
}

INSTANTIATE_TEST_SUITE_P(, OneCollectorsScouts, testing::Values("c1"));

class ScoutsWithoutMemory : public LateScouts {
 protected:
  ScoutsWithoutMemory() : LateScouts(1, &gauge) {}

  static inline FullMemory gauge;
};

TEST_P(ScoutsWithoutMemory, FindALeakInTimeWhileRowsStayOnTime) {
  ASSERT_GT(rig.servers["c1"].collector->self().shards_without_memory, 1);
  notices.clear();
  rig.worst_time_to_final = 0s;
  EXPECT_FALSE(rig.world.run_until([&] { return !notices.empty(); }, 10s)) << "they are not late";
  EXPECT_LT(rig.worst_time_to_final / 1ms, 3000);
  EXPECT_EQ(lost_in_a_leak(2ms, 0s), 0);
}

INSTANTIATE_TEST_SUITE_P(, ScoutsWithoutMemory, testing::Values("c1"));

}  // namespace
}  // namespace sojourn::cluster
