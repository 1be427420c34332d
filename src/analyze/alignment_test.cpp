#include "analyze/alignment.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace sojourn::analyze {
namespace {

/// A packet every 10 ms, each taking 30 ms. `offset_at` gives the second capture's clock error for each packet.
std::vector<Alignment> align_pair(bool two_way, const std::function<Nanos(uint64_t)>& offset_at,
                                  uint64_t packets = 1000) {
  std::vector<Landmark> first;
  std::vector<Landmark> second;
  for (uint64_t packet = 0; packet < packets; ++packet) {
    const bool back = two_way && packet % 3 == 0;
    const Nanos sent = 1000s + packet * 10ms;
    first.push_back({packet, packet, sent + (back ? 30ms : 0ms), static_cast<uint8_t>(back ? 3 : 0)});
    second.push_back(
        {packet, packet, sent + (back ? 0ms : 30ms) + offset_at(packet), static_cast<uint8_t>(back ? 0 : 3)});
  }
  return align(std::vector<Timeline>{{false, first}, {false, second}});
}

TEST(Alignment, LeavesPlausibleStampsAlone) {
  for (const bool two_way : {false, true}) {
    EXPECT_EQ(align_pair(two_way, [](auto) { return 5ms; }), (std::vector<Alignment>{{{}}, {{}}}));
  }
}

TEST(Alignment, AFewTwinsMoveNothing) {
  EXPECT_EQ(align_pair(true, [](uint64_t packet) { return packet % 300 == 100 ? -300ms : 0ms; })[1], Alignment{{}});
}

TEST(Alignment, ManyTwinsAreNoStep) {
  const auto twins = [](uint64_t packet) -> Nanos { return packet % 10 == 4 ? -1500ms : 0ms; };
  EXPECT_EQ(align_pair(true, twins)[1], Alignment{{}});
}

TEST(Alignment, FindsAnOffsetOfHours) {
  EXPECT_EQ(align_pair(true, [](auto) { return -5h; })[1], (Alignment{{0, UINT64_MAX, 5h}}));
  EXPECT_LE(abs(align_pair(false, [](auto) { return 3h; })[1].at(0).shift + 3h), 30ms);
}

TEST(Alignment, PlacesACaptureByItsOwnSitesClock) {
  for (const Nanos offset : {-300ms, 100ms, 3000ms}) {
    std::array<std::vector<Landmark>, 3> marks;
    for (uint64_t packet = 0; packet < 100; ++packet) {
      marks[0].push_back({packet, packet, packet * 10ms, 1});
      marks[1].push_back({packet, packet, packet * 10ms + 150ms, 2});
      marks[2].push_back({packet, packet, packet * 10ms + 150ms + 40us + offset, 3});
    }
    const auto placed = align(std::vector<Timeline>{{true, marks[0]}, {true, marks[1]}, {false, marks[2]}});
    EXPECT_LE(abs(placed[2].at(0).shift + offset), 40us);
  }
}

TEST(Alignment, DataThatTwoSitesBothGetIsNoHopBetweenThem) {
  std::array<std::vector<Landmark>, 2> marks;
  for (uint64_t packet = 0; packet < 100; ++packet) {
    marks[0].push_back({packet, packet, packet * 10ms, 2});
    marks[1].push_back({packet, packet, packet * 10ms + 900ms, 3});
  }
  std::vector<size_t> adrift;
  const auto placed = align(
      std::vector<Timeline>{{.declared = true, .landmarks = marks[0], .site = 1}, {.landmarks = marks[1], .site = 2}},
      [&](size_t index) { adrift.push_back(index); });
  EXPECT_EQ(placed[1], Alignment{{}});
  EXPECT_EQ(adrift, std::vector<size_t>{1});
}

TEST(Alignment, ARoundTripLeavesLeewayThatNeighboursInherit) {
  std::array<std::vector<Landmark>, 3> marks;
  for (uint64_t packet = 0; packet < 200; packet += 2) {
    const Nanos time = packet * 10ms;
    marks[0].push_back({packet, packet, time, 1});
    marks[1].push_back({packet, packet, 1h + time + 20ms, 2});
    marks[2].push_back({packet, packet, 2h + time + 20ms, 3});
    marks[1].push_back({packet + 1, packet + 1, 1h + time + 21ms, 1});
    marks[0].push_back({packet + 1, packet + 1, time + 641ms, 2});
  }
  std::array<Nanos, 3> leeways{};
  const auto placed = align(
      std::vector<Timeline>{{true, marks[0]}, {false, marks[1]}, {false, marks[2]}}, [](size_t) {}, [](size_t, int) {},
      [&](size_t index, Nanos leeway) { leeways.at(index) = leeway; });
  EXPECT_EQ(placed[1].at(0).shift + 1h, 300ms);
  EXPECT_EQ(leeways, (std::array<Nanos, 3>{0ms, 320ms, 320ms}));
}

TEST(Alignment, ACaptureWithOneWayTrafficWaitsForItsNeighbours) {
  std::array<std::vector<Landmark>, 3> marks;
  for (uint64_t packet = 0; packet < 100; ++packet) {
    const bool back = packet % 2 == 0;
    marks[0].push_back({packet, packet, packet * 10ms + (back ? 300ms : 0ms), static_cast<uint8_t>(back ? 2 : 1)});
    if (!back) marks[1].push_back({packet, packet, packet * 10ms + 300ms + 40us + 1h, 3});
    marks[2].push_back({packet, packet, packet * 10ms + (back ? 0ms : 300ms) + 2h, static_cast<uint8_t>(back ? 1 : 2)});
  }
  const auto placed = align(std::vector<Timeline>{{true, marks[0]}, {false, marks[1]}, {false, marks[2]}});
  EXPECT_LE(abs(placed[1].at(0).shift + 1h), 40us);
}

TEST(Alignment, FramesPastAHoleAreNotPlacedWhereANeighbourStepped) {
  const auto last_capture = [](Nanos step, config::SiteId site) {
    std::array<std::vector<Landmark>, 3> marks;
    for (uint64_t packet = 0; packet < 100; ++packet) {
      marks[0].push_back({packet, packet, packet * 10ms, 1});
      marks[1].push_back({packet, packet, packet * 10ms + 30ms + (packet < 50 ? 0s : step), 2});
      if (packet < 50) marks[2].push_back({packet, packet, packet * 10ms + 30ms, 3});
    }
    const std::array holes{Break{.frame = 50, .size = 1500ms}};
    return align(std::vector<Timeline>{{.declared = true, .landmarks = marks[0]},
                                       {.landmarks = marks[1], .site = 1},
                                       {.landmarks = marks[2], .breaks = holes, .site = site}})[2];
  };
  EXPECT_EQ(last_capture(1500ms, 1), (Alignment{{0, 50}, {UINT64_MAX}}));
  EXPECT_EQ(last_capture(1500ms, 2), Alignment{{}});
  EXPECT_EQ(last_capture(0ms, 1), Alignment{{}});
}

TEST(Alignment, NamesACaptureThatNothingPlaces) {
  const std::vector<Landmark> sent{{1, 0, 0s, 0}};
  const std::vector<Landmark> rewritten{{2, 0, 1h, 2}};
  const std::vector<Landmark> passed_on{{2, 0, 1h, 3}};
  std::vector<size_t> adrift;
  const auto placed = align(std::vector<Timeline>{{false, sent}, {false, {}}, {false, rewritten}, {false, passed_on}},
                            [&](size_t index) { adrift.push_back(index); });
  EXPECT_EQ(adrift, (std::vector<size_t>{2, 3}));
  EXPECT_EQ(placed[2], Alignment{{}});
}

TEST(Alignment, HeavyJitterIsNoStep) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    std::mt19937_64 chance(seed);
    const auto jittery = [&](uint64_t) { return 7s + std::chrono::milliseconds(chance() % 900); };
    EXPECT_EQ(align_pair(false, jittery, 100)[1].size(), 1) << seed;
  }
}

TEST(Alignment, ALatePacketThatComesFirstIsNoStep) {
  std::array<std::vector<Landmark>, 2> marks;
  for (uint64_t packet = 0; packet < 500; ++packet) {
    marks[0].push_back({packet, packet, packet * 10ms + (packet == 0 ? 2300ms : 30ms), 3});
    marks[1].push_back({packet, packet, packet * 10ms + 1h, 0});
  }
  EXPECT_EQ(align(std::vector<Timeline>{{true, marks[0]}, {false, marks[1]}})[1].size(), 1);
}

TEST(Alignment, CutsAtAStep) {
  EXPECT_EQ(align_pair(true, [](uint64_t packet) { return packet < 400 ? 7s : -2s; })[1],
            (Alignment{{0, 400, -7s}, {400, UINT64_MAX, 2s}}));
}

TEST(Alignment, FollowsASetbackOnlyWhereNoMeetingCanShowIt) {
  std::array<std::vector<Landmark>, 2> marks;
  for (uint64_t packet = 100; packet < 200; ++packet) {
    marks[0].push_back({packet, packet, packet * 10ms, 0});
    marks[1].push_back({packet, packet, packet * 10ms + 30ms, 3});
  }
  const auto set_back_at = [&](uint64_t frame) {
    return align(std::vector<Timeline>{{true, marks[0]}, {false, marks[1], Setback{frame, 1s}}})[1];
  };
  EXPECT_EQ(set_back_at(100), (Alignment{{0, 100, -1s}, {100, UINT64_MAX, 0s}}));
  EXPECT_EQ(set_back_at(150), Alignment{{}});
  EXPECT_EQ(set_back_at(200), (Alignment{{0, 200, 0s}, {200, UINT64_MAX, 1s}}));
}

TEST(Alignment, LatePacketsHideNoStep) {
  const auto late = [](uint64_t packet) { return (packet < 400 ? 0s : 1s) + (packet % 15 == 7 ? 2s : 0s); };
  EXPECT_EQ(align_pair(true, late)[1], (Alignment{{0, 400, 0s}, {400, UINT64_MAX, -1s}}));
}

TEST(Alignment, HopsWithinTheSiteOutweighTheWan) {
  std::array<std::vector<Landmark>, 3> marks;
  for (uint64_t packet = 0; packet < 1000; ++packet) {
    // Those that the edge lacks meet only their twins, which leave 2 s later.
    const bool has_hop = packet % 50 < 40;
    marks[0].push_back({packet, packet, packet * 10ms - (has_hop ? 30ms : -2s), 1});
    if (has_hop) marks[1].push_back({packet, packet, packet * 10ms + 40us, 3});
    marks[2].push_back({packet, packet, packet * 10ms, 2});
  }
  EXPECT_EQ(align(std::vector<Timeline>{{true, marks[0]}, {true, marks[1]}, {false, marks[2]}})[2], Alignment{{}});
}

TEST(Alignment, AFewLatePacketsAreNoStep) {
  EXPECT_EQ(align_pair(false, [](uint64_t packet) { return packet / 4 == 100 ? 3s : 0s; })[1], Alignment{{}});
}

TEST(Alignment, LatePacketsThatArriveAfterAllOthersAreNoStep) {
  std::vector<Landmark> sent;
  std::vector<Landmark> received;
  for (uint64_t packet = 0; packet < 1000; ++packet) {
    sent.push_back({packet, packet, packet * 10ms, 0});
    received.push_back({packet, 0, packet * 10ms + (packet % 10 == 5 ? 2300ms : 30ms), 3});
  }
  std::ranges::sort(received, {}, &Landmark::stamp);
  for (uint64_t frame = 0; frame < received.size(); ++frame) received[frame].frame = frame;
  EXPECT_EQ(align(std::vector<Timeline>{{true, sent}, {false, received}})[1], Alignment{{}});
}

TEST(Alignment, AQueueThatOnlyOneDirectionMeetsIsNoStep) {
  const std::vector<std::function<Nanos(uint64_t)>> queues{
      [](uint64_t packet) -> Nanos { return packet * 3ms; },
      [](uint64_t packet) -> Nanos { return (1000 - packet) * 3ms; },
      [](uint64_t packet) -> Nanos { return packet < 400 ? 0ms : 2500ms; }, [](uint64_t) -> Nanos { return 2500ms; }};
  for (const auto& queue_at : queues) {
    std::array<std::vector<Landmark>, 2> marks;
    for (uint64_t packet = 0; packet < 1000; ++packet) {
      const bool back = packet % 20 == 0;
      marks[0].push_back({packet, packet, packet * 10ms + (back ? 30ms : 0ms), static_cast<uint8_t>(back ? 3 : 0)});
      marks[1].push_back(
          {packet, 0, packet * 10ms + (back ? 0ms : 30ms + queue_at(packet)), static_cast<uint8_t>(back ? 0 : 3)});
    }
    std::ranges::sort(marks[1], {}, &Landmark::stamp);
    for (uint64_t frame = 0; frame < marks[1].size(); ++frame) marks[1][frame].frame = frame;
    EXPECT_EQ(align(std::vector<Timeline>{{true, marks[0]}, {false, marks[1]}})[1], Alignment{{}});
  }
}

TEST(Alignment, LeavesOutAnEndThatIsEitherLateOrStepped) {
  EXPECT_EQ(align_pair(false, [](uint64_t packet) { return packet < 997 ? 0s : 3s; })[1],
            (Alignment{{0, 997, 0s}, {UINT64_MAX, UINT64_MAX, 0s}}));
}

TEST(Alignment, LeavesOutALastPacketThatArrivedBeforeItLeft) {
  const std::vector<Landmark> sent{{0, 0, 0s, 0}, {1, 1, 2s, 0}, {2, 2, 4s, 0}};
  const std::vector<Landmark> received{{0, 0, 30ms, 3}, {1, 1, 2030ms, 3}, {2, 2, 3030ms, 3}};
  EXPECT_EQ(align(std::vector<Timeline>{{true, sent}, {false, received}})[1],
            (Alignment{{0, 2, 0s}, {UINT64_MAX, UINT64_MAX, 0s}}));
}

TEST(Alignment, ATwinAtTheEndIsNoStepUnlessTheStampsBreakThere) {
  for (const Nanos size : {-2s, 2s}) {
    std::array<std::vector<Landmark>, 2> marks;
    for (uint64_t packet = 0; packet < 100; ++packet) {
      marks[0].push_back({packet, packet, packet * 10ms, 0});
      marks[1].push_back({packet, packet, packet * 10ms + 30ms, 3});
    }
    marks[0].insert(marks[0].end(), {{100, 100, 4s, 0}, {101, 101, 5s, 0}});
    marks[1].insert(marks[1].end(), {{100, 500, 4s + size, 3}, {101, 600, 5s + size, 3}});
    const auto stretches = [&](std::vector<Break> breaks) {
      return align(std::vector<Timeline>{{true, marks[0]}, {.landmarks = marks[1], .breaks = breaks}})[1].size();
    };
    EXPECT_EQ(stretches({}), 1);
    EXPECT_EQ(stretches({{50, size}, {700, size}}), 1);
    EXPECT_EQ(stretches({{300, size}}), 2);
  }
}

TEST(Alignment, NorIsALatePacketAtTheStart) {
  std::array<std::vector<Landmark>, 2> marks;
  for (uint64_t packet = 0; packet < 100; ++packet) {
    marks[0].push_back({packet, packet, packet * 3s + (packet < 4 ? 2s : 30ms), 3});
    marks[1].push_back({packet, packet * 100, packet * 3s, 0});
  }
  const Timeline unbroken{.landmarks = marks[1], .breaks = std::span<const Break>()};
  EXPECT_EQ(align(std::vector<Timeline>{{true, marks[0]}, unbroken})[1], Alignment{{}});
}

/// A packet that the second capture holds as its `frame`. The first capture is declared.
struct Shared {
  uint64_t frame = 0;
  Nanos first_stamp{};
  Nanos lead{};
  bool arrives = true;  ///< At the second.
};

Alignment align_shared(std::span<const Shared> packets, const std::vector<Break>& breaks, bool same_site = false) {
  std::array<std::vector<Landmark>, 2> marks;
  for (const auto& [frame, stamp, lead, arrives] : packets) {
    const uint8_t last_stage = same_site ? 1 : 3;
    marks[0].push_back({frame, frame, stamp, arrives ? uint8_t{0} : last_stage});
    marks[1].push_back({frame, frame, stamp + lead, arrives ? last_stage : uint8_t{0}});
  }
  return align(std::vector<Timeline>{{true, marks[0]}, {.landmarks = marks[1], .breaks = breaks}})[1];
}

/// A packet every 10 ms, each way in turn.
void add_exchange(std::vector<Shared>& packets, uint64_t from, uint64_t until, Nanos offset, Nanos delay = 30ms) {
  for (uint64_t frame = from; frame < until; ++frame) {
    const bool arrives = frame % 2 == 0;
    packets.push_back({frame, frame * 10ms, offset + (arrives ? delay : -delay), arrives});
  }
}

TEST(Alignment, AStepInABlackoutLiesAtTheOnlyBreakOfItsSize) {
  std::vector<Shared> packets;
  add_exchange(packets, 0, 100, 0s);
  add_exchange(packets, 500, 600, 1500ms);
  EXPECT_EQ(align_shared(packets, {{200, 300ms}, {300, 1510ms}}), (Alignment{{0, 300}, {300, UINT64_MAX, -1500ms}}));
  const Alignment with_gap{{0, 100}, {500, UINT64_MAX, -1500ms}};
  EXPECT_EQ(align_shared(packets, {{200, 2s}, {300, 1510ms}}), with_gap);
  EXPECT_EQ(align_shared(packets, {{300, 3s}}), with_gap);
}

TEST(Alignment, ManyStragglersAtTheEndAreNoStep) {
  std::vector<Shared> packets;
  add_exchange(packets, 0, 100, 0s);
  for (uint64_t frame = 100; frame < 120; ++frame) packets.push_back({frame, 1s, frame * 5ms});
  EXPECT_EQ(align_shared(packets, {}), Alignment{{}});
  EXPECT_EQ(align_shared(packets, {{100, 500ms}}).size(), 2);
}

TEST(Alignment, AFewHopsEachWayShowAStepAtTheStart) {
  std::vector<Shared> packets;
  add_exchange(packets, 0, 6, 1500ms, 40us);
  add_exchange(packets, 400, 500, 0s, 40us);
  EXPECT_EQ(align_shared(packets, {}, true), (Alignment{{0, 6, -1500ms}, {400, UINT64_MAX}}));
}

TEST(Alignment, FindsAStepBeforeWhichEveryPacketWasOvertaken) {
  std::vector<Shared> packets;
  packets.reserve(100);
  for (uint64_t frame = 0; frame < 5; ++frame) packets.push_back({frame, 200ms + frame * 1ms, -1650ms, false});
  add_exchange(packets, 6, 100, 0s);
  EXPECT_EQ(align_shared(packets, {{5, 1500ms}}), (Alignment{{0, 5, 1500ms}, {5, UINT64_MAX}}));
  EXPECT_EQ(align_shared(packets, {{5, 700ms}}), Alignment{{}});
}

TEST(Alignment, ATrickleOfLatePacketsAtTheEndIsNoStepThoughAsBusyATailIs) {
  for (const Nanos gap : {150ms, 1ms}) {
    std::vector<Shared> packets;
    packets.reserve(4000);
    for (uint64_t frame = 0; frame < 4000; ++frame) packets.push_back({frame, frame * 1ms, 30ms});
    for (Nanos sent = 6s; sent < 7500ms; sent += gap) packets.push_back({packets.size(), sent, 1800ms});
    EXPECT_EQ(align_shared(packets, {}).size(), gap == 1ms ? 2 : 1);
  }
}

TEST(Alignment, AHoleHidesNoStepThatTheCaptureHasOutlived) {
  std::array<std::vector<Landmark>, 3> marks;
  for (uint64_t packet = 0; packet < 100; ++packet) {
    marks[0].push_back({packet, packet, packet * 10ms, 1});
    marks[1].push_back({packet, packet, packet * 10ms + 30ms + (packet < 50 ? 0ms : 1500ms), 2});
    marks[2].push_back({packet, packet, packet * 10ms + 30ms, 2});
  }
  const std::array holes{Break{.frame = 100, .size = 1500ms}};
  const auto placed = align(std::vector<Timeline>{{.declared = true, .landmarks = marks[0]},
                                                  {.landmarks = marks[1], .site = 1},
                                                  {.landmarks = marks[2], .breaks = holes, .site = 1}});
  EXPECT_EQ(placed[1].size(), 2);
  EXPECT_EQ(placed[2], Alignment{{}});
}

TEST(Alignment, FollowsHoursOfDrift) {
  const auto drift = [](uint64_t packet) -> Nanos { return packet * Nanos(1500); };
  const Alignment alignment = align_pair(true, drift, 1'000'000)[1];
  for (const Stretch& stretch : alignment) {
    EXPECT_LE(abs(drift(stretch.first_frame) + stretch.shift), 250ms);
    EXPECT_LE(abs(drift(std::min<uint64_t>(stretch.end_frame, 1'000'000)) + stretch.shift), 250ms);
  }
}

}  // namespace
}  // namespace sojourn::analyze
