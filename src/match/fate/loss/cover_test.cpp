// What middleboxes hide, and what they do not.
#include <gmock/gmock.h>

#include "match/fate/loss/flows_test.h"

namespace sojourn::match::lab {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Field;
using testing::Ne;

constexpr uint8_t icmp = 1;
constexpr uint8_t esp = 50;

/// Gives this protocol to a probe's flows without ports.
void set_portless_protocol(Lab& lab, const std::string& probe, uint8_t proto) {
  lab.tamper(probe, [=](batch::Batch& batch) {
    edit_slices(batch, [=](batch::Slice& slice) {
      for (batch::FlowRun& run : slice.runs) run.flow.proto = run.flow.dst_port == 0 ? proto : run.flow.proto;
    });
  });
}

TEST(Tunnel, HidesEveryFlowThoughItSharesAnEndWithOne) {
  for (const uint8_t inner : {icmp, esp}) {
    Lab lab;
    lab.add_background();
    for (uint64_t n = 0; n < 400; ++n) {
      lab.see("ah", n * 10ms, n % 2 == 0 ? Bytes{.id = n, .src_port = 0, .dst_port = 0} : Bytes{n});
      if (n % 4 != 0) lab.see("bh", n * 10ms + 20ms, {.id = 1000 + n, .src_port = 0, .dst_port = 0});
    }
    set_portless_protocol(lab, "ah", inner);
    set_portless_protocol(lab, "bh", esp);
    EXPECT_EQ(lab.flow().counts, (Counts{.unknown = 200}));
  }
}

TEST(Tunnel, ItsOnePacketAfterAnOutageNeedNotBeAsSlowAsTheOneThatMatches) {
  Lab lab;
  for (uint64_t n = 0; n < 80; ++n) lab.see("ah", 1s + n * 30ms, {.id = 100 + n, .src_port = 9});
  lab.see("ah", 3900ms, {1});
  lab.see("bh", 3909ms, {.id = 2, .src_port = 0, .dst_port = 0});
  lab.cross(3950ms, 14ms, {.id = 3, .src_port = 8});
  set_portless_protocol(lab, "bh", esp);
  EXPECT_EQ(lab.flow().counts, (Counts{.unknown = 1}));
  EXPECT_EQ(lab.flow(9).counts, (Counts{.lost = 77, .unknown = 3})) << "the frame came in the wait of three seconds";
}

TEST(Nat, AThinSampledLaneWeighsEveryStrangerInTheWindow) {
  Lab lab({"ah", "bh"}, 16);
  for (uint64_t n = 0; n < 16; ++n) lab.cross(n * 500ms, 20ms, {.id = 100 + n, .src_port = 9});
  lab.see("bh", 1500ms, {.id = 1, .src_port = 2000});
  lab.see("ah", 3100ms, {2});
  EXPECT_EQ(lab.flow().counts, (Counts{.unknown = 1}));
}

TEST(Rewriting, OtherFlowsKeepTheirLossBesideANat) {
  Lab lab;
  add_flow(lab, 1000, translate);
  add_flow(lab, 2000, lose_some);
  add_flow(lab, 3000, lose_all);
  EXPECT_EQ(lab.flow(1000).counts, (Counts{.unknown = 800}));
  EXPECT_THAT(lab.flow(1000).causes, ElementsAre(Cause{Reason::packets_rewritten, "bh"}));
  EXPECT_EQ(lab.flow(2000).counts, (Counts{792, 8}));
  EXPECT_EQ(lab.flow(3000).counts, (Counts{.lost = 800}));
}

TEST(Rewriting, ChangedSequenceNumbersAreNotLoss) {
  Lab lab;
  add_flow(lab, 1000, [](Bytes bytes, uint64_t) { return Bytes{~bytes.id, bytes.src_port, bytes.dst_port}; });
  add_flow(lab, 2000, lose_some);
  EXPECT_EQ(lab.flow(1000).counts, (Counts{.unknown = 800}));
  EXPECT_EQ(lab.flow(2000).counts, (Counts{792, 8}));
}

TEST(Rewriting, ATunnelThatHidesBothEndsIsNotLoss) {
  Lab lab;
  add_flow(lab, 1000, [](Bytes bytes, uint64_t) { return Bytes{~bytes.id, 4500, 4500}; });
  EXPECT_EQ(lab.sum().counts, (Counts{.unknown = 800}));
}

TEST(Rewriting, ANatToAnAddressOfNoSiteIsToldFromABlackoutByItsAnswers) {
  for (const bool far_stage_sees_answers : {false, true}) {
    Lab lab;
    add_flow(lab, 1000, lose_all);
    for (uint64_t n = 0; n < 800; ++n) {
      const Bytes answer{.id = n, .backwards = true};
      if (far_stage_sees_answers) lab.see("bh", n * 10ms + 20ms, answer);
      lab.see("ah", n * 10ms + 40ms, answer);
    }
    EXPECT_EQ(lab.sum().counts, far_stage_sees_answers ? Counts{.lost = 800} : Counts{.unknown = 800});
  }
}

TEST(Rewriting, ATunnelThatSharesAnEndWithOneQuietFlowAccountsForTheBusyOnesToo) {
  Lab lab;
  add_flow(lab, 1000, [](Bytes bytes, uint64_t) { return Bytes{~bytes.id, 4500, 4500}; });
  add_flow(lab, 2000, lose_some);
  for (uint64_t n = 0; n < 16; ++n) lab.see("ah", n * 500ms, {n, 7, 4500});
  EXPECT_EQ(lab.flow(1000).counts, (Counts{.unknown = 800}));
}

void see_tunnel(Lab& lab, uint32_t frames = 25, const std::function<bool(Slot)>& is_up = nullptr, bool is_new = false) {
  lab.tamper("bh", [=](batch::Batch& batch) {
    if (!is_up || is_up(batch.header.slot)) batch.header.tunnels = {{1, batch::Direction::inbound, frames, is_new}};
  });
}

/// Each end has `frames` in every batch, and the budget has no room for their traces.
void see_outside(Lab& lab, const std::vector<uint32_t>& ends, uint32_t frames = 25, uint32_t unnamed_frames = 0) {
  lab.tamper(
      "bh", [](batch::Batch& batch) { batch.header.traces = batch::encode_traces({{packet::Trace{.digest = 1}}}, 0); });
  lab.tamper("bh", [=](batch::Batch& batch) {
    for (const uint32_t end : ends) batch.header.outside.ends.push_back({end, frames});
    batch.header.outside.unnamed_frames = unnamed_frames;
  });
}

TEST(Rewriting, AFewFramesFromOutsideHideNoBlackout) {
  for (const bool is_new : {false, true}) {
    Lab lab;
    add_flow(lab, 1000, lose_all);
    see_tunnel(lab, 1, nullptr, is_new);
    EXPECT_EQ(lab.sum().counts, (is_new ? Counts{.lost = 800 - 8 * 13, .unknown = 8 * 13} : Counts{.lost = 800}));
    declare_tunnels_unrelated(lab);
    EXPECT_EQ(lab.sum().counts, (Counts{.lost = 800}));
  }
}

TEST(Tunnel, BesideANatOfAllElseItsPacketIsNotLost) {
  Lab lab;
  std::vector<packet::Trace> traces;
  add_flow(lab, 2000, [&](Bytes bytes, uint64_t n) {
    if (n >= 350) traces.push_back({n * 10ms + 20ms, bytes.digest()});
    return std::nullopt;
  });
  lab.see("ah", 3701ms, {1});
  lab.see("bh", 3750ms, {.id = 2, .src_port = 0, .dst_port = 0});
  set_portless_protocol(lab, "bh", esp);
  add_traces(lab, traces);
  EXPECT_EQ(lab.flow().counts, (Counts{.unknown = 1}));
}

TEST(Rewriting, ATapThatWasJustBlindCannotShowThatTheyAreFew) {
  Lab lab;
  for (uint64_t n = 0; n < 300; ++n) lab.see("ah", 2s + n * 4ms, {n});
  lab.blind("bh", 0s, 3150ms);
  see_outside(
      lab,
      {end_of({.dst = or_throw(parse_address("10.2.0.1")), .dst_port = 443, .proto = 6}, packet::Side::destination)},
      1);
  EXPECT_EQ(lab.sum().counts, (Counts{.unknown = 300}));
}

TEST(Rewriting, AFlowWhoseServerHearsFromOutsideIsNotLost) {
  for (const uint16_t port : {1001, 443}) {
    Lab lab;
    add_flow(lab, 1000, lose_all);
    see_outside(lab, {end_of({.dst = or_throw(parse_address("10.2.0.1")), .dst_port = port, .proto = 6},
                             packet::Side::destination)});
    EXPECT_EQ(lab.sum().counts, port == 1001 ? Counts{.unknown = 800} : Counts{.lost = 800});
  }
}

TEST(Rewriting, MoreServersThanABatchCanNameAreJudgedByThoseThatItDoes) {
  Lab lab;
  lab.add_background(true);
  std::vector<uint32_t> ends;
  for (uint16_t port = 1; port <= 200; ++port) {
    lab.see("ah", port * 10ms, {.id = port, .dst_port = port});
    ends.push_back(
        end_of({.dst = or_throw(parse_address("10.2.0.1")), .dst_port = port, .proto = 6}, packet::Side::destination));
  }
  std::ranges::sort(ends);
  ends.resize(batch::most_outside_ends);
  see_outside(lab, ends, 1, 20);
  EXPECT_EQ(lab.sum().counts, (Counts{.unknown = 200}));
}

TEST(Rewriting, AServerThatHeardNothingFromOutsideKeepsItsLoss) {
  for (const uint8_t bits : {0x00, 0xff}) {
    Lab lab;
    add_flow(lab, 1000, lose_all);
    see_outside(lab, {1}, 1, 100);
    lab.tamper("bh", [=](batch::Batch& batch) { batch.header.outside.unnamed_ends = {bits}; });
    EXPECT_EQ(lab.sum().counts, bits == 0 ? Counts{.lost = 800} : Counts{.unknown = 800});
  }
}

TEST(Rewriting, AnOutsideTunnelThatCouldBeAnybodysIsNamedEvenIfDeclaredUnrelated) {
  Lab lab;
  add_flow(lab, 1000, lose_all);
  see_tunnel(lab);
  EXPECT_THAT(lab.sum().causes, ElementsAre(Cause{Reason::unlisted_tunnel, "bh"}));
  declare_tunnels_unrelated(lab);
  EXPECT_THAT(lab.sum().causes, ElementsAre(Cause{Reason::unlisted_tunnel, "bh"}));
}

TEST(Rewriting, ATunnelToTheOutsideHidesNoLossOfFlowsThatAreAnsweredBesideIt) {
  Lab lab;
  see_tunnel(lab);
  add_flow(lab, 1000, lose_all);
  EXPECT_EQ(lab.sum().counts, (Counts{.unknown = 800}));
  lab.add_background(true);
  EXPECT_EQ(lab.sum().counts, (Counts{.unknown = 800})) << "the host's other flows may go round it";
  for (uint64_t n = 0; n < 800; ++n)
    lab.cross(n * 10ms, 20ms, {.id = n, .src_port = 1001, .dst_port = 1000, .backwards = true});
  EXPECT_EQ(lab.sum().counts, (Counts{.unknown = 800})) << "it may take one direction";
  declare_tunnels_unrelated(lab);
  EXPECT_EQ(lab.sum().counts, (Counts{.lost = 800}));
}

TEST(Rewriting, ATunnelToTheOutsideHidesABusyHostOrAllQuietOnes) {
  Lab lab;
  see_tunnel(lab);
  lab.see("ah", 3s, {.id = 1, .host = 2});
  EXPECT_EQ(lab.flow().counts, (Counts{.unknown = 1}));
  lab.add_background();
  EXPECT_EQ(lab.flow().counts, (Counts{.unknown = 1}));
  declare_tunnels_unrelated(lab);
  EXPECT_EQ(lab.flow().counts, (Counts{.lost = 1}));
  for (uint64_t n = 2; n < 10; ++n) lab.see("ah", 3s + n * 10ms, {.id = n, .host = 2});
  EXPECT_EQ(lab.flow().counts, (Counts{.unknown = 9}));
}

TEST(Rewriting, AnOutageThatOutnumbersTheStrangersLeavesTheirPacketsUnknown) {
  Lab lab;
  lab.add_background();
  for (const uint16_t port : {1000, 2000, 3000})
    add_flow(lab, port, [](Bytes bytes, uint64_t n) { return n == 399 ? translate(bytes, n) : std::nullopt; });
  EXPECT_LT(lab.sum(Segment::wan, 1000, 3, 4).counts.lost, 100);
}

TEST(Rewriting, ABriefSpellWithinAFlowIsNotLossThoughAnOutageFollows) {
  Lab lab;
  add_flow(lab, 1000, [](Bytes bytes, uint64_t n) {
    if (n >= 300 && n < 305) bytes.id = ~bytes.id;
    return n >= 305 && n < 500 ? std::nullopt : std::optional(bytes);
  });
  EXPECT_EQ(lab.sum().counts, (Counts{.delivered = 600, .lost = 195, .unknown = 5}));
}

TEST(Rewriting, AQuietSecondGoesByTheStrangersOfTheBusyOnesBeforeIt) {
  Lab lab({"ah", "bh"}, 16);
  lab.add_background();
  add_flow(lab, 1000, [](Bytes bytes, uint64_t) { return Bytes{.id = ~bytes.id, .dst_port = bytes.dst_port}; });
  lab.see("ah", 9100ms, {.id = 1, .dst_port = 1001});
  EXPECT_EQ(lab.flow().counts, Counts{.unknown = 801});
}

TEST(Rewriting, OneStrangerAmongManyMissingSpeaksForOnePacket) {
  for (const uint32_t one_in : {1, 16}) {
    Lab lab({"ah", "bh"}, one_in);
    lab.add_background();
    for (uint16_t n = 0; n < 100; ++n)
      lab.see("ah", 3s + n * 10ms, {.id = n, .src_port = static_cast<uint16_t>(10 + n)});
    lab.see("bh", 3025ms, *translate({}, 0));
    EXPECT_EQ(lab.flow(10).counts, (Counts{.unknown = 1}));
    EXPECT_EQ(lab.sum().counts, (Counts{800, 99, 1}));
  }
}

TEST(Rewriting, AFailoverOntoATunnelAndBackIsNotLossUnlessTheTunnelWasAsBusyBefore) {
  for (const bool surges : {true, false}) {
    Lab lab;
    add_flow(lab, 1000, [](Bytes bytes, uint64_t n) { return n / 100 == 4 ? std::nullopt : std::optional(bytes); });
    see_tunnel(lab, 25, [=](Slot slot) { return !surges || second_of(slot) == start + 4; });
    EXPECT_EQ(lab.sum().counts, surges ? (Counts{.delivered = 700, .unknown = 100}) : (Counts{700, 100}));
  }
}

TEST(Tunnel, AFailoverOntoASlowerWayIsNotLoss) {
  for (const Slot later : {0, 1, 3}) {
    Lab lab;
    add_flow(lab, 1000,
             [](Bytes bytes, uint64_t n) { return n >= 300 && n < 475 ? std::nullopt : std::optional(bytes); });
    const SlotRange up{first_slot_of(start + 3) + later, first_slot_of(start + 3) + 7 + later};
    see_tunnel(
        lab, 25, [=](Slot slot) { return up.contains(slot); }, true);
    EXPECT_EQ(lab.sum().counts, (Counts{.delivered = 625, .unknown = 175}));
  }
}

TEST(Tunnel, ARepeatOfAPacketFromBeforeAFailoverIsNoAlibi) {
  Lab lab;
  lab.cross(2900ms, 20ms, {1});
  lab.see("ah", 4500ms, {1});
  lab.see("ah", 4600ms, {2});
  add_flow(lab, 2000, [](Bytes bytes, uint64_t n) { return n >= 300 ? std::nullopt : std::optional(bytes); });
  see_tunnel(
      lab, 25, [](Slot slot) { return second_of(slot) >= start + 3; }, true);
  EXPECT_EQ(lab.sum().counts.lost, 0);
}

TEST(Tunnel, AFlowThatStopsIsLostOnlyIfABusyOneDoesNotGrowByAsMuch) {
  for (const uint32_t growth : {0, 25}) {
    Lab lab;
    lab.add_background();
    add_flow(lab, 1000, [](Bytes bytes, uint64_t n) { return n >= 400 ? std::nullopt : std::optional(bytes); });
    see_tunnel(lab, 150);
    see_tunnel(lab, 150 + growth, [](Slot slot) { return second_of(slot) >= start + 4; });
    EXPECT_EQ(lab.flow().counts, (Counts{400, 0, 400}));
    declare_tunnels_unrelated(lab);
    EXPECT_EQ(lab.flow().counts, growth == 0 ? (Counts{400, 400}) : (Counts{400, 0, 400}));
  }
}

TEST(Tunnel, ThatTakesEveryOtherPacketOfAFlowIsNotLoss) {
  Lab lab({"ah", "bh"}, 16);
  add_flow(lab, 1000, [](Bytes bytes, uint64_t n) { return n % 2 == 0 ? bytes : Bytes{~bytes.id, 0, 0}; });
  set_portless_protocol(lab, "bh", esp);
  EXPECT_EQ(lab.sum().counts, (Counts{400, 0, 400}));
}

TEST(Rewriting, SurgesOfOutsideTrafficHideNoOrdinaryLoss) {
  Lab lab;
  add_flow(lab, 1000, lose_some);
  see_tunnel(
      lab, 500, [](Slot slot) { return slot % 8 == 0; }, true);
  EXPECT_EQ(lab.sum().counts, (Counts{792, 0, 8}));
  declare_tunnels_unrelated(lab);
  EXPECT_EQ(lab.sum().counts, (Counts{792, 8}));
}

TEST(Rewriting, ATunnelHidesManyQuietHostsTogether) {
  Lab lab;
  lab.add_background();
  see_tunnel(lab);
  for (uint64_t n = 0; n < 160; ++n) lab.see("ah", n * 50ms, {.id = n, .host = static_cast<uint8_t>(2 + n % 20)});
  EXPECT_EQ(lab.flow().counts, (Counts{.unknown = 160}));
}

TEST(Rewriting, ABriefSpellIsNotLoss) {
  Lab lab;
  add_flow(lab, 1000, [](Bytes bytes, uint64_t n) { return n / 5 == 70 ? translate(bytes, n) : bytes; });
  EXPECT_EQ(lab.sum().counts, (Counts{.delivered = 795, .unknown = 5}));
}

TEST(Rewriting, IsNotNamedForANearTapThatLeaksBesideAnOutage) {
  Lab lab;
  for (uint64_t n = 0; n < 4000; ++n) {
    const Bytes bytes{.id = n, .src_port = static_cast<uint16_t>(n % 2 == 0 ? 9 : 1000 + n % 997)};
    if (n % 7 != 0 || n < 1000 || n >= 1500) lab.see("ah", n * 2ms, bytes);
    if (n < 1500 || n >= 2500) lab.see("bh", n * 2ms + 20ms, bytes);
  }
  EXPECT_THAT(lab.sum().causes, Each(Field(&Cause::reason, Ne(Reason::packets_rewritten))));
}

TEST(Rewriting, AnOutageIsFoundForFlowsOfOnePacketBesideANat) {
  Lab lab({"ah", "bh"}, 16);
  for (uint64_t n = 0; n < 4000; ++n) {
    const auto port = static_cast<uint16_t>(n % 4 == 3 ? 2000 + n : 1000 + n % 2);
    const Bytes bytes{.id = n, .src_port = port, .host = static_cast<uint8_t>(n % 4)};
    lab.see("ah", n * 2ms, bytes);
    if (n < 1500 || n >= 2500) lab.see("bh", n * 2ms + 20ms, n % 2 == 0 ? Bytes{.id = ~n, .host = 99} : bytes);
  }
  EXPECT_EQ(lab.flow(2000 + 1999).counts, (Counts{.lost = 1}));
  EXPECT_EQ(lab.flow(1001).counts, (Counts{750, 250}));
  EXPECT_EQ(lab.sum(Segment::wan, 1000, 0, 3).counts.lost + lab.sum(Segment::wan, 1000, 5, 9).counts.lost, 0);
}

TEST(Tunnel, AKeepaliveASecondHidesNoBlackout) {
  Lab lab;
  add_flow(lab, 1000, lose_all);
  for (uint64_t n = 0; n < 8; ++n) lab.see("bh", n * 1s + 35ms, {.id = n, .src_port = 0, .dst_port = 0});
  set_portless_protocol(lab, "bh", esp);
  EXPECT_EQ(lab.sum().counts, (Counts{.lost = 771, .unknown = 29})) << "each second's wait has up to four";
}

TEST(Tunnel, HidesAFlowOfOnePacketOnlyIfSomethingCameInItsWait) {
  for (const Nanos delay : {20ms, 900ms}) {
    Lab lab;
    lab.add_background();
    lab.see("ah", 990ms, {.id = 1, .src_port = 7});
    lab.see("ah", 3s, {.id = 2});
    lab.see("bh", 3s + delay, {.id = 3, .src_port = 0, .dst_port = 0});
    set_portless_protocol(lab, "bh", esp);
    EXPECT_EQ(lab.flow(7).counts, (Counts{.lost = 1}));
    EXPECT_EQ(lab.flow().counts, (Counts{.unknown = 1}));
  }
}

TEST(Nat, ShowsByItsAddressWhereNoServerIsSampledAtBothEnds) {
  Lab lab({"ah", "bh"}, 16);
  lab.add_background();
  for (uint8_t n = 0; n < 30; ++n)
    lab.cross(n * 200ms, 20ms, {.id = 200U + n, .src_port = static_cast<uint16_t>(100 + n)});
  for (uint8_t n = 0; n < 4; ++n)
    lab.see("ah", 3s + n * 100ms,
            {.id = n, .host = static_cast<uint8_t>(10 + n), .server = static_cast<uint8_t>(10 + n)});
  for (const uint8_t server : {20, 21})
    lab.see("bh", 3500ms, {.id = server, .src_port = server, .host = 99, .server = server});
  EXPECT_EQ(lab.flow().counts, (Counts{.unknown = 4}));
}

TEST(Nat, ThatIsOneToOneIsNotTakenForASubnetThatHasMoved) {
  Lab lab({"ah", "bh"}, 16);
  lab.add_background();
  lab.add_background(true);
  constexpr uint8_t outer = 99;
  for (uint64_t n = 0; n < 40; ++n) {
    lab.see("ah", n * 200ms, {.id = n, .dst_port = 80, .host = 2});
    lab.see("bh", n * 200ms + 100ms, {.id = 100 + n, .dst_port = 80, .host = outer});
    lab.see("bh", n * 200ms + 110ms,
            {.id = 200 + n, .src_port = 80, .dst_port = 1000, .backwards = true, .host = outer});
  }
  lab.tamper("bh", [](batch::Batch& batch) {
    edit_slices(batch, [](batch::Slice& slice) {
      for (batch::FlowRun& run : slice.runs) {
        for (Address* address : {&run.flow.src, &run.flow.dst}) (*address)[14] = address->back() == outer ? 200 : 0;
      }
    });
  });
  EXPECT_EQ(lab.flow().counts, (Counts{.unknown = 40}));
}

TEST(Tunnel, WithFramesToSpareMayHoldAnotherFlowsMissingPackets) {
  Lab lab;
  add_flow(lab, 2000, lose_some);
  for (uint64_t n = 0; n < 800; ++n) {
    lab.see("ah", n * 10ms, {n});
    for (const Nanos delay : {20ms, 50ms}) lab.see("bh", n * 10ms + delay, {.id = ~n, .src_port = 0, .dst_port = 0});
  }
  set_portless_protocol(lab, "bh", esp);
  EXPECT_EQ(lab.flow(2000).counts, (Counts{792, 0, 8}));
  EXPECT_EQ(lab.flow().counts, (Counts{.unknown = 800}));
}

TEST(Rewriting, AFlowThatLeavesTheNearTapKeepsItsEarlierLoss) {
  Lab lab;
  for (uint64_t n = 0; n < 800; ++n) {
    if (n < 400) lab.see("ah", n * 10ms, {n});
    if (n != 399) lab.see("bh", n * 10ms + 20ms, {n});
  }
  EXPECT_EQ(lab.flow().counts, (Counts{399, 1}));
}

TEST(Nat, HidesIdenticalPacketsThatLeaveByDifferentProbes) {
  Lab lab({"ah1", "ah2", "bh"});
  for (uint64_t n = 0; n < 80; ++n) {
    for (const auto& [probe, after] : {std::pair("ah1", 0ms), std::pair("ah2", 300ms)}) {
      const Bytes bytes{.id = n, .src_port = static_cast<uint16_t>(1000 + n), .dst_port = static_cast<uint16_t>(1 + n)};
      lab.see(probe, n * 100ms + after, bytes);
      lab.see("bh", n * 100ms + after + 20ms, *translate(bytes, n));
    }
  }
  EXPECT_EQ(lab.sum().counts, (Counts{.unknown = 160}));
}

}  // namespace
}  // namespace sojourn::match::lab
