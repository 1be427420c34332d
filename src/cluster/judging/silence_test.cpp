// A past second has a row, or is named, or its sending probe saw it empty.
#include <gmock/gmock.h>

#include "cluster/rig_test.h"

namespace sojourn::cluster {
namespace {

using results::State;
using testing::AllOf;
using testing::Contains;
using testing::Each;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

class Silences : public testing::Test {
 protected:
  Silences() {
    rig.all_go_live();
    rig.world.run_for(10s);
  }

  results::Answer from_s0(Second begin, Second end, uint32_t step = 1, const std::string& far = "s1") {
    return rig.ask(
        "c1",
        {.start = begin, .end = end, .step = step, .src_site = "s0", .dst_site = far, .segment = match::Segment::wan});
  }

  /// Returns the first second of it.
  Second switch_off(Nanos time, const std::vector<const char*>& names = {both_sites.begin(), both_sites.end()}) {
    const Slot stopped = slot_at(rig.world.now() + 10ms);
    rig.world.run_for(10ms);
    for (const char* name : names) rig.probes[name].live = false;
    rig.world.run_for(time);
    for (const char* name : names) {
      Rig::Probe& probe = rig.probes[name];
      probe.live = true;
      rig.offer(name, batch::Gap{config::id_of(name), {stopped - 1, slot_at(rig.world.now())}, ++probe.incarnation});
    }
    return second_of(stopped) + 1;
  }

  /// Returns the first second with no frame.
  Second end_all_streams() {
    rig.world.run_for(slot_length - rig.world.now() % slot_length + slot_length / 2);
    const Slot ended = slot_at(rig.world.now());
    for (auto& [name, probe] : rig.probes) {
      probe.live = false;
      rig.offer(name, batch::Gap{config::id_of(name), {ended, latest_slot}, probe.incarnation});
    }
    return second_of(ended) + 1;
  }

  void remove_s2() {
    for (const char* name : {"s2-e", "s2-h"}) rig.probes[name].live = false;
    text = network_text(2);
    ASSERT_TRUE(rig.order(order::Apply{"test", text}));
  }

  static constexpr std::array both_sites{"s0-e", "s0-h", "s1-e", "s1-h"};
  Rig rig{1, 3, 3};
  std::string text;
};

TEST_F(Silences, TimeInWhichBothSitesProbesWereOffGetsBlindRows) {
  const Second off = switch_off(40s);
  rig.world.run_for(15s);
  const results::Answer answer = from_s0(off, off + 38);
  EXPECT_THAT(answer.unavailable, IsEmpty());
  EXPECT_THAT(answer.rows, SizeIs(38));
  EXPECT_THAT(
      answer.rows,
      Each(AllOf(Field(&results::Row::state, State::final),
                 Field(&results::Row::unknown_because, ElementsAre(match::Cause{Reason::not_capturing, "s0-h"})))));
  EXPECT_THAT(from_s0(rig_start - 30, rig_start - 5).rows, IsEmpty()) << "no probe had reported yet";
}

TEST_F(Silences, TimeAfterStreamsHaveEndedIsNamedUntilItGetsBlindRows) {
  for (const bool restarts_in_vain : {false, true}) {
    rig.world.run_for(slot_length - rig.world.now() % slot_length + slot_length / 2);
    const Slot ended = slot_at(rig.world.now());
    for (int run = 0; run <= int{restarts_in_vain}; ++run) {
      for (const char* name : both_sites) {
        rig.probes[name].live = false;
        rig.offer(name, batch::Gap{config::id_of(name), {ended, latest_slot}, rig.probes[name].incarnation += run});
      }
      rig.world.run_for(5s);
    }
    rig.world.run_for(20s);
    const Second off = second_of(ended) + 1;
    EXPECT_THAT(from_s0(off + 15, off + 20).unavailable, Contains(HasSubstr("s0 -> s1")));
    for (const char* name : both_sites) ASSERT_TRUE(rig.order(order::Retire{name}));
    rig.world.run_for(10s);
    EXPECT_THAT(from_s0(off + 15, off + 20).unavailable, Contains(HasSubstr("s0 -> s1")));
    for (const char* name : both_sites) rig.go_live(name);
    rig.world.run_for(15s);
    EXPECT_THAT(from_s0(off, off + 25).rows, AllOf(SizeIs(25), Each(Field(&results::Row::state, State::final))));
  }
}

TEST(Silence, IsNotWhatFollowsAFileThatBeganWhereTheLastOneEnded) {
  constexpr Second then = 1'400'000'000;
  Rig rig(1, 1, 2);
  for (const auto& [name, probe] : rig.probes) rig.replay(name, then, then + 2);
  rig.world.run_for(5s);
  for (auto& [name, probe] : rig.probes) {
    rig.replay(name, then + 2, then + 4);
    probe.unacknowledged.erase(probe.unacknowledged.begin());
  }
  rig.world.run_for(1s);
  EXPECT_THAT(rig.paths("c1", then + 20, then + 30).unavailable, IsEmpty());
}

TEST_F(Silences, AMeasurementThatIsOverNamesLaterTimeOnlyToAReaderWhoAsksAboutIt) {
  const Second off = end_all_streams();
  rig.world.run_for(30s);
  EXPECT_THAT(from_s0(off - 5, off + 2).unavailable, IsEmpty());
  EXPECT_THAT(from_s0(off - 5, second_of(latest_slot)).unavailable, IsEmpty());
  EXPECT_THAT(from_s0(off - 5, off + 20).unavailable, Contains(HasSubstr("s0 -> s1")));
}

TEST_F(Silences, TimeThatIsSpooledAfterAllStreamsHaveEndedIsNamedUntilItComes) {
  const Second off = end_all_streams();
  rig.world.run_for(1s);
  ASSERT_EQ(rig.unacknowledged(), 0U);
  for (auto& [name, probe] : rig.probes) {
    probe.cut = true;
    rig.go_live(name);
  }
  rig.world.run_for(29s);
  EXPECT_THAT(from_s0(off + 15, off + 20).unavailable, Contains(HasSubstr("s0 -> s1")));
  EXPECT_THAT(from_s0(off + 15, off + 20).rows, IsEmpty());
  for (auto& [name, probe] : rig.probes) probe.cut = false;
  rig.world.run_for(15s);
  EXPECT_THAT(from_s0(off + 15, off + 20).rows,
              AllOf(SizeIs(5), Each(Field(&results::Row::delivered, testing::Gt(0)))));
}

TEST_F(Silences, TimeInWhichAllStreamsHadEndedAndWereRetiredGetsBlindRows) {
  const Second off = end_all_streams() + 9;
  rig.world.run_for(12s);
  for (const auto& [name, probe] : rig.probes) ASSERT_TRUE(rig.order(order::Retire{name}));
  rig.world.run_for(30s);
  std::ignore = from_s0(off, off + 20, 60);
  rig.world.run_for(5s);
  EXPECT_THAT(from_s0(off, off + 20).rows, SizeIs(20));
}

TEST(Silence, BetweenRunsGetsBlindRowsBeforeTheFirstRunsReportsHaveCome) {
  Rig rig(1, 3, 2);
  rig.world.run_for(20s);
  const Second back = rig.now() + 1;
  for (auto& [name, probe] : rig.probes) {
    probe.live = true;
    rig.offer(name, batch::Gap{config::id_of(name), {first_slot_of(back - 20), slot_at(rig.world.now())}, 1});
  }
  rig.world.run_for(10s);
  EXPECT_THAT(rig.paths("c1", back - 4, back - 2).rows, SizeIs(4));
}

TEST_F(Silences, WholeHoursWithNoProbeAreNamed) {
  const Second hour = rig_start / 3600 * 3600 - 10 * 3600;
  Rig old(1, 3, 2);
  for (const Second begin : {hour, hour + 3 * 3600}) {
    for (const char* name : both_sites) old.replay(name, begin, begin + 10);
    old.world.run_for(10s);
  }
  const results::Answer answer = old.paths("c1", hour + 3600, hour + 7200);
  EXPECT_THAT(answer.unavailable, ElementsAre(AllOf(HasSubstr("s0 -> s1"), HasSubstr("no probe"))));
  EXPECT_EQ(answer.silences.begin()->second.unwatched, RangeSet({hour + 3600, hour + 7200}));
  EXPECT_THAT(old.paths("c1", hour + 4 * 3600, old.now()).unavailable, IsEmpty()) << "the files have ended";
}

TEST_F(Silences, APathIsNamedWhileBothOfItsEndsAreLate) {
  const Second cut = rig.now();
  for (const char* name : both_sites) rig.probes[name].cut = true;
  rig.world.run_for(30s);
  for (Second second = cut; second < cut + 25; ++second) {
    const results::Answer answer = from_s0(second, second + 1);
    EXPECT_NE(answer.rows.empty(), answer.unavailable.empty()) << second - cut;
  }
  EXPECT_THAT(from_s0(cut + 10, cut + 25, 0).unavailable, Contains(HasSubstr("s0 -> s1")));
  EXPECT_THAT(from_s0(cut, cut + 25, 1, "s2").unavailable, IsEmpty()) << "its rows say what they wait for";

  for (const char* name : both_sites) rig.probes[name].cut = false;
  EXPECT_EQ(rig.await_final("c1", cut, cut + 30, 30s), "");
  EXPECT_THAT(from_s0(cut, cut + 30).unavailable, IsEmpty());
}

TEST_F(Silences, ItsNewestSecondIsNamedAsSoonAsRowsAreDue) {
  for (const char* name : both_sites) rig.probes[name].cut = true;
  for (int turn = 0; turn < 80; ++turn) {
    rig.world.run_for(100ms);
    const Second second = (rig.world.now() - 1200ms) / 1s - 1;
    const results::Answer answer = from_s0(second, second + 1);
    EXPECT_NE(answer.rows.empty(), answer.unavailable.empty()) << turn;
  }
}

TEST_F(Silences, ALateSendersFlowsAreNamed) {
  const Second cut = rig.now();
  rig.probes["s0-h"].cut = true;
  rig.world.run_for(20s);
  results::Query query{
      .kind = results::RowKind::flow, .start = cut + 2, .end = cut + 12, .src_site = "s0", .dst_site = "s1"};
  query.segment = match::Segment::wan;
  EXPECT_THAT(rig.ask("c1", query).unavailable, Contains(HasSubstr("s0 -> s1")));
  std::swap(query.src_site, query.dst_site);
  EXPECT_THAT(rig.ask("c1", query).unavailable, IsEmpty()) << "their rows say what they wait for";
}

TEST_F(Silences, ALatePathIsNamedThoughItsSiteOnceHadAnEdgeProbe) {
  text = network_text(3);
  const size_t edge = text.find("[[probe]]\nname = \"s0-e\"");
  text.erase(edge, text.find("[[probe]]", edge + 1) - edge);
  ASSERT_TRUE(rig.order(order::Apply{"test", text}));
  rig.world.run_for(10s);
  const Second cut = rig.now();
  for (const char* name : both_sites) rig.probes[name].cut = true;
  rig.world.run_for(20s);
  results::Query query{.start = cut + 6, .end = cut + 16, .src_site = "s0", .dst_site = "s1"};
  query.segment = match::Segment::end_to_end;
  EXPECT_THAT(rig.ask("c1", query).unavailable, Contains(HasSubstr("s0 -> s1")));
}

TEST_F(Silences, NorDoesTheFarSitesOwnBlindRowStandForALateSender) {
  for (const char* name : {"s0-e", "s0-h"}) rig.probes[name].cut = true;
  rig.world.run_for(4s);
  const Second off = switch_off(6s, {"s1-e", "s1-h"});
  rig.world.run_for(16s);
  for (Second second = off; second < off + 4; ++second) {
    const results::Answer answer = from_s0(second, second + 1);
    EXPECT_NE(answer.rows.empty(), answer.unavailable.empty()) << second - off;
  }
}

TEST_F(Silences, NorDoesItOnceThatSendersRecordsHaveCome) {
  for (const char* name : {"s0-e", "s0-h"}) rig.probes[name].cut = true;
  const Second off = switch_off(19s, {"s1-e", "s1-h"});
  rig.world.run_for(6s);
  for (const char* name : {"s0-e", "s0-h"}) rig.probes[name].cut = false;
  for (int step = 0; step < 100; ++step, rig.world.run_for(20ms)) {
    const results::Answer answer = from_s0(off + 1, off + 17);
    ASSERT_TRUE(answer.rows.size() == 16 || !answer.unavailable.empty()) << answer.rows.size() << " rows at " << step;
  }
}

TEST_F(Silences, NorDoesARetiredEdgesBlindRowStandForItsLateHandOff) {
  rig.probes["s0-e"].live = false;
  ASSERT_TRUE(rig.order(order::Retire{"s0-e"}));
  rig.world.run_for(5s);
  // Nothing tells that the path is in use, as when the site's uplink is down.
  rig.probes["s0-h"].cut = true;
  rig.sites = 0;
  const Second cut = rig.now() + 1;
  rig.world.run_for(30s);
  for (const auto segment : {std::optional(match::Segment::wan), std::optional<match::Segment>()}) {
    for (Second second = cut; second < cut + 24; ++second) {
      const results::Answer answer =
          rig.ask("c1", {.start = second, .end = second + 1, .src_site = "s0", .dst_site = "s1", .segment = segment});
      const bool has_row = std::ranges::count(answer.rows, match::Segment::wan, &results::Row::segment) > 0;
      EXPECT_TRUE(has_row || !answer.unavailable.empty()) << second - cut;
    }
  }
}

TEST_F(Silences, ABusySecondIsShownOrNamedWhileProbesReturn) {
  std::mt19937_64 random(1);
  for (int turn = 0; turn < 12; ++turn) {
    const Second cut = rig.now();
    std::map<std::string, Nanos> returns;
    for (const char* name : both_sites) {
      rig.probes[name].cut = true;
      returns[name] = rig.world.now() + 3s * (1 + turn % 6) + random() % (1 + 700 * (turn % 4)) * 1ms;
    }
    for (const Nanos end = returns.begin()->second + 6s; rig.world.now() < end; rig.world.run_for(30ms)) {
      for (const auto& [name, at] : returns) rig.probes[name].cut = rig.world.now() < at;
      const results::Query query{.start = cut - 2,
                                 .end = rig.now() - 2,
                                 .src_site = "s0",
                                 .dst_site = "s1",
                                 .segment = static_cast<match::Segment>(random() % match::main_segment_count)};
      const results::Answer answer = rig.ask(fmt::format("c{}", random() % 3 + 1), query);
      if (!answer.unavailable.empty()) continue;
      ASSERT_EQ(static_cast<Second>(answer.rows.size()), query.end - query.start) << turn;
    }
  }
}

TEST_F(Silences, RecentSecondsAreShownOrNamedWhileACollectorsSwapsHang) {
  for (int turn = 0; turn < 18; ++turn) {
    const std::string name = fmt::format("c{}", turn % 3 + 1);
    rig.world.set_cut(name, fakes::etcd_name, true);
    for (int look = 0; look < 4; ++look) {
      rig.world.run_for(730ms + turn * 20ms);
      const Second end = rig.now() - 1;
      const results::Answer answer = rig.paths("c1", end - 4, end);
      if (answer.unavailable.empty()) {
        EXPECT_THAT(answer.rows, SizeIs(4 * 6)) << turn << " " << look;
      }
    }
    rig.world.set_cut(name, fakes::etcd_name, false);
    rig.world.run_for(4s);
  }
}

TEST_F(Silences, ASumThatOutlastsItsSiteTurnsFinal) {
  const Second begin = rig.now() - 5;
  remove_s2();
  ASSERT_TRUE(rig.order(order::Retire{"s2-e"}));
  ASSERT_TRUE(rig.order(order::Retire{"s2-h"}));
  rig.world.run_for(40s);
  EXPECT_THAT(from_s0(begin, begin + 30, 0, "s2").rows, ElementsAre(Field(&results::Row::state, State::final)));
}

TEST_F(Silences, RowsOutlastTheVersionsOfTheNetworkFileThatHadTheirSite) {
  const Second end = rig.now() - 5;
  const results::Answer before = rig.paths("c1", rig_start, end);
  remove_s2();
  for (int version = 0; version < 66; ++version) {
    rig.world.run_for(1s);
    ASSERT_TRUE(rig.order(order::Apply{"test", text += "#\n"}));
  }
  EXPECT_EQ(rig.paths("c2", rig_start, end).rows, before.rows);
  EXPECT_THAT(from_s0(end - 2, end, 1, "s2").rows, SizeIs(2));
}

}  // namespace
}  // namespace sojourn::cluster
