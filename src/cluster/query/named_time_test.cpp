// Time without rows is named, wherever on the path its cause lies.
#include <gtest/gtest.h>

#include "cluster/charter/network_timeline.h"
#include "cluster/rig_test.h"

namespace sojourn::cluster {
namespace {

TEST(NamedTime, FlowsIntoALateReceiverAreAwaited) {
  Rig rig(1, 1, 2);
  rig.all_go_live();
  rig.world.run_for(5s);
  for (const char* name : {"s1-e", "s1-h"}) rig.probes[name].cut = true;
  const Second cut = rig.now() + 1;
  rig.world.run_for(12s);
  for (const match::Segment segment : {match::Segment::ingress, match::Segment::wan}) {
    const results::Answer answer = rig.ask(
        "c1", {.kind = results::RowKind::flow, .start = cut, .end = cut + 4, .src_site = "s0", .segment = segment});
    EXPECT_EQ(answer.rows.empty(), segment == match::Segment::ingress);
    EXPECT_EQ(has_any(answer.unavailable, {results::Omission::Kind::awaited}), answer.rows.empty());
  }
}

TEST(NamedTime, AnotherProbesRowDoesNotStandForTheOneAskedAbout) {
  Rig rig(1, 1, 2);
  rig.all_go_live();
  rig.world.run_for(5s);
  rig.probes["s0-h"].cut = true;
  const Second cut = rig.now() + 1;
  rig.world.run_for(12s);
  for (const std::string from : {"s0-h", "s0-e"}) {
    const results::Answer answer =
        rig.ask("c1", {.start = cut, .end = cut + 4, .src_site = "s0", .segment = match::Segment::wan, .from = from});
    EXPECT_EQ(answer.rows.empty(), from == "s0-e");
    EXPECT_EQ(has_any(answer.unavailable, {results::Omission::Kind::awaited}), answer.rows.empty());
  }
}

/// Any probe but the late one will do for a hub's, whose rows only the late records can give.
TEST(NamedTime, AnotherProbesSecondsAreAwaitedUntilTheSendersBacklogIsMatched) {
  Rig rig(1, 1, 2);
  rig.all_go_live();
  rig.world.run_for(5s);
  rig.probes["s0-h"].cut = true;
  const Second cut = rig.now() + 1;
  rig.world.run_for(16s);
  rig.probes["s0-h"].cut = false;
  results::Query query{.start = cut, .end = cut + 1, .src_site = "s0", .segment = match::Segment::wan};
  for (int poll = 0;; ++poll) {
    ASSERT_LT(poll, 1000);
    rig.world.run_for(10ms);
    query.from = "s0-e";
    const results::Answer others = rig.ask("c1", query);
    query.from = "s0-h";
    const results::Answer own = rig.ask("c1", query);
    if (!own.rows.empty() && own.rows[0].sent() > 0) break;
    ASSERT_FALSE(others.unavailable.empty()) << poll;
  }
}

TEST(NamedTime, FlowsOfABacklogAreAwaitedUntilItIsMatched) {
  Rig rig(1, 1, 2);
  rig.all_go_live();
  rig.world.run_for(5s);
  rig.probes["s0-h"].cut = true;
  const Second cut = rig.now() + 1;
  rig.world.run_for(16s);
  rig.probes["s0-h"].cut = false;
  results::Answer answer;
  for (int poll = 0; poll < 300; ++poll) {
    rig.world.run_for(10ms);
    answer = rig.ask("c1", {.kind = results::RowKind::flow,
                            .start = cut,
                            .end = cut + 1,
                            .src_site = "s0",
                            .segment = match::Segment::wan});
    ASSERT_FALSE(answer.rows.empty() && answer.unavailable.empty()) << poll;
  }
  EXPECT_FALSE(answer.rows.empty());
}

TEST(NamedTime, ASiteThatTheFileAfterALossLacksMayHaveLivedThroughIt) {
  const std::vector<LostTime> lost{{.seconds = {0, 200}, .kept_until = 100}};
  for (const Second removed : {50, 100}) {
    const std::vector<config::Revision> revisions{{1, second_of(earliest_slot), network_text(3)},
                                                  {2, removed, network_text(2)}};
    const NetworkTimelinePtr timeline = or_throw(NetworkTimeline::draw(revisions, nullptr, {}, 0, lost));
    EXPECT_EQ(timeline->below_floors(config::Lane::between(config::id_of("s0"), config::id_of("s2"))).unlisted,
              removed == 100 ? RangeSet(SlotRange{100, 200}) : RangeSet());
  }
}

}  // namespace
}  // namespace sojourn::cluster
